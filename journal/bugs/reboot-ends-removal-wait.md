# A reboot of the leaving member ended the wait of its removal

**Found** by a language-model tester, on real processes of 0.5.0. A language model that read the code listed the faulty proposer.

**How it showed.** The last holder of some old blocks was stopped for 20 s while its removal waited. The removal applied, and the blocks were on no member. One faulty proposer could do the same at any time.

**Cause.** The check took an unreachable member for lost, and only the validator that offered the change made it.

**Fix.** A leaving member may hold anything until it has been silent for `absence_period_ns`, and [every voter makes the check](../checks-at-application.md).

**Cost.** While a segment has too few copies, the removal of a dead member waits for a week, or needs `--skip-history-check`.

**Tests.** `TestRemovalOfTheLastHolderWaitsThroughItsReboot`. `TestOnlyAnAbsentMemberCanBeRemovedWhileASegmentHasTooFewCopies` replaces a test that required the bug.
