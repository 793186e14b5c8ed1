# A correction under a payout repeats one that own money has paid

**Found by** a language-model tester, on real processes.

A phone paid a list with one mistyped account from its own money, corrected that row, and was lost. The restored phone repeated the list with its ID and `--payout`. It was held, and `resolve pay` showed one row as already paid
and the mistyped one as rejected. `--corrects` then paid the corrected account a second time, without a hold, and exited 0.

**Cause.** An amendment has `IsKeyNew`, so under a payout `needsComparison` was false. [The test for own money](payout-after-own-money.md) was never applied to its list's key.

**Fix.** The rule for the wallet's own payments now covers those of other copies (`mayRepeatOwnMoney`). Without `--repeat`, any list, retry or correction under a payout is held if another copy has paid one of its accounts from own money,
whatever its key. A payment of one row at another amount does not hold a new list of several rows. `resolve pay` sends the other accounts, and `pay-all` every row.

**What failed first.** A correction was compared by the key of its list. That fixed this case, but not a payout [with another ID](payout-with-another-id-after-own-money.md).

**Cost.** On a restored wallet a payout list without an ID also waits for the history. If another copy has paid a list to its accounts from own money, each later payout needs `--repeat` or `pay-all`.

**Tests.** `TestCorrectionOfAPayoutHoldsTheAccountsThatOwnMoneyPaid`, `TestPayoutWithANewKeyIsHeldOnlyByOwnMoney`.
