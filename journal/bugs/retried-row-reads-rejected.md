# The commands called a row rejected after its retry had paid it

**Found by** a language-model tester, on real processes.

**How it showed.** `status week` and a repeated `pay-list --id week` printed "Rejected" and did not mention the retry. Once the payment was pruned, the repeat said "moved no money; use a new ID", which pays twice.
`cancel --carry` of a confirmed payment said that the wallet cannot show which rows it paid.

**Cause.** Only the page looked at the later payments of a list, and a pruned key kept only its own outcome.

**Fix.** The commands name the payments that took over unpaid rows. A pruned key counts as unpaid only if no later payment of its list may have paid. `cancel --carry` prints a final payment's outcome.

**Test.** `TestRetriedPaymentIsNotReportedAsUnpaid`.
