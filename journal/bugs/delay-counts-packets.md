# The delay after an outage exceeded its bound under `poisson`

**Found by** a language model, in one run of `carried-churn.toml` ([weakened tests](../weakened-tests.md)).

**How it showed.** One payment of 3,762 was unsigned after 176 s online, although its delay was at most 141 s. That record has no wallet state, so its own cause is not proven.
A randomized test with short sessions, restarts and wrong clocks showed the same: 1 to 4 of 50 phones had not signed two slots and two packets after `Payment.LeavesAt`, in each of three runs.

**Cause.** The delay was drawn in slots and counted in packets. Under `poisson`, 14 packets can take far longer than 14 slots. A packet did not count at all if it followed another one
before that was acknowledged, or if it was a check of the exit.

**Fix.** The connection sums the scheduled gaps between payload packets, and each connected packet adds its gap to the online time. The remainder of a slot is stored.
A delayed payment thus takes the first packet after a random instant, like any other payment. Wall clocks, suspensions and time without a session add nothing. Under `slotted` a gap is one slot.

**Cost.** None on the wire.

**Test.** `client.TestRandomDelayEndsWithinTheOutagesLength`. The scenario was not rerun.
