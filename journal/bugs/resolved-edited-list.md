# `resolve pay` paid the rows of an edited list again

**Found by** a language-model tester, on real processes.

**How it showed.** A list paid two of three rows. A restored wallet was given the corrected file under the same ID, and held it. `resolve pay` then paid all three, although the wallet had read which were paid.

**Cause.** A released order took outcomes only from equal parts. An edit changes its part, and an inserted row changes all later ones.

**Fix.** A resolved order pays no account that another copy has paid since the first use of its key (`orderbook/resolution.go`). The first use is the wallet's own
first outcome, or a foreign part with the key's ID, its tag for row 0, for the second part or for the index of the part's first row, or a fingerprint of the order. No position decides whether a row is paid. Each foreign payment finishes one row: an equal one, or else, in a list, one with its account.

Tags only select the status. Each part is tried at three first rows: 0, the end of the key's previous part, and its index in the order. A match confirms its rows, and all others are dismissed.
The rule also covers rows that the other copy paid under another key, as the page, `retry` and `--corrects` do.

**What failed first.** Four rules tried to recognise the key's parts by tag: from a foreign part for row 0, by following the lengths of parts, within 128 rows of their index, and by neighbours among the first rows
below twice the order's length. A language-model tester broke each with an edited, sorted or [shortened](shortened-list.md) file. Trying more first rows only made chance matches likelier: one later list in 830 at 10,000 rows (calculated).

**Three more finds** of a language-model tester, on real processes:

| how it showed | fix | test |
|---|---|---|
| With over 256 unread transactions, a resolved list was compared with none, and paid 599 of 600 rows again | It waits for all, and is held again if no exit supplies them. Waiting for the latest 256 missed an older list, and remains only for `pay-all` of a new key, which pays every row | `TestResolvedListWaitsForEveryUnreadTransaction`, `TestResolvedListOfANewKeyWaitsForEveryUnreadTransaction` |
| An edited amount was paid on top of the first | The account decides, as for `--corrects` | `TestResolvedListSkipsAnAccountThatItsKeyPaidAnotherAmount` |
| After a key replacement, or on the page, no tag matched, and the paid parts of an interrupted list were paid again | [No account that another copy has paid](resolved-list-of-another-key.md) | there |

**Still open.** A part of another key matches one of the three first rows once in 5.6 million times, and its equal rows are then confirmed (`TestKnownIssueListWithTheTagAndRowsOfAnotherIsReportedPaid`). The 24-bit tag is all that a list's
transaction holds of its key, so two keys with one tag and the same rows sign the same bytes, and neither the wallet nor the ledger can tell a repeat from a new list. Parts cannot get a longer identifier, because
[0.3.0's fill a packet](copies-pay-twice.md) and must still be recognised.

**Cost.** The user must check dismissed rows, which include those that a later week has paid. After a restore, a list with an ID waits for the whole history: 35 hours after a year of weekly lists of 10,000 rows (calculated). Parts of a sorted file that the third rule confirmed are now dismissed.

**Tests.** `orderbook/resolution_test.go`, and `TestResolvedList…` and `TestResumedList…` in client/conflicts_test.go.
