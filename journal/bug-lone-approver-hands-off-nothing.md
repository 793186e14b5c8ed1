# An exit that alone approves a restart hands off nothing

**Found by** a language-model tester, on seven real validators.

**How it showed.** One of two exits ran `restart approve`, and stayed live. Until its approval expired, 16 payments took over 15 s, and up to 39 s; 11 in a second run. All were confirmed.

**Cause.** The approver leaves the ordinary rounds, so `startRound` starts no schedule and `sendHandoff` sends nothing. Its heartbeats still say that it is ready, so phones route through it.

**Open.** No fix was tried. It could keep handing off, which needs no vote, or report that it is not ready.

**Test.** `TestKnownIssueExitThatAloneApprovesARestartHandsOffNothing`, which is expected to fail.
