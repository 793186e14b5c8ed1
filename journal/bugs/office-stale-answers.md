# The office called paid rows unpaid

**Found by** language-model testers (money 7, payout 7, tools 4 and 5, core 3; known-money 13 and 14 by reading).

| symptom | cause | fix | test |
|---|---|---|---|
| `payout report` said `unpaid` from a partitioned validator, also beside a current one on a slow link | Any certified block counted as the present | A denial needs a current block; otherwise the row is `unconfirmed` and the command fails | `TestPartitionedValidatorProvesNoRowUnpaid`, `TestReportWaitsForASlowValidatorThatIsCurrent`, `TestReplayedBlocksAreNotCurrent` |
| A new approver's proposal was called void (by reading) | The same | `confirmRefusal` repeats a failed check on a current block | `TestPartitionedValidatorDoesNotVoidTheProposalOfANewApprover` |
| `payout run` wrote `rejected` for rows that another payer had paid | Each row was settled once | The run ends by rereading all rows | `TestRunReportsARejectedRowThatAnotherPayerHasPaidSince` |
| `--to` past the chain file gave wrong figures | The end was not compared with the file | Refused | `TestPeriodThatEndsAfterTheFileIsRefused` |
| Six blocks with wrong times in mid-period cut the period short | The binary search ended at their edge | Samples at doubling distances must agree, or the date is refused | `TestRunOfWrongSlotsDoesNotMoveAPeriod` |
| Restarted survivors without a quorum served no block | Every method needed a ready validator | History is served from any state | `TestValidatorWithoutAQuorumServesOnlyItsBlocks` |

| definition of "current" | weakness |
|---|---|
| At most three intervals old | Payout 7 had a block of 11 s |
| Higher than at the command's start | A faulty validator replays old blocks one by one |
| Of the start's slot or later | A slow clock accepts a partitioned validator |
| **Both of the last two** | Chosen. It fails only with a slow clock and a faulty validator that alone is reachable |
| Holds a transaction with a fresh salt | None, but auditors and reports sign nothing. A run that pays uses it |

**Cost.** Reads wait for the next block, and for five intervals in a halt. With a clock over five minutes fast they are unknown.

**`unpaid` was never proven.** A validator that withheld an interrupted run paid its rows after a report had called them `unpaid`, and one that replayed blocks to a slow clock made paid rows look so.
Neither can be detected: rows have no expiry, which would mark the carried ones, and the caller sees exactly what it would have seen earlier with a right clock. So the status now needs a closure, which is final in any certified block.
Until then a row is `payable`, which claims only what the block shows. `payout report` reads closed payouts for this. Scripts that look for `unpaid` rows of an open payout must change.
Tests: `TestRowIsUnpaidOnlyIfNoWithheldTransactionCanPayIt`, `TestReplayedBlocksMakeNoRowUnpaidByASlowClock`.

**Open.** With that slow clock a paid row is still `payable` (`TestKnownIssueReplayedBlocksAreCurrentByASlowClock`). No command that only reads can tell, for the reason above.
A command that writes can, and that was written and run: a new office transaction without effect, which `payout report` signs with a fresh salt and waits for. It passes the test, and was withdrawn. Every report left a permanent
record on every validator (49 B of snapshot, over 50 reports), and an auditor's or payer's key could fill blocks with them until the validators' memory runs out. That is worse than a status for which the ledger pays nothing twice.
