# A correction is not held after `pay-all` of a list that had paid nobody

**Found by** a language-model tester, on real processes. Open.

A file of one mistyped row was paid without an ID and corrected, and the phone was lost. The restored phone entered that file with an added row. The error offers `pay-all` "if no other copy has paid any held row of this list",
which was true. After `pay-all` and 66 purchases, the same correction was not held, paid its account a second time, and exited 0. After `resolve pay` in place of `pay-all`, nobody was paid twice.

**Cause.** [`FindEarlierAttempt`](bug-correction-of-unpaid-list.md) takes `pay-all` as the declaration of a new week, which is more than the error and the page ask for. `Order.FirstCompared` then excludes the lost phone's correction.

**Workaround.** Try `resolve pay` first. It pays every row of such a list.

**Test.** `TestKnownIssueCorrectionAfterPayAllOfAListThatPaidNobodyIsNotHeld`. No fix was attempted.
