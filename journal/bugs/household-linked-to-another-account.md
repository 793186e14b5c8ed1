# A household's money went to another account

**Found by** language-model testers of the console and the office's commands.

| how it showed | cause | fix |
|---|---|---|
| An import linked an account that was not open yet. The next phone got that number, and the first household's money | Nothing asked the ledger about the column `account` | The import is refused unless a proven statement counts that many accounts. The count only grows, so the console reads the ledger only when a file exceeds the last one |
| No page could undo a wrong link | | A registrar types the wrong number to remove it. That also drops the account's unapproved API rows and withdraws their requests. Each check of the ledger removes the links of 0.5.0 to accounts that are still unopened |
| An import read a hidden worksheet, and skipped the visible one | Each of three readers chose its own worksheet | `sheet` gives a hidden worksheet no rows, so no reader can read one. Two visible registers, a hidden or repeated column, and hidden or struck rows are refused. The last rule is now `Row.CheckCancellation`, for payouts, registers and enrolment files |
| A reference that a workbook showed as `000123` or `HH-0001` was read as `123` or `1`. It was settled twice, and the review missed swapped accounts | The payout reader took the stored number | It takes the text that the cell shows, as the other readers did. A settlement also compares the stored number with earlier references, since 0.5.0 recorded that. The review says how many references are no household's |
| The API acknowledged changed rows, and the approvers signed the earlier ones | The rows and the refused draft were two copies | A change withdraws the draft, a file from finance deletes the API's rows, and a draft is sent only if it equals them. The last check covers the drafts that 0.5.0 stored |
| `registrar enrol` gave one household two accounts if the file had no header | The check returned without a header | It then compares whole lines, as it does without a household column |

A new language-model tester broke the first version in six ways. An unlink left an uploaded payout waiting, so it now withdraws every unapproved payout request that pays the account. A row with a code and an account
was linked although the ledger had refused the code, so that account is now only a claim of the grant, which the job links once the phone's key is proven to hold it. A settlement read its bank accounts from a hidden column, which it now refuses.
A corrected reference left the API's row with the first household's account, so it now drops unapproved rows as an unlink does. A register ignored conditional strikes, comments, merged cells and stray quotes, which it now refuses.
A link of 0.5.0 stayed once another phone had got the account. If that phone's refused request is in the records, the link now waits for a registrar, and gets no new row meanwhile. Removing it was tried first, but a further tester showed that
the records look the same when the refused request was the mistake. That tester also found that the test for stray quotes refused an address of two lines, so it now needs an account or a code in the cell.

**Considered.** Storing the import and letting its job link the accounts would work without a connection, but a file would then be half accepted, and a household would need a third state.

**Cost.** An import that names newer accounts needs the validators, and waits for a current block. A register in several visible worksheets must be split. Before, all but the first were skipped in silence.

**What remains.** An account that exists and belongs to no other household is taken on the register's word, since the ledger has no names. `registrar enrol` still compares no two files, which is a known issue.

**Tests.** `register_test.go`, `TestRowChangeOfTheAPIWithdrawsItsDraft`, `TestStoredDraftWithOtherRowsThanTheAPIsIsNotSent` and `TestHouseholdWithTwoPhonesIsRefusedWithBothLines`.
