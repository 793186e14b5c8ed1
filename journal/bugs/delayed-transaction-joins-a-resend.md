# A delayed transaction left with the resend of an executed payment

**Found by** a language-model tester, on real processes.

**How it showed.** The app was closed after a payment had left, and before its outcome. A cancellation was then signed offline. It got `leaves_at`, but on 6 of 6 phones it was in the block of the reconnection.

**Cause.** Delayed transactions joined any order that was not delayed, since that one shows the account anyway. But an acknowledged payment has normally executed, so the ledger does not show its resend.

**Fix.** An unacknowledged transaction joins only an order that may itself be unsent. Otherwise the outbox omits it, and sends the others.

**Rejected.** Pausing the acknowledged payment too. It would have waited up to an hour, without a `leaves_at`.

**Cost.** None beyond the documented delay.

**Test.** `client.TestDelayedTransactionDoesNotJoinAnAcknowledgedPayment`.
