# Rows that a clerk had cancelled were paid

**Found by** language-model testers. A row with a struck-through name was paid. Hidden rows, comments and conditional formats were known cases.

**Cause.** Only the fonts of the account and the amount were read.

**Fix.** A row is refused if it is hidden, has struck-through text or a comment, or lies in a conditional format that strikes through. Conditions are not
evaluated, since that needs a formula engine. Colours and remarks stay unread: the same fill marks a cancelled row in one office and a
priority or a band in another, so no rule on the file separates them.

**Cost.** A filtered list, or one with comments on its rows, must be cleaned first.

**Tests.** `payout.TestTextEffectInAPartOfACellIsRefused`, `TestRowOfHeightZeroIsRefusedAsHidden`, `TestConditionalStrikeThroughIsRefused`, `TestCommentOnAPaymentIsRefused`; `TestKnownIssueRowCancelledByAColourIsPaid` is expected to fail.
