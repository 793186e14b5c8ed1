# What executed was not what the approvers typed or read

**Found by** language-model testers (payout 1 and 3, tools 2 and its leads; known-money 12 by reading).

| symptom | cause | fix | test |
|---|---|---|---|
| A worker funded a payout although the second approver named the office. Their `--valid-for`, `--known-block`, `--correct` and `--replaces` were ignored, and `--repeats` was inherited | The second command copied from the proposal before comparing | It must be one that would have made the same proposal. A correction signs its earlier source | `TestSecondApproverIsRefusedIfTheirCommandDiffers` |
| A paid row was "Removed", with exit 0 | The ledger keeps it and gives it no outcome | Online approvers are refused, and `submit` and `run` reread the payout | `TestRemovalOfAPaidRowIsRefusedOrReportedAtEveryStep` |
| A correction of over 4,096 rows named the wrong omitted rows | Outcomes precede its last transaction | The same reread | `TestCorrectionReportsRowsThatChangeBetweenItsTransactions` |
| `--from` in a correction gave the first source's money to the second | Only the difference moved | Format 4 refunds the first source. A revoked payer's account gets nothing, so a change of staff works as before | `TestCorrectionWithAnotherSourceRefundsTheFirstAndSaysSo` |
| `--replaces` skipped every online check | It took another path | Online it only has to match the ledger | `TestReplacedProposalSkipsNoCheckOfACorrection` |
| A reversal or closure credited a departed payer | The source was the default | Online approvers are refused until they name or freeze an account | `TestRevokedPayerSubmitsNoRevocationAndGetsNoRefund` |

**Cost.** A correction must list the paid rows. A registrar cannot read a payout, so their `submit` of a removal executes it and reports the rows as unknown.
Two offline approvers get none of the online checks. A truthful description of the old `--from` rule was considered, but would have left the worker without the money.

**Open.** `TestKnownIssuePayerOfAnUnfundedPayoutSendsASupersededRowAlone`: the ledger need never have seen the superseded amount, so the same state and bytes are a purchase. Rejecting every plain payment
to a recipient of the payer's open payout was written and run. It passes that test, but rejects the purchases that `TestSupersededListOfAnOldPayoutPaysNoRow` and `TestRemovedPayerCannotPayARowWithoutItsPayout`
require. Their only remedy is to close the payout, and a run after a closure paid the superseded row again. Keeping the rule after a closure would bar a former field worker from those shops for good.

`TestKnownIssuePeriodFileOfARevokedRegistrarStaysValid`: a token is a blind signature under the period's key, so one that the revoked registrar signs has the same distribution as one that a phone already holds.
An entry therefore accepts both or neither. Neither disconnects every phone until its owner visits a registrar, and revoking the authority does that. A key per registrar would tell the entry who enrolled each phone.
