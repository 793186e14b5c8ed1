# Offline approvers acknowledged what they had not seen

**Found by** language-model testers.

| symptom | cause | fix | test |
|---|---|---|---|
| Two offline approvers passed a `--known-block` beyond the block that they had seen, and an equal issue up to it did not stop theirs | Any number was signed | The flag takes `HEIGHT-CHECKSUM`. Commands print that only for a block that they have verified, so a mistyped or guessed height is refused before the first signature | `TestOfflineApproverCannotOverstateTheKnownBlock` |
| A correction added a row to the named payout after offline approvers had signed `--repeats`, and both payouts paid it | Without a known height, a name covered all rows of its payout | A name shows only that its signers knew the first approval. A later row needs `--known-block` | `TestOfflineApprovalCoversNoRowThatItsNamedPayoutGainedLater`, and the case "offline week after a correction" of `TestEndToEndNothingIsPaidTwice` |

**Why the ledger does not check a block's hash.** It would have to keep every hash, and would stop only an approver who computes the checksum of a future height on purpose.
That approver can as well wait for the equal issue and name its real block, since an offline colleague cannot see what a block holds. An online one refuses a future height, and is told of the equal issue.

**What failed first.** The second rule was tried before and withdrawn: it rejects an offline weekly file after an ordinary correction, and the two transactions are equal. Any fix needs a new input
from the approvers. `--known-block` is that input, and the description and the rejection now name it.

**Cost.** After a correction that adds or changes a row, offline approvers pass `--known-block`, or sign again.

**Replaced test.** `TestKnownIssueOverstatedKnownBlockRepeatsAnIssue` signed the false height directly, in bytes that equal those of approvers who saw that block. Its replacement runs the command.

Two tests required the old cover. In `TestCorrectionGivesNoLaterApprovalACover` the last offline approval is now rejected, and in `TestWeeklyPayoutsNeedOneNameAndAKnownHeightAfterACorrection` the week after a correction signs its height.

## Finds in those fixes

**Found by** a language-model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| "week" and "next" were signed together, and "week" was signed again with another row before it executed. Both paid that row, also with `--known-block` | The named payout's first approval was never compared with the known height | A name covers no payout that was first approved above it | `TestNameCoversNoPayoutThatIsApprovedAfterTheKnownHeight` |
| A name that covered nothing for that reason was inherited, so the approval after it paid that payout's row again | The first approval stored every name that was approved at its execution | It stores only the names that cover, by the same predicate. No encoding changes | `TestNameThatCoveredNothingIsNotInherited` |
| An offline correction with `--replaces` and an earlier `--known-block` was rejected, with the advice to pass `--replaces` | A known height made the ledger ignore the base salt | Either shows that the approvers saw the latest approval | `TestBaseSaltShowsAnApprovalAfterTheKnownHeight` |

**Cost.** A `--known-block` from before the named payout's approval is rejected, so a week that needs the flag cannot be signed before the previous one has executed.

## A name without a known height

**Found by** a language-model tester: without the flag, both payouts still paid the row that "week" gained in its first approval.

**What failed first.** Without the flag, the transaction and the state are those of approvers who saw the second version, so the ledger accepts both or neither.
Neither was written and run: a name without a known height covered no payout of format 4. That passes this test, and fails at least eleven others, among them `TestOfflineApprovalsRepeatAWeeklyPayout`. It rejects
every offline weekly command of 0.3.0 from the second week on, and no two weeks could be signed together. It was withdrawn: each rejection came after both signatures.

**Fix.** The commands refuse before the first signature, and name the flag (`CheckRepeatsKnown`). A proposal of 0.3.0 has no known height. It is completed or submitted only if one of its approvers was online, since that review
requires the named payout's approval. Tests: `TestOfflineRepeatsAreSignedOnlyWithAKnownBlock`, `TestOfflineRepeatsOfVersion3AreNotSubmitted` and the case "offline week after a correction" of `TestEndToEndNothingIsPaidTwice`.

**Cost.** The offline weekly command of 0.3.0 needs one more flag, and no two weeks can be signed together, as is the case online.

**Open.** `TestKnownIssueOfflineNameCoversAFirstApprovalThatItsSignersDidNotSee`: the ledger still accepts what 0.3.0 has signed, if a validator that holds it submits it. An online proposal of 0.3.0 has the same bytes, so
a rule of the ledger rejects both or neither, and rejecting both is the attempt above.

## Advice that did not help

**Found by** language-model testers, as leads.

| symptom | cause | fix | test |
|---|---|---|---|
| The refusal of a stale `--known-block` advised `--api`, or only another `--repeats`, and the new proposal was refused too | The flag overrides the height of `--api`, and a name covers nothing above it | Each such refusal says to omit the flag online, and where to get a current one | `TestRefusalOfAStaleKnownHeightNamesEveryNeededFlag` |
| `payout run --proposal` of a partly rejected approval of 0.1.0 only said that 4,096 accounts are "not in the approved payout" | It dropped the reason that `submit` prints | It adds the reason and the remedy while rows are missing | `TestPartlyRejectedApprovalOfFormat1IsReportedAsPartial` |

## A fresh known block

**Not a wrong result: a fresh `--known-block` lets an equal issue execute.** The flag is the approvers' signed statement that they know the instructions up to that block, and it is the documented way to issue
an equal amount again offline. The earlier issue had executed before the signatures, so this is not the case of two open issues, of which still only one executes. Online approvers can sign the same after a note.
The former known issue was a block that did not exist yet, and so acknowledged an issue that executed after the signatures. The checksum refuses that.

## A removal of 0.3.0 was not submitted

**Found by** a language-model tester. An offline correction of 0.3.0 that only removed a row was refused for a `--repeats` that nobody had typed, so the row stayed payable. That version copies the name from `--replaces`.
An exemption for such corrections [paid a row twice](replaces-skips-known-block.md), and was removed. The refusal says to sign the removal again without `--repeats`.
Tests: `TestOfflineRemovalOfVersion3IsRefusedOnlyWithRepeats` and `TestOfflineRemovalOfVersion3IsSubmittedOnceSignedWithoutRepeats`.
