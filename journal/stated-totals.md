# Stated totals in place of word lists

**Problem.** The payout reader tried to understand what a clerk had written around and beside the amounts: cancellation phrases in nine languages,
632 lines of CLDR currency names, scales ("in thousands") and colour legends. Two rounds of fixes (bugs/cancelled-rows.md, bugs/foreign-currency.md,
bugs/title-and-legend-rules.md) left seven known issues. Four paid wrongly ("left the camp", "quid", "x1000", an unquoted `12,3` among rows with a count),
and three refused clean files ("ALL", "the currency rate", "Void unless signed:"). Each widening of a list moved cases from the first group to the second.

**Options.**

| option | result |
|---|---|
| Longer lists | No end: the phrases are open, and a harmless and a cancelling one can be the same bytes ("Card cancelled") |
| Refuse every title and extra column | Ends the misreads, and refuses nearly every real file |
| Show the text, and nothing else | That was the state for unlisted words. A row raised from 70 to 4,000 went unseen |
| The approver states the count and total from the budget (chosen) | Every misread that changes what is paid changes one of the two, whatever its wording. The code for it is 100 lines |

The last design with word lists is commit 406d9f0.

**Decisions.**

- *The total needs the ISO code.* `$` fits dozens of currencies, and a budget in KES must fail on a USD network although its number equals the file's.
- *Nothing with a count or a total precedes the statement.* Three leaks were found by reading each message: the problem "the rows above add up to X",
  the quoted footer, and the refusal of a second approver with another file, which described the proposal. A mismatch says whether the count or the
  total differs, since the approver typed both and needs to know where to look.
- *`payout check` still prints both.* It is the author's command: the author must reconcile the file with the budget, and scripts read its JSON. Hiding
  them would protect nothing, since whoever has the file can sum a column. No refusal of `approve` points to it, and `approve` shows all that an approver needs.
  An approver who copies the file's figures is a limit, like one who lies.
- *The statement is not stored.* The signed rows have exactly that count and total, so the proposal keeps format 4.
- *A column singles out rows if at least half of the rows agree.* A column of names has no such value and needs no choice. A first rule, "some cells are
  empty", missed `ok, ok, cancelled`. The price is that a column for gender needs `--ignore`; no structure tells it from "pay? Y/N".
- *Bands are ambiguous too.* Recognising them was what paid every second cancelled row. A table style's bands are not cell fills, and need no choice.
- *The footer has no words either.* Its lists ("total", "jumla", "signed by") went. A last row with neither an account nor an amount, which was refused, is now
  quoted, and the stated count catches it.
- *Kept:* the names of columns (`account`, `amount`, `currency`, `household`), and the names of count columns in `separator.go`. The latter only choose between a
  refusal and a reading that now always needs the total, also in a wallet. Symbols of the network's own currency come from x/text, so `Ksh 50` still reads.
- *`run` and `report` ask for no choice,* so files that an earlier release approved still run. Their rows are compared with the ledger's.
- *The previous payout* is the latest in `--repeats`. A file with every amount changed needs no `--repeats` and is the most suspicious, so without the flag a
  validator names the ledger's latest payout, whose rows are then proven. The comparison goes into the signed notes, for an offline second approver.
  The old note counted accounts where it said rows ("2 of these 2 rows" with one raised a hundredfold).

**Replaced tests.** Each input keeps its file, and gets the new rule's result.

| removed | replaced by |
|---|---|
| `label_test.go`, the titles of `currency_test.go` and `TestTextFiles`, with four known issues | `TestTextOutsideTheTableIsShownAndTheStatedTotalDecides`, `TestUnknownLabelIsShownAndNeedsATotal`, `TestAnotherCurrencyOnTheAmountsIsRefused`, on a sample of each kind |
| `marks_test.go`, with two known issues | `ambiguity_test.go` |
| `uninterpreted_test.go`, and two cases of `test/office/duplicates_test.go` | the same, and `TestEveryApproverStatesTheTotalsAndLearnsNoneBefore` |
| `TestKnownIssueDecimalCommaAmongRowsWithACount` | `TestStatedTotalRefusesADecimalCommaAmongRowsWithACount` |
| Three tests of offline `--repeats` of 0.3.0 | `TestProposalOfAnEarlierFormatOpensAndIsReportedButNeverSubmitted` |
| `TestKnownIssueReplayedBlocksAreCurrentByASlowClock` | `TestPayableRowNamesItsBlockAndTime` |

