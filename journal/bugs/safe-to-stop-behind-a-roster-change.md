# `Safe to stop` ignores broken links on a validator that is behind a roster change

**Found by** a language-model tester, on seven real processes.

**How it shows.** One of two middles has no link to the exits, so the other says `Safe to stop: no`. That one then loses its large datagrams, and the rest commit a change of a parameter.
It says `ready` and `Safe to stop: yes` until it has that block. With the same loss and no change it stays `no`.

**Cause.** The peers' reports of the new roster epoch replace their earlier ones, and `listReports` drops them. [`hasOutdatedReport`](safe-to-stop-after-a-roster-change.md) counts only those of an earlier epoch.

**Fix.** A report of any other epoch counts.

**Rerun.** The tester's script passes.

**Test.** `TestLinkReportOfALaterRosterIsAnObstacleToAStop`.
