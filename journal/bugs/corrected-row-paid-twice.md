# A corrected row was paid twice, or from the wrong money

**Found by** language-model testers (page 1 and 5, wallet 6 and 8).

**How it showed.** "Correct this row" left the row payable. A second retry lost the list's payout. A correction under a payout paid an account that the list had paid at another amount. From the second week on, a fixed file could not pay its row.

**Cause.** Nothing recorded which payments formed a list. The wallet guessed it from derived keys and equal accounts.

**Fix.** Each payment is stored with its list's key and the IDs of the rows that it pays, in the same record (`internal/wallet/lists.go`). A row gets a new attempt only once the last one is proven unpaid, and a prepared amendment is refused if the list has changed. Amendments of earlier versions are linked by their keys when they are read. A replacement row ignores an earlier list only if this list repeats that one.

**Cost.** A few bytes per row of an amendment. A corrected file does not name its rows, so its new accounts replace its dropped ones in order; a wrong pairing only makes a later file name a row instead of paying it.

**Tests.** `internal/wallet/lists_test.go`, and `TestEndToEndPageCorrectsEachRowOnce` in Chromium.

**Tried, and what remains.**

Counting every earlier list for a list under a payout failed `TestEndToEndUpgradeUnderLoad`: the payout had already paid that account, so the ledger skips it. Such accounts are now exempt.

A language-model tester broke the first fix twice: a correction of a list that was still open, and one that left nothing to pay, removed no row, so a retry paid it. The first now removes it, or is refused during a cancellation. The second stores its removals with the list's last payment.
The tester also paid an amendment twice on a restored phone that had entered the list again. An amendment now skips the history before its list only if this wallet executed that list first.
