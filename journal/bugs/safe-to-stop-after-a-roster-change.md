# `Safe to stop` ignores broken links just after a roster change

**Found by** a language-model tester, on seven real processes.

**How it shows.** One of two middles has no link to the exits, so the other says `Safe to stop: no`. Just after each change of a parameter it says `yes`, at about the time that `roster submit` returns. Without a change it stays `no`.

**Cause.** `listReports` drops the reports of another roster epoch, and a missing one means no fault. The peers send new ones at their next check, within a quarter of a slot.
[The fix for a start](safe-to-stop-after-a-start.md) counts only from the start of the process.

**Fix.** The answer is also `no` while a peer's last report names a fault under an earlier roster, for at most four slots.

**Rerun.** The tester's script passes.

**Test.** `TestValidatorIsNotSafeToStopWithTheLinkReportsOfAnEarlierRoster`.