## Proposals of earlier releases

Three checks refused particular old proposals (an Arabic comma of 0.1.0, offline `--repeats` of 0.3.0, a partial approval). One rule replaces them: a proposal
below format 4 opens and is described, and if all its transactions have executed it reports their outcome; otherwise it must be made again. Deciding by
the transaction's first byte would have kept some proposals of 0.3.0 alive, but no guide could say which.

## The office's limits

| test | why it is a limit |
|---|---|
| `TestLimitRowsThatFormat3DeletedAreForgotten` | An earlier release deleted the rows from the state (bugs/shared-rows.md) |
| `TestLimitRowsBeyondTheKeptLimitAreForgotten` | A bounded state cannot hold all paid rows. Two approvers must also state that total under a new name |
| `TestLimitPayerOfAnUnfundedPayoutSendsASupersededRowAlone` | Only in a payout from before 0.3.0, whose payer holds the money: the payment has the bytes of a purchase |
| `TestLimitKeyReplacedInFormat1GetsAnAccountAgain` | The state of 0.1.0 kept no retired keys, and every validator that answers must lie (bugs/format-1-evidence.md) |
| `TestLimitBriefJumpForwardVoidsAProposal` | It needs wrong clocks on most of the stake, and costs two signatures (bugs/expired-proposal.md) |
| `TestPayableRowNamesItsBlockAndTime` | A machine with a slow clock and one lying validator has nothing to compare with. The report is true of the block that it names |

## Earlier reproductions

Fifteen scripts that had found faults in the office ran against this design on real processes. A wrapper added the statement of a budget that equals the file.

| case | result |
|---|---|
| unquoted-decimal-comma | Passes: the file is refused. Among rows with a count, the stated total refuses it |
| title-currency-ignored | Replaced by the stated total. Its six titles are shown, and both the budget's foreign total and its converted one are refused |
| correction-removes-paid-row, offline-correction-false-difference, second-approver-other-source | Pass |
| equal-issues-after-halt, stale-report-on-slow-link, submit-own-revocation | Pass |
| export-after-cache-deletion, report-replaces-payout-file | Pass |
| enrol-one-bad-line, enrol-replaces-cell-values, enrol-garbles-names, enrol-repeat-refused, renew-shifts-grant-lines | Pass |

A script with one household on two phones passes too: `enrol` and `check` each name both rows.

Three small samples (two CSV, one XLSX) were written again in 158 ways, as spreadsheets and people save them. None was misread: 125 gave the sample's
digest, and 33 were refused. Two of those have their amounts in scientific notation, which is refused on purpose; the others have a damaged cell, a `$`
on a network without it, or no rows.

## Time

`payout check` of a file with a name, an account, an amount and a reference, on a shared and busy EPYC VM; wall seconds of three alternating runs.

| file | 406d9f0 | now |
|---|---|---|
| 60,000 rows, CSV | 0.38 to 0.44 | 0.28 |
| 60,000 rows, XLSX | 0.63 to 0.71 | 0.49 to 0.51 |
| 1,000,000 rows, CSV | 5.8 to 6.5 | 4.3 to 5.3 |
| 1,500,000 rows, CSV | refused | 8.4 to 9.3, in 0.9 GB |

The phrase search had cost more than the grouping and the map of references that replace it. No function has over a fifth of the profile, and the command
runs once a week, so it was left there. The row limit rose from one to two million, since programmes reach 1.5 million households and the ledger holds 2^21 accounts.

One run of `TestCommandTimes`, with three validators and the command on three cores together; CPU seconds of the command, and wall seconds in brackets.

| command | 60,000 rows | 1,500,000 rows |
|---|---|---|
| `payout approve`, first | 0.4 (0.7) | 8.2 (14) |
| `office approve` of it | 0.3 (0.4) | 2.8 (4.7) |
| `payout approve --repeats`, with the comparison | 0.7 (2.6) | 13 (72) |
| `payout run` | 0.6 (10) | 17 (332) |
