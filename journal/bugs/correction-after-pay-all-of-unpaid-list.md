# A correction is not held after `pay-all` of a list that had paid nobody

**Found by** a language-model tester, on real processes.

A file of one mistyped row was paid without an ID and corrected, and the phone was lost. The restored phone entered that file with an added row. The error offers `pay-all` "if no other copy has paid any held row of this list",
which was true. After `pay-all` and 66 purchases, the same correction was not held, paid its account a second time, and exited 0. After `resolve pay` in place of `pay-all`, nobody was paid twice.

**Cause.** [`findEarlierAttempt`](correction-of-unpaid-list.md) took `pay-all` as the declaration of a new week, which is more than the error and the page ask for. `Order.FirstCompared` then excluded the lost phone's correction.

**Fix.** The exceptions for `pay-all` and `--repeat` are gone. Any foreign part that has accounts of the list and paid none of them counts as its start. A part that paid one is of another week, or the list would not have been sent,
so a frozen account in a weekly file holds no correction. An unread transaction may be such a part, so a correction is compared with it too.

**Cost.** After another copy's wholly rejected list or retry, a due correction of a later list with one of those accounts can need `dismiss` and a file of its own. With over 256 unread transactions, a correction needs `resolve`, which reads them.

**Tests.** `TestCorrectionAfterPayAllOfAListThatPaidNobodyIsHeld`, `TestCorrectionIsComparedFromAnyEarlierAttempt`, `TestPayAllGivesACodeForADueCorrection`.
