# A correction of the week before last rejected an offline weekly file

**Found by** a language-model tester. One row of week 1 was corrected from 150 to 57. Week 3, signed offline with week 2's name, was rejected, and the refusal named no row.

**Cause.** The corrected row was newer than week 2's approval, and two files with an equal row are compared by account at any amount.

**Fix.** Such a row is covered if its amount differs and a named payout pays that account: the approvers have then agreed to pay the account again. An equal row, or an account that no
named payout pays, still needs the name or a known height, since the file may be making up for the same omission as the correction. A refusal names the first 20 accounts of each payout.

**Cost.** None measured.

**Tests.** `TestOfflineWeekIsApprovedAfterACorrectionOfTheWeekBeforeLast`, `TestFileThatSharesOneRowWithAPayoutNeedsItsName`.
