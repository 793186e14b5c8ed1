# An exit that alone approves a restart hands off nothing

**Found by** a language-model tester, on seven real validators.

**How it showed.** One of two exits ran `restart approve`, and stayed live. Until its approval expired, 16 payments took over 15 s, and up to 39 s; 11 in a second run. All were confirmed.

**Cause.** The approver leaves the ordinary rounds, so `startRound` starts no schedule and `sendHandoff` sends nothing. Its heartbeats still say that it is ready, so phones route through it.

**Fix.** While the last block is at most two slots old, such an exit says in its heartbeats that it has approved a restart, and sends one at once. That makes it degraded, so the next certificate and block take it off the routes.
Handing off would not have been enough, since the approver downloads each block after its commit and its replies miss the batch. "Not ready" would have made it a suspect of the replica, and the rules for joining a restart count on the approvers not being suspects.

**Test.** `TestExitThatAloneApprovesARestartLeavesTheRoutes` plays the approval on whole validators. It replaces the replica's known-issue test, which required the exit to stay live.
An approval that is too late for the slot's certificate still [costs one slot](../changed-tests-failures.md#weaker).
