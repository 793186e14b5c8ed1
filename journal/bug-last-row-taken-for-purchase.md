# The last row of another copy's list is taken for a purchase

**Found by** a language-model tester, on real processes. It is open.

**How it showed.** A phone paid a list of 121 rows from own money, in transactions of 120 rows and one, and was lost. The last row paid 9.00 to one account. The next phone paid a payout of three rows, with 10.00 for that account, without a hold.
The original wallet refuses the payout. With 10.00 in both files it is held.

**Cause.** `mayRepeatOwnMoney` counts a part of one row at another amount only if it is a list start ([the fix for lists of one row](bug-one-row-list-taken-for-purchase.md)). A list's later parts have `CheckRecipients`.

**Possible fix, not tried.** Also count a part of a transaction with `CheckRecipients`.

**Test.** `TestKnownIssueLastRowOfAListIsTakenForAPurchase`.
