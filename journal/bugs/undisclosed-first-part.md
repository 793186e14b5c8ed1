# `pay-all` paid an undisclosed transaction of its own ID again

**Found by** a language-model tester, as [a transaction that no page holds](resolved-list-of-another-key.md). This effect followed from the code.

**How it showed.** Every transaction that a lost phone had sent for a list was full and had many scattered rejections. The next phone repeated the command. `pay-all` found no use of the ID, and paid those rows again once the ledger had dropped their record.

**Cause.** The page has only the ID of such a transaction, and no tag.

**Fix.** Signing is deterministic. Before `pay-all` of a key without a known use, the wallet signs the list's first part with the sequence number of each undisclosed entry, and compares the IDs (`hasWithheldFirstPart`).
A match holds the list, as a disclosed part of the key does. On real processes it held a list of one such transaction, signed by this version or by 0.3.0, and paid the same file under a new ID.

**Cost.** At most 66 signatures per undisclosed transaction and `pay-all`. The list is also held while the ledger still has the record and would have skipped the rows.

**Test.** `TestPayAllFindsItsKeyInAnUndisclosedTransaction`.

**Still open: the disclosure** (`TestKnownIssueTransactionWithScatteredRejectionsIsNotDisclosed`). No existing request returns the rows. A page that has the transaction must have all its outcomes, from which the reader derives the chain's digest.
A submission discloses only the transactions that it contains, and the recipients' histories need their keys. A fix needs a new form of page entry, and the formats are frozen.

**Still open: other rows** (`TestKnownIssueEditedListMissesItsUndisclosedTransaction`). The ID is not reproduced for an edited file, a start after held rows, a transaction shared with another order, or a signer that missed over 64 entries.
No wallet can decide this for every file: the entry's ID and digest are hashes over the unknown rows and the tag. Unless it guesses all those rows, an earlier version of the file under this ID, and last week's file under another, give it
inputs that it cannot tell apart, and need opposite results. Holding both would stop every later week with an ID on that account for good.
