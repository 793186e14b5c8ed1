# "Already paid" stood beside an amount that was not paid

**Found by** a language-model tester (money 8; known-money 10).

**Symptom.** A field worker ran an uncorrected file. The wallet exited 0 and showed 750.00 as already paid, for an account that had got 75.00.

**Cause.** The ledger tested whether the row was paid before it compared the amount, and the order record then stored the row as paid.

**Fix.** From [format 4](../format-4.md) the row gets an outcome of its own, which the client calls `paid_other_amount`. `not_approved` would have read as unpaid.

**Cost.** Apps see one more reason.

**Test.** `TestRowIsAlreadyPaidOnlyAtItsOwnAmount`.
