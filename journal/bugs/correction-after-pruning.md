# A correction paid an account of a pruned list without a warning

**Found by** a language-model tester, by reading.

**How it showed.** `--corrects` names an added account that an earlier list has paid, and pays it nothing. Once 50 later lists had pruned that list, it paid the account.

**Cause.** Only a new list was compared with [the accounts of pruned lists](list-repeats-account.md).

**Fix.** For an amendment, those accounts count as one earlier list, so the rule for kept lists applies unchanged, with its exemption for a replaced row in a later week.

**Cost.** Such an account must be paid separately. **Test.** `TestCorrectionCountsTheAccountsOfAPrunedList`.
