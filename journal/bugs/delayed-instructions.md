# Delayed office instructions acted on a state that their signers had not seen

**Found by** language-model testers (money 6 and 20, payout 2, operator 7, tools 3; known-money 17 and 18 by reading).

| symptom | cause | fix, in [format 4](../format-4.md) | test |
|---|---|---|---|
| A timed-out freeze executed after the unfreeze | It signed no height | Known height | `TestDelayedFreezeDoesNotUndoAnUnfreeze` |
| A withheld correction or reversal executed once its rows were restored | It signed only the rows | Known height | `TestDelayedCorrectionIsRejectedAfterAnyLaterOne`, `TestDelayedReversalDoesNotTakeALaterPayment` |
| `--repeats` covered rows that an older payout gained later | Only first approvals were ordered | A payout stores the height of its latest approval | `TestNamedPayoutCoversNoLaterRowsOfAnother` |
| An offline correction paid a reversed row that was in no line of its difference | The base could be an approval that had lost a row | Such a digest is no base | `TestCorrectionCannotReplaceAnApprovalThatLostARow` |
| Replaced approvers issued money after "in force" | Roles were adopted at the end of the next block | That block holds no office transaction | `TestApproversThatTheStakeHasReplacedIssueNothing` |
| A withheld offline correction executed once its rows were restored | It had no height | It signs the salt of the proposal that it replaces | `TestDelayedCorrectionIsRejectedAfterAnyLaterOne`, `TestOfflineCorrectionMustReplaceTheLatestProposal` |
| A role that the operators restored revived the key's signatures | Only the present roles were checked | The state keeps the height of the restoration, which the known height must reach. An enrolment has none, and only opens an empty account | `TestRoleThatTheOperatorsRestoreRevivesNoSignature` |
| A withheld proposal returned a role that format 2 had taken | That state did not record lost roles | Where roles may have been lost that way, a grant from before format 4 is rejected | `TestDelayedProposalRestoresNoRoleLostInFormat2` |
| A revoked payer's rows executed | Only the payout's list of payers was checked | A key that lost the role pays no row | `TestRevokedPayerPaysNoRow` |

**Cost.** A proposal must be signed again after a conflicting event. Office transactions, freezes included, wait one block when the stake replaces the roles.
A restored approver's offline proposals need `--known-block`.
