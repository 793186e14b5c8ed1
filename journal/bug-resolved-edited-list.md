# `resolve pay` paid the rows of an edited list again

**Found by** a language-model tester, on real processes.

**How it showed.** A list paid two of three rows. A restored wallet was given the corrected file under the same ID, and held it. `resolve pay` then paid all three, although the wallet had read which were paid.

**Cause.** A released order took outcomes only from equal parts. An edit changes its part, and an inserted row changes all later ones.

**Fix.** It also takes each equal row that a part with the key's tags has paid, once per payment. Those parts follow the key's first use. Their tag is that of a part of the order, of the row after another such part, or of a row within 128 of where the order has their rows.
A row with another amount is paid, as the user has asked.

**What failed first.** Requiring a foreign part for row 0 missed the copy that had begun the list itself, and following only the lengths of parts missed a row that a second edit had moved. A language-model tester found both.

**Limit.** A part that follows no known one is missed if its rows have moved by over 128.

**Rejected.** Trying the tag of every row index: with 24 bits, one foreign part in 1,700 would match a list of 10,000 rows, and last week's equal rows would show as paid.

**Cost.** None for other orders. **Tests.** `TestResolvedListSkipsTheRowsThatItsKeyHasPaid`, `TestResolvedListSkipsARowThatTheNextEditHasMoved`, `TestResumedListSkipsTheRowsThatAnotherCopyPaidFromAnEditedFile`.
