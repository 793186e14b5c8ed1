# The first fixes of corrections and freezes left gaps

**Found by** a language-model tester who read those fixes, and the last row by reading.

| symptom | cause | fix | test |
|---|---|---|---|
| An offline correction with an old `--replaces` debited a worker for the whole payout | The ledger did not check the signed earlier source | The base binds it | `TestPaidRowKeepsItsSourceAndACorrectionMustKnowThePresentOne`, `TestCorrectionThatSignsNoEarlierSourceCannotChangeIt` |
| After `--from`, a reversal gave a worker's money to the office | One source per payout | Paid rows keep theirs | The first of those |
| A correction inherited `--repeats`, or was refused for it | Two paths copied it | It is never inherited | `TestSecondApproverIsRefusedIfTheirCommandDiffers` |
| A correction refunded a revoked payer | Only closures were checked | Every refund is | `TestRevokedPayerSubmitsNoRevocationAndGetsNoRefund` |
| An "added" row stayed reversed, with exit 0 | The ledger gives it no outcome | `submit` compares every changed row with the payout | `TestCorrectionThatAddsAReversedRowAgainReportsIt` |
| A correction was rejected for the approval that it showed | It signed the height from before its wait | It signs the block that it read | `TestCorrectionSignsTheBlockOfTheApprovalThatItShows` |
| A future `--known-block` was signed (by reading) | No check | Refused online | `TestOnlineApproverCannotKnowAFutureBlock` |
| `unfreeze` exited 0 on a frozen account | A block's freezes follow its unfreezes | It reads the result. Signing again could lift a colleague's freeze | `TestUnfreezeFailsIfAnInterruptedFreezeFollowsIt` |
| A replaced key got a token from a partitioned validator | Blocks of the last 30 intervals counted | Known keys need a current block | `TestReplacedKeyGetsNoTokenFromAPartitionedValidator` |

**Cost.** 8 B per row that was paid before a change of source. `renew` and a repeated `enrol` wait for a block.

**Tried.** Rejecting the base of an approval that omitted a paid row also stops the "added" row, but rejects valid offline corrections (`TestCorrectionCannotReplaceAnApprovalThatLostARow`).

A registrar cannot read a payout, so after their `submit` only `run` shows the reversed row.

A language-model tester found more after these fixes.

| symptom | cause | fix | test |
|---|---|---|---|
| An offline closure or correction refunded a revoked payer | Only online approvers checked a refund | The ledger rejects it, and such a reversal, with outcome 31 | `TestOfflineClosureRefundsNoRevokedPayer`, `TestRevokedPayerGetsNoRefundUntilItsAccountIsFrozen` |
| An online second approver signed an offline proposal's future `--known-block`, and two equal issues executed | Only `newProposal` checked the block | Every review does | `TestSecondApproverRefusesAFutureKnownBlock` |
| A `--from` correction that 0.3.0 proposed named the new source, but the earlier one's money paid | An unbound base kept format 3's result | The ledger rejects a new source without a bound base | `TestCorrectionFromBeforeTheUpgradeCannotChangeTheSource`, and `TestCorrectionThatSignsNoEarlierSourceCannotChangeIt`, which asserted that result before |
| An approver read "Unless an equal one has ever executed", and the issue executed after one from before the upgrade | The line ignored that format 3's records follow the repeat slot, and that older ones are not compared | It states the ledger's condition | `TestDescriptionStatesWhichEqualIssuesRejectAProposal` |
| An offline correction of a payout from before 0.3.0 named a funding account, but its payer's money paid. A proposal of those versions that repeated another payout got no note | The description and the review assumed a funded payout | The line states the exception, and an online approver refuses the repetition | `TestApproverIsToldWhatAProposalFromBeforeFormat3Does` |
| The new office said only "3 trailing bytes" to validators of 0.3.0 | It accepted their blocks, and sent them a payout of format 4 | It refuses a state of an earlier format, and says why | `TestEndToEndNewOfficeSaysThatTheNetworkAwaitsItsUpgrade` |

**A tester's lead:** an offline `--replaces` of a correction of 0.3.0 is rejected after a reversal. That holds only if the correction omitted the reversed row, which the ledger keeps. Format 3 stored the same
digest whether or not every listed row took effect, so the ledger cannot accept it as a base. The rejection moves nothing and says to correct online, which works:
`TestOfflineCorrectionAfterAReversalNeedsAllRowsOfAFormat3Approval`.

**An online correction that listed a reversed row exited 0** (a language-model tester). Only changed rows were compared with the payout, and online the reversed row is in the base. Every listed row now is:
`TestCorrectionThatAddsAReversedRowAgainReportsIt`.

**That fix made a repeated `submit` fail after a later reversal** (a language-model tester): it said that the correction had taken effect without the row. A payout does not store when a row was reversed, so
for a correction that had executed before the command, reversed rows are now notes. Cost: that is also so if the reversal came first. Test: `TestRepeatedSubmissionOfACorrectionSucceedsAfterAReversal`.

**The office did not name the upgrade once the validators ran the new version** (a language-model tester), and approvers then signed offline. Those validators refuse every proven method. The client now takes the
format from the block that it has verified: `TestEndToEndNewOfficeSaysThatTheNetworkAwaitsItsUpgrade`.
