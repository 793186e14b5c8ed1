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
