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

Two tests required the old cover. In `TestCorrectionGivesNoLaterApprovalACover` the last offline approval is now rejected, and in `TestWeeklyPayoutsNeedOnlyTheNameOfTheLatestPayout` the week after a correction signs its height.
