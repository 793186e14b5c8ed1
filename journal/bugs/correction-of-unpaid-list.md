# The correction of a list that had paid nobody was paid again

**Found by** a language-model tester, on real processes.

**How it showed.** A list had a frozen and a mistyped account, and the lost phone corrected the second. After a key replacement and the unfreeze, the new phone repeated both commands.
`pay-all` of the correction paid that account again. After 64 purchases the correction was not even held. A list without an ID gave both results after a restore from the phrase too.

**Cause.** A list that has paid nobody holds no later one. Once the new phone had paid a row, it took its own execution for [the list's start](correction-after-held-rows.md), and compared the correction only with later entries.

**Fix.** The history also has rejected rows. Another copy's first rejected row for an account of the list now counts as its start (`findEarlierAttempt`), both for the hold and for `pay-all`.
An exception for a declared new week [was wrong](correction-after-pay-all-of-unpaid-list.md).

**Cost.** If that rejection was of another list, a due row of the correction whose account was paid since then needs `dismiss` and a file of its own.

**Test.** `TestCorrectionSkipsTheCorrectionOfAListThatPaidNobody`.
