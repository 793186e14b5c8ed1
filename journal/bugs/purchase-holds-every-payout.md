# One purchase of a replaced key holds every later payout

**Found by** a language-model tester, on real processes. Version 0.3.0 does not hold these payouts.

A field worker paid 0.50 to one account, and the key was later replaced. In each of the next three weeks, a payout with a new ID and 300 rows, one of them for that account, was held whole.
`resolve pay` paid 299 rows and held that one again. `pay-all` paid it. Nobody was paid twice.

**Cause.** This was a cost of [the hold for a replaced key](payout-after-own-money.md), which counted any row of a replaced key to one of the payout's accounts, at any amount and age. On the original wallet, `buildRowFilter` ignores a single payment of another amount.
The wallet does not remember the decision for the next week.

**Fix.** `mayRepeatOwnMoney` ignores a payment of one row at another amount too, unless it has the payout's key, or the order is an amendment or has one row.

**Failed first.** An own-money list of one row with another amount [looked like a purchase](one-row-list-taken-for-purchase.md).

**Test.** `TestPayoutIsHeldByASinglePaymentOnlyAtTheAmountOfItsRow`.
