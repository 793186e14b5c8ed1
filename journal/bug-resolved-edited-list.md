# `resolve pay` paid the rows of an edited list again

**Found by** a language-model tester, on real processes.

**How it showed.** A list paid two of three rows. A restored wallet was given the corrected file under the same ID, and held it. `resolve pay` then paid all three, although the wallet had read which were paid.

**Cause.** A released order took outcomes only from equal parts. An edit changes its part, and an inserted row changes all later ones.

**Fix.** It also takes each equal row that a part with the key's tags has paid, once per payment. Those parts are found from row 0 on, by their lengths, and at the rows where the remaining spans start.
A row with another amount is paid, as the user has asked.

**Rejected.** Trying the tag of every row index: with 24 bits, one foreign part in 1,700 would match a list of 10,000 rows, and last week's equal rows would show as paid.

**Cost.** None for other orders. **Test.** `TestResolvedListSkipsTheRowsThatItsKeyHasPaid`.
