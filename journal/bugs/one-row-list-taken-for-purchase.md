# Another copy's list of one row is taken for a purchase

**Found by** a language-model tester, on real processes.

**How it showed.** A phone paid 9.00 to one account by `pay-list` from own money, and was lost. The next phone paid a payout of three rows, with 10.00 for that account, without a hold.
That is so under another ID, and under the same ID after a key replacement. The original wallet refuses the payout.

**Cause.** `mayRepeatOwnMoney` ignores a part of one row at another amount, [so that a purchase holds no payout](purchase-holds-every-payout.md). It recognises the ID only under the present key,
and `ForeignPart` does not record whether the transaction was a list start.

**Fix.** `ForeignPart` records that, and a list start counts at any amount.

**Failed first.** Counting every payment at any amount let a purchase hold a payout again.

**Test.** `TestOwnMoneyListOfOneRowHoldsAPayout`.
