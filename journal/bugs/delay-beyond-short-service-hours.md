# With short service hours, a payment of the closure missed the next opening

**Found by** a language-model tester with real processes.

**How it showed.** With the shortest allowed open time, 2 and 5 of 6 payments that were made during the closure waited another day. The wallet named a departure after the closing.

**Cause.** The delay was drawn from up to an hour of online time, while the network may be open for 25 minutes. The estimate of the departure counted closed time as online time.

**Fix.** The delay is at most the daily open time, less 15 slots for the connection and the outcome. The estimate skips closures.

**Considered.** A bound by the time until the next closing would send a payment just after its phone reconnects, whenever that is late in the day. So an outage that ends shortly before the closing can still move a payment to the next day, and the wallet now says so.

**Cost.** In a network that is open for under 63 minutes a day, payments are spread over less time.

**Tests.** `TestPaymentsOfAClosureLeaveBeforeTheNextOne` and `TestDepartureOfADelayedPaymentIsNotInAClosure`.
The tester's script passes in a copy with a longer closure, since its set-up overran the original one on a busy machine.
