# A resolved payout forgets that own money paid its rows

**Found by** a language-model tester, on real processes.

A lost phone paid a list from its own money. The restored phone repeated its ID with `--payout`, and `resolve pay` showed every row as already paid. The same file under a new ID then paid every row again, without `--repeat`.
`--corrects` with one amount changed from 9.00 to 10.00 paid that account 10.00 more. Both exited 0. The original phone refuses the first, and names the row of the second.

**Cause.** [`resolve pay`](payout-after-own-money.md) stores those outcomes in an order that has a `PayoutID`. `classifyRows` (`isCheckedByLedger`) and `buildExemptionFilter` therefore leave its rows to the ledger, where the payout has paid none of them.

**Fix.** The history still shows the lost phone's payment, and each later list or correction is compared with it [by its accounts](payout-correction-after-own-money.md).

**Test.** `TestRowsOfAResolvedPayoutStillCountAsOwnMoney`.
