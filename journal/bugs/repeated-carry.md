# A repeated `pay --carry` printed a cancelled code, or none

**Found by** a language-model tester, by reading; the test reproduced it.

**How it showed.** After `cancel`, the command printed the payment code again, which a carrier could still execute. For an ID that was queued for direct sending, it printed no code and exited with 0.

**Cause.** The command printed `Payment.Code` of any open payment, and the library kept that after `Cancel`.

**Fix.** `Payment.Code` is empty once a cancellation is requested. The command fails for an open payment without a code, and says why.

**Cost.** None.

**Test.** `TestWalletPrintsNoPaymentCodeAfterCancel` and `TestWalletRefusesACodeForAQueuedPayment` in cmd/mixledger.
