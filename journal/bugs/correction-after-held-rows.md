# `pay-all` of a correction paid another copy's correction again

**Found by** a language-model tester, on real processes, for a list that began after held rows. The other cases followed from the code.

**How it showed.** A restored phone paid only the new accounts at the end of a week's file (`resolve pay`), and corrected one of two mistyped ones. The next phone repeated the unchanged
command and corrected both. `pay-all` of that correction paid the first account again, and exited 0. The same happened if this copy had begun the list, if the list had no ID, or after a key replacement.

**Cause.** The wallet searched the history for the list's key with the correction's rows, and held nothing if it found no start.

**Fix.** An unknown start now holds. `pay-all` of a retry or correction is `resolve pay` from the list's first entry on, and from entry 0 if that is unknown (`findListStart`). The start comes from the list's own order,
and counts only if every row of it has an outcome of the ledger: a held or dismissed row shows that the list may have been paid under another key before. A file that paid nobody is never held, so its start counts only after `pay-all`.
An unread or undisclosed entry since the start holds every row, also of a code. After `pay-all`, the error names the cause and no longer offers `pay-all`.
A language-model tester found that the page gave neither the cause nor the next step. It now does (`TestHeldCorrectionExplainsRowsThatStayHeld`).

**What failed first.** A list that took every outcome from the history counted as begun at entry 0, so a due row stayed held. An earlier tester's script showed that on real processes.

**Not covered.** `pay-all` of the list itself says that it is a new week. If that is false, [its rows are paid twice](resolved-list-of-another-key.md), and so are its corrections.

**Cost.** If the start is unknown, a due row for an account that another copy has ever paid needs `dismiss` and a file of its own.

**Tests.** internal/wallet/held_corrections_test.go, the `TestPayAllOfACorrection…` tests of the order book, and `TestErrorAfterPayAllDoesNotOfferItAgain`. `TestBackupSignsNoCodeForACorrectionThatItsOriginalHasPaid` required
`PayAllHeld` to sign the second payment, and now requires the opposite.
