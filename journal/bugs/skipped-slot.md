# Stalled phones skipped a slot

**Found by** a language model's run of `promise-check.toml` (full-size 1): 41% of the phones sent nothing in the slot after a halt.

**How it showed, small.** The same faults with 30 validators and 600 phones broke no rule, so the halt is not the cause. The full-size run's phone workers were seconds behind.
Stopping the worker of 200 phones five times for 4 s broke `send_rate`: 174 of 1,800 slots had no onion. That the full-size run had this cause is inferred; it was not repeated.

**Cause.** A phone that woke over a quarter of a slot late skipped its packet. One that woke less late three times in a row blamed its entry for not forwarding the packets, and left it.

**Fix.** The packet is sent up to half a slot late, which cannot delay the next one. A packet that left after its boundary does not count against the entry. With the same stops, 0 of 1,800 slots had no onion.

**Cost.** None. The late packet keeps the rate, but still misses its block, and a phone that does not run for over half a slot skips it.

**Wrong guess.** That phones failed to verify compact beacons after the halt, and queued at their shared verifier. An instrumented run had no such failure.

**Not reproduced.** `slow_recovery` and `missed_deadline` (full-size 2 and 3). With every fault of the scenario at the small size, blocks resumed 2.9 s after each healing and no deadline was missed.
Payments that lack an outcome under churn are delayed on purpose: all get one once the phone stays online (`client.TestEveryPaymentOfShortSessionsGetsItsOutcomeOnceThePhoneStaysOnline`).

**Test.** `connection.TestStalledPhoneKeepsItsRateAndItsEntry` fails in both cases without the fix.
