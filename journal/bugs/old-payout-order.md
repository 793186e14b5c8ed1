# The name of an old payout covered too much

**Found by** language-model testers. After a correction of a payout of 0.1.0, its name covered a later week of 0.3.0, whose copy was then paid, and the true next week was refused.
Also, any name from before format 4 covered every earlier payout of any programme.

**Cause.** A payout that is not funded took its age from its first record of any approval. Format 1 leaves none that names it, so that was the correction, even a rejected one.
A rejected first approval made a payout of 0.2.0 too old. And those formats stored no names.

**Fix.** Only a record that can be a first approval counts: kind 22 or 24, with a confirmed row. Format 3's replay keeps its own function. An old name covers an earlier old payout only if
that shares a row with it, or with the last one so found, which is what would have made format 4 require the name.

| option | why not |
|---|---|
| Compare all pairs of old payouts | Quadratic time in every block with an approval |
| Cover nothing where rows are deleted | A weekly file would have to name each deleted week that keeps one of its rows |
| Treat every payout that is not funded as of unknown age | No name of 0.2.0 would cover the weeks before it |

**Cost.** Up to two comparisons of rows with each old payout, for each old name that an approval reaches (not measured). A file that repeats an old payout outside the named series needs its name.

**Tests.** `TestCorrectionDoesNotMakeAFormat1PayoutTheLatest`, `TestRejectedApprovalDoesNotMakeAFormat2PayoutEarlier`, `TestNameOfAFormat3PayoutCoversNoUnrelatedEarlierOne`
(the former expected failure) and `TestNameOfAFormat3PayoutCoversItsWholeSeries`.

## The remaining guesses

Two guesses stayed, and each let a row be paid again. An old name covered every earlier old payout if either had lost its pages. And a payout was as old as its first record, although records of format 1 name
no payout, and one of format 2 is the same for a correction, a first approval and the start of one that was never completed.

**Fix.** A name covers only what the state proves. A payout's age is a range of records, and it is earlier than another only if the ranges do not overlap. Before pages are deleted, the names that they
show are stored, so a weekly series stays covered without a guess.

**Cost.** Where the order is unknown, the first file after the upgrade names each payout that it repeats. On a network that began with 0.1.0, that is every one from before 0.3.0, unless a payout of 0.3.0 covers them.
The deletion of an old payout compares its rows with those of each other old one up to twice (not measured).

**Tests.** `TestNameOfADeletedFormat3PayoutCoversNoUnrelatedEarlierOne` and `TestNameOfAPayoutOfUnknownAgeCoversNoOther` (the former expected failures),
`TestIncompleteApprovalDoesNotMakeAFormat2PayoutEarlier` and `TestNameOfAFormat3PayoutCoversItsSeriesAfterADeletion`.

## An open approval of 0.2.0 repeated a payout of its own time

**Found** by looking for the mistake of [open issues](expired-proposal.md) elsewhere. Such an approval was compared only with funded payouts, so one file that was approved under two names was paid twice.

**Fix.** Format 4 compares it with every payout. **Cost.** Next week's approval, if open at the upgrade, is signed again with `--repeats`.

**Test.** `TestOldProposalDoesNotRepeatAnUnfundedPayout`. Four tests used such a repetition as their set-up, and now use rows that no other payout pays.

## Finds in those fixes

**Found by** a language-model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| After an upgrade from 0.1.0, one forgotten name blocked the weekly file for good | Each old payout needs its own `--repeats`, which took only names, and the ledger has only IDs | `--repeats id:ID`, which the refusal prints. The prefix keeps a name of 16 digits a name | `TestRefusalNamesAnUnnamedPayoutByAnIDThatRepeatsAccepts` |
| An open approval of 0.1.0 with 4,200 rows was reported as rejected, but its last 104 rows took effect and were paid | Kind 22 has no draft, and the office took one transaction's rejection for that of all | It is reported as partial, with the correction that completes it | `TestPartlyRejectedApprovalOfFormat1IsReportedAsPartial` |

The ledger cannot reject such an approval whole: kind 22 signs no transaction count, so its last transaction equals a small approval. The rows that take effect are signed by two approvers and equal no other payout's.
Undoing the comparison would pay a file twice again.
