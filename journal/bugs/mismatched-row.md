# A row that its payout had paid at another amount lost its warning

**Found by** a language-model tester, on real processes.

**How it showed.** A restored wallet that repeated the list showed the row as "Rejected", without "pay no cash". `pay-list --corrects` took such a row for paid, and exited 0.

**Cause.** An order record has one bit per row, so every rejection repeats as outcome 42. The correction counted every row of its own list that was not unpaid as settled.

**Fix.** For the repeat of a rejected payout row, the ledger asks the payout whether it is closed or has paid the recipient. The correction names the row, and exits 1.

**Cost.** None. **Tests.** `TestRepeatedPayoutRowKeepsAReasonNotToPayCash`, `TestCorrectionNamesARowThatItsPayoutPaidAtAnotherAmount`.
