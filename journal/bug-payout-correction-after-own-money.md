# A correction under a payout repeats one that own money has paid

**Found by** a language-model tester, on real processes. Open.

A phone paid a list with one mistyped account from its own money, corrected that row, and was lost. The restored phone repeated the list with its ID and `--payout`. It was held, and `resolve pay` showed one row as already paid
and the mistyped one as rejected. `--corrects` then paid the corrected account a second time, without a hold, and exited 0.

**Cause.** An amendment has `IsKeyNew`, so under a payout `needsComparison` is false. [The test for own money](bug-payout-after-own-money.md) is never applied to its list's key.

**Workaround.** Enter the corrected file under the list's ID. `resolve pay` then pays nobody twice.

**Test.** `TestKnownIssueCorrectionOfAPayoutRepeatsOwnMoney`. No fix was attempted.
