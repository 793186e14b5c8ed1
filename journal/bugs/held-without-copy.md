# A wallet without a copy held a payment

**Found by** language-model testers (wallet 9).

**How it showed.** A queued payment was held once 65 uncarried codes followed it.

**Cause.** Its next sequence number exceeded its limit, which only an executed transaction raises.

**Fix.** The wallet cancels its next sequence number. That moves the ledger's window, and the payment follows.

**Cost.** Two slots, and the oldest codes become void, as after any new payment.

**Tests.** `TestQueuedPaymentIsSentAfterMoreUncarriedCodesThanTheWindow`.
