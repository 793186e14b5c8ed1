# The last row of another copy's list is taken for a purchase

**Found by** a language-model tester, on real processes.

**How it showed.** A phone paid a list of 121 rows from own money, in transactions of 120 rows and one, and was lost. The last row paid 9.00 to one account. The next phone paid a payout of three rows, with 10.00 for that account, without a hold.
The original wallet refuses the payout. With 10.00 in both files it is held.

**Cause.** `mayRepeatOwnMoney` counts a part of one row at another amount only if it is a list start ([the fix for lists of one row](one-row-list-taken-for-purchase.md)). A list's later parts have `CheckRecipients`.

**Fix.** A part of a transaction with any check counts, since only lists have one.

**Cost.** So does a purchase that shares such a transaction, and the payout then needs `resolve`.

**Rerun.** The tester's script passes.

**Test.** `TestLastRowOfAnOwnMoneyListHoldsAPayout`.
