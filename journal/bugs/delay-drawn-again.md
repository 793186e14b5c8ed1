# The delay after an outage was drawn again for a payment that had left

**Found by** `client.TestOneOfThreeRunningCopiesConfirmsAPayment/7s`, which [failed once in 200 runs](../fault-tests.md#a-test-that-fails-once-in-200-runs). A language model traced it.

**How it showed.** Each of three copies is online for 80 s in every 240 s. In 600 traced runs, 53 payments drew two to four delays. Five took over the test's 20 minutes, and each
of those had drawn three or four. Any phone with short sessions between outages is affected.

**Cause.** A delay ended in the last slot of a session. The entry acknowledged the packet, and the link failed before the reply. A lost link revoked every acknowledgement, so the
payment counted as unsent, and waited again.

**Fix.** A link that fails within two online slots after an order's delay does not revoke its acknowledgements. That transaction has left at a random time, so its resend adds nothing to the ledger.
A payment that was not acknowledged, or had no reply for longer, may still be unsent, and is delayed again. A limit on the number of delays would have sent those at the reconnection.

**Cost.** In that case the resend names the account to one exit at the reconnection. If the acknowledged packet was also lost in the mix, the ledger shows the payment then.
Nobody can aim an outage at those two slots, since the delay is secret.

**Test.** `client.TestDelayIsRepeatedOnlyIfThePaymentMayBeUnsent`. The test that failed is unchanged, and its `7s` case passed 3,000 runs.
