# Rows were paid again under a new name

**Found by** a language-model tester, among the documented limits (known-money 19 and 20).

| symptom | fix | test |
|---|---|---|
| A file that shared at most half of its rows with a paid one passed without a note | Online approvers see the latest payout with any equal row, and must name it if it is under six days old | `TestFileThatSharesOneRowWithARecentPayoutNeedsItsName` |
| A paid file passed after 256 later closures | Format 4 keeps 32 of the paid rows when it deletes the others | `TestPaidFileIsRecognisedAfter256Closures` |

A digest of the deleted rows would miss the same file with one row fixed. A threshold of one row in the ledger would reject the offline approvals of any two weeks,
and `--repeats` could not name both last week's payout and another programme's. For that reason an overlap is only a note if the ledger's rule needs the flag.

**Cost.** At most 512 B per deleted payout, for ever. An online approver sends the rows to each listed validator once more. Two payouts of one week with an equal row need `--repeats`.

**Open.** `TestKnownIssueHalfOfAPaidFileIsApprovedAgainUnderANewName`, offline or after six days, when the same bytes are a legitimate new week.
`TestKnownIssuePartOfAPayoutIsForgottenAfter256Closures`: recognising every row needs memory in proportion to all rows ever paid.

A language-model tester then had online approvers pay rows of a payout from minutes ago again, without a note. These are open too; no fix was tried.

| trigger | cause | suggested fix | test |
|---|---|---|---|
| Two files share half of their rows, and both are approved before either runs | `reviewOverlap` runs only at signing | Repeat it before submission, for payouts approved after the proposal's known block | `TestKnownIssueTwoOpenProposalsPayTheirSharedRowsTwice` |
| A file overlaps two payouts, and `--repeats` names the later one | `findOverlappingPayout` returns one ID, which `findLatestOverlap` drops | Return every overlapping payout of the last six days, and review the rows that `--repeats` does not cover | `TestKnownIssueRepeatsFlagHidesAnOverlapWithAnEarlierPayout` |
| A payout has one acknowledged row of another, and a correction that at most doubles its rows adds more | `reviewOverlap` returns nothing if the present rows overlap too | Review the added rows regardless | `TestKnownIssueAcknowledgedRowHidesTheOverlapOfACorrection` |
