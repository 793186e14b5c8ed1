# `resolve pay` paid the rows of an edited list again

**Found by** a language-model tester, on real processes.

**How it showed.** A list paid two of three rows. A restored wallet was given the corrected file under the same ID, and held it. `resolve pay` then paid all three, although the wallet had read which were paid.

**Cause.** A released order took outcomes only from equal parts. An edit changes its part, and an inserted row changes all later ones.

**Fix.** It also takes each equal row that a part with the key's tags has paid, once per payment. Those parts follow the key's first use. Their tag is the key's for some first row, and they are a list start, are signed next to or follow another such part, or lie within 128 rows of where the order has theirs.
A row with another amount is paid, as the user has asked.

**What failed first.** Requiring a foreign part for row 0 missed the copy that had begun the list itself, and following only the lengths of parts missed a row that a second edit had moved. A limit of 128 on the move then missed the scattered parts of a sorted file. A language-model tester found all three.

**Limits.** A lone part of a library's list without `HasRandomKey` is missed if its rows have moved by over 128, as is a scattered part beyond twice the order's length. The first stays open
(`TestKnownIssueResolvedListMissesALoneMovedPart`): its tag cannot be told from the chance match of another list, and dismissing every match would leave a part unpaid after one later list in seven, at 10,000 rows (calculated).

**Chance matches.** The first part of a later list matched once in 830 times for 10,000 rows (calculated), and its equal rows then showed as paid. A row is now confirmed only if the tag is that of row 0 or of the
part's own index (within 128 for a list start), or if the part signed next to it matches within 128 rows. The rows of any other match are dismissed, which reads "May be paid"
(`TestRowIsNotConfirmedByATagThatMayMatchByChance`). A collision of 24-bit tags can still confirm rows falsely, for under one in 10,000 later lists of 10,000 rows (calculated).

**Rejected.** Trying the tag of every row index: with 24 bits, one foreign part in 1,700 would match a list of 10,000 rows, and last week's equal rows would show as paid.

**Cost.** The user must check dismissed rows. None for other orders. **Tests.** `TestResolvedListSkipsTheRowsThatItsKeyHasPaid`, `TestResolvedListSkipsARowThatTheNextEditHasMoved`, `TestResumedListSkipsTheRowsThatAnotherCopyPaidFromAnEditedFile`, `TestResumedListSkipsTheRowsThatAnotherCopyPaidFromASortedFile`.
