# A correction under a payout repeats one that own money has paid

**Found by** a language-model tester, on real processes.

A phone paid a list with one mistyped account from its own money, corrected that row, and was lost. The restored phone repeated the list with its ID and `--payout`. It was held, and `resolve pay` showed one row as already paid
and the mistyped one as rejected. `--corrects` then paid the corrected account a second time, without a hold, and exited 0.

**Cause.** An amendment has `IsKeyNew`, so under a payout `needsComparison` was false. [The test for own money](bug-payout-after-own-money.md) was never applied to its list's key.

**Fix.** A retry or correction under a payout is compared like its list, by the list's key (`Order.AmendsChosenKey`). `resolve pay` then sends only the accounts that no other copy has paid from own money.

**Cost.** Each amendment of a payout with an ID waits and is held under the same conditions as that payout.

**Tests.** `TestCorrectionOfAPayoutHoldsTheAccountsThatOwnMoneyPaid`, `TestCorrectionOfAPayoutWithAnUnusedKeyIsSent`, `TestCorrectionOfAPayoutAwaitsTheUnreadEntriesOfItsList`.
