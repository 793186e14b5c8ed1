# A slowdown of all validators halted the chain for good

**How it showed.** Six simulated validators with 120 phones suddenly need 5 ms for each datagram. Their usual traffic then takes half of an entry's core. They saved one more block and then none in 13 slots.

**Wrong guess.** I had blamed the [admission](../admission.md), whose measured cost needs two slots to follow such a step. A count by type showed that the phones were not the load: an entry with 13 phones was still saturated.
A middle, which has none, got 525 datagrams with messages in the first slot where it usually gets 105, and counted 450 duplicates.

**Cause.** A burst made the round trips longer than the links' timeout, whose estimate ignores stalls on purpose. A timeout repeats only one datagram, but every acknowledgement allowed the next repetition at once. Each repetition
was acknowledged, so their number in flight never fell, and the queue that had started them stayed full. A slow reader also sent one acknowledgement for each datagram, since the 8 ms for merging them held only one.

**Fix.** Three rules in the [mesh](../../docs/protocol/mesh.md#loss-and-congestion):

1. Only an acknowledgement that reaches the last repetition's counter allows another at once.
2. A late acknowledgement suspends the timeouts for its own round-trip time. Gaps in acknowledgements still show losses.
3. A datagram that waited over 200 ms in the socket is acknowledged after half of that time.

Each cell is one or two simulated runs of 14 to 16 slots after the step, with six validators.

| rules | 5 ms, 120 phones | 8 ms, 120 phones | 10 kB a second, no phones |
|---|---|---|---|
| none | Halt | | Halt |
| 1 | Every block | Halt | Halt |
| 2 | Every block | Halt | Halt |
| 1 and 2 | Every block | Halt | Most blocks, up to 9 s late |
| all | Every block, and all replies from the fifth slot | Blocks are on time from the sixth slot | |

The simulated sockets got the real ones' strict priority and queue limit before the last row. With those, rules 1 and 2 alone still halted at 8 ms.

**Cost.** After a late acknowledgement, a lost last datagram of a burst is repeated up to one such round trip later. That does not show at the design point. `ablation/peak.toml` ran alternately on a quiet 32-core machine, and every record passed its check:

| | 8eafa055, before | 91429399, after |
|---|---|---|
| p99 (s) | 16.60, 16.03, 15.68 | 15.87, 15.26, 15.86 |
| median commit (s) | 4.36, 4.30, 4.31 | 4.39, 3.78, 4.18 |
| retransmissions | 13,418, 12,517, 13,459 | 14,264, 12,389, 12,281 |

**The limit.** At 15 ms a datagram the six validators halt without any phone, so no admission can help. Blocks resume within two slots of the shortage's end. A known issue with 10 kB a second was such a case, and is now a test of that recovery.
An idle validator sends and receives 620 datagrams a slot among 6, 1,170 among 24 and 1,470 among 48, which extrapolates to about 4,000 among 240. They come in bursts, so the limit is well below a full core:

| validators; time for a datagram | share of the core | result without phones |
|---|---|---|
| 24; 2 ms | 23% | Every block on time |
| 48; 2 ms | 29% | Every block, and up to six validators excluded |
| 24; 4 ms | 47% | Halt |

With phones, six validators also halt at 10 ms, which they bear without phones. I did not trace that case.

**Tests.** `TestBacklogAtAPeerCausesFewRetransmissionsAndAcknowledgements`: 100 messages to a slow reader caused 24 repetitions and 124 acknowledgements, and now cause 3 and 23. `TestSuddenSlowdownOfAllValidatorsCostsNoBlock` runs whole validators.
