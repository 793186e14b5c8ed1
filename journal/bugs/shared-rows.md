# Rows were paid again under a new name

**Found by** language-model testers, in two rounds.

**Cause.** The ledger rejected a file only if over half of its rows equalled one payout's, and `--repeats` held one name. A first fix added a check of single rows,
but only online, at signing, for six days and for the latest payout, and kept a sample of 32 rows of each deleted payout.

| symptom | test |
|---|---|
| Two files shared half of their rows, and both were approved before either ran | `TestTwoOpenProposalsPayTheirSharedRowsOnce` |
| A file overlapped two payouts, and `--repeats` named the later one | `TestRepeatsFlagHidesNoOverlapWithAnEarlierPayout` |
| A payout had one acknowledged row of another, and a correction added more | `TestAcknowledgedRowHidesNoOverlapOfACorrection` |
| Half of a paid file passed offline, or after six days | `TestHalfOfAPaidFileIsNotApprovedAgainUnderANewName`, `TestFileThatSharesOneRowWithAPayoutNeedsItsName` |
| Rows that 0.1.0 or 0.2.0 had just paid passed without a note | `TestApprovalMustCoverAnUnfundedPayoutWithOneEqualRow` |
| Part of a paid file passed after 256 later closures | `TestEveryPaidRowIsRecognisedAfter256Closures` |

**Fix.** One rule at execution: a row that another payout pays is added only by an approval that covers that payout. An approval names several payouts, and a payout
stores the names of its first approval, so last week's name covers the whole series. The review asks validators for the same function's result. The thresholds remain only for
the replay of format 3; the six days, the sample and the special cases of corrections are deleted.

| option | why not |
|---|---|
| Name the latest payout of each row | A household that was absent for a while needs an old name, which offline approvers cannot know |
| A name covers every earlier payout | That is the second symptom; see also [old payouts](old-payout-order.md) |
| A correction's names cover others too | Last week's correction names this week, and last week's name would then cover a second copy of this week |
| Compare accounts, whatever the amount | Every payout after the first would need the flag. It applies only if the two files have an equal row, since format 3 caught a closed payout's file with one amount changed |
| One height per payout in place of one per corrected row | Any correction of last week would void this week's open proposal |

**Cost.** One equal row needs `--repeats`, and so does a correction that adds a household of an earlier week. The remainder of a closed payout names that payout, not the week before.
Deleted payouts keep each different paid row, up to 34 MB: 60,000 rows for ever at fixed amounts, or 35 more weeks if every amount is new.

Against 150 open payouts of the same 60,000 rows, the rule took 2 ms in a block and a review 0.3 s on a validator (one run of `findRepeats` on a loaded machine).
`TestEndToEndNothingIsPaidTwice` runs the first two symptoms with the real commands.

**Replaced tests.** Four tests of the thresholds now run in format 3 as `TestFormat3…`, and `TestApprovalMustCoverEveryPayoutWithAnEqualRow` has format 4's cases. A correction that names the payout whose whole file
it adds is now accepted, since it gives no later approval a cover. The test of half a paid file expected a rejection of a draft's first transaction, which has no effect; it now checks the last one and the payment.

**Deleted rows.** A payout keeps the digest of its latest approval, so a whole file is recognised without its rows: `TestFileThatFormat3DeletedIsRecognised`. A later named payout with one of
those rows covers it, or a weekly file that happens to equal a forgotten week would need that name. The expected failure now approves a part of the file.

**Open.** No rule of the ledger recognises a part of such a file.

| test | proof |
|---|---|
| `TestKnownIssueRowsThatFormat3DeletedAreForgotten` | A validator that started from a snapshot has only the state. Payouts with the same count and total but other recipients leave states that differ only in hashes, and a part of a file does not give those hashes' inputs. A rule that rejects the repeated part therefore also rejects every new file with at most that count and total, until its approvers name each forgotten payout. The same names would then let the repetition pass |
| `TestKnownIssueRowsBeyondTheKeptLimitAreForgotten` | A state of bounded size cannot tell all sets of paid rows apart, so it forgets one or rejects a row that was never paid. Only a state without a bound avoids both |

`export payout FILE --name NAME` shows those rows from the blocks.

## A whole deleted file was still paid again

**Found by** a language-model tester, for a file with an unknown account and for a correction that omitted the paid rows.

**Cause.** The digest was compared only if the payout's count and total matched, and those are of the resulting rows, not of the signed ones. Execution also drops an unknown account's row before hashing.

**Fix.** Only digests are compared: that of the rows under the old payers, and the signed one. **Cost.** An approval hashes its rows once per set of payers among the deleted payouts (not measured).

**Test.** `TestDeletedFileIsRecognisedIfItsApprovalHadOtherRows`. The version of a file before its correction has no digest left, so the proof above applies to it. An offline approval with both an unknown
account and other payers matches neither digest, since a draft does not keep that row; the online review refuses it.

**A refusal said that such a week "has paid 0 of these 4 rows"** (a language-model tester). Only the latest copy had the note on deleted rows, and the others were compared with rows that no longer exist.
Every payout with only a digest now has that note. Test: `TestNoteOnDeletedRowsHasThePayoutsPaidCount`.
