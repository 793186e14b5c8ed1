# A datagram protocol for validator links, in place of QUIC

## Problem

Each validator talks to 239 others. Most links carry a few messages per slot, shards need no retransmission, and one
scheduler must order all departures. A connection per peer brings its own timers, acknowledgements and congestion control.

## Comparison

`internal/mesh/meshload` (see transport-wakeups.md for the load and machine), one slot, one run each, both over the same
emulator. The QUIC side was quic-go 0.66 with one connection per pair, one unidirectional stream per message, X25519 and
Ed25519 certificates, and no keep-alives.

| | quic-go | mesh |
|---|---|---|
| cores, mean over the slot | 17.9 | 4.1 |
| connecting 28,680 pairs, core-seconds | 158 | 31 |
| largest RSS | 72 MB | 13 MB |
| onion, p50 / p99 | 982 / 4,926 ms | 75 / 121 ms |
| shard, p99 | 6,395 ms | 916 ms |
| hand-off, p99 | 6,398 ms | 310 ms |
| shards delivered | 99.99% | 98.5% (unreliable by choice) |

This is not the best that QUIC can do. It had no scheduler across connections, shards were reliable, onion delays used
runtime timers, and the emulator hid the socket, so quic-go could not batch. Its latencies probably show a machine saturated
during the bursts. Tuning was not tried, since it alone exceeded the validators' whole budget of 16 cores. TCP was not
measured, because a user-space emulator cannot drop its packets.

## Decisions

- **Acknowledge counters, not fragments.** The replay window then is the acknowledgement, and every round-trip sample is
  unambiguous. Counters continue across sessions, so rekeying needs no special case.
- **No timestamp in the handshake.** With a timestamp against replays, a node whose clock went back would be locked out. A new
  session is used only after the initiator has sent on it.
- **KK, not a pre-shared key from the static secret.** That would need one exchange in place of four, but a stolen key would let
  the thief impersonate every peer to its owner. The static secret keys only an outer MAC.
- **Handshake cost** was guessed at 10 core-seconds and measured at 49 to 51. Caching the static exchange and letting only the
  lower key continue when both ends initiate brought it to 34 to 35. The two were not measured separately.

## What went wrong in loss recovery

| first version | how it showed | change | result |
|---|---|---|---|
| Each acknowledgement restarted a transfer's full timeout | A lost last fragment of a hand-off arrived after 368 ms in a simulated test; with 80 exits, one round in three loses one | Probe 40 ms after the last progress | Under the test's 310 ms |
| Plain RFC 6298 smoothing | The slowest onion took about 1,075 ms in most runs, the timeout's cap. The first sample came from the start-up burst, and a link gets only a few samples per slot | A sample below two-thirds of the estimate replaces it | Slowest onion 472 and 507 ms |
| Every overdue onion was retransmitted at each timeout | In the full system on one machine, 662,000 of 705,000 retransmissions were duplicates: receivers stall around each block | One probe per peer, at doubling intervals | Under CPU load 57,690 fell to 16,727 per slot. Without load, onion p99.9 is 293 ms (305 before) |

Without CPU load there are 1,671 retransmissions per slot, so most under load are still needless. A longer timeout would remove
them but slow every real loss, and they are about 1% of all datagrams.

## Fewer datagrams at five times the load

With 520 B onions an entry sends 47 to each middle per slot, and each had its own datagram and nearly its own acknowledgement. One
entry and 80 middles on `home` links, on a simulated clock, mean of eight slots; one run each:

| 3,750 onions a slot | data datagrams | data kB | acknowledgements | their kB | latency p50 / p99.9, ms |
|---|---|---|---|---|---|
| before | 3,770 | 2,217 | 2,480 | 186 | 455 / 793 |
| coalescing alone | 1,911 | 2,092 | 1,702 | 122 | 427 / 766 |
| deferred acknowledgements alone | 3,769 | 2,190 | 641 | 46 | 451 / 771 |
| **both** | **1,908** | **2,091** | **572** | **41** | 428 / 778 |

The last three rows also have 7 B less header. At 750 onions, datagrams fall from 1,297 to 829, and the slowest onion of 6,000 rises
from 247 to 335 ms: a lost onion whose successor comes late waits up to 100 ms longer. A fixed longer delay would charge that to every
loss. The sender knows its delay queue, so it asks for the deferral only while more onions wait for that peer, and the last one, on
which the drain depends, is never deferred.

I expected CPU to matter. It does not: parsing several frames made `BenchmarkMessage` slower (2.7 to 3.2 µs, on a busy machine), and
in a run with 3,000 phones on each entry the profile showed no transport function above the socket calls, with all six validators at
0.2 cores. The uplink is the limit. That run did find a fault. A stream refused its 1,025th
unacknowledged message, so with only two middles 23% of the onions were dropped. Messages beyond the receiver's ID window now wait.

Acknowledgements of onions now leave before onions. By reasoning, not by measurement: at this load a middle has a backlog of its own
for most of a second, during which it would acknowledge nothing.

## Replayed initiations

"No timestamp" was right and its argument was incomplete. A replay could not displace a session in use, but it could use up the
one answer per 100 ms and replace the unconfirmed session, and so keep a restarted validator out for good. Several unconfirmed
sessions would only raise the number of recorded initiations that an attacker needs. A challenge that each accepted initiation uses
up makes replays stateless, for one more round trip per handshake. The limit on challenges is per distinct initiation, since any
limit per peer can be used up again.

The phone link had the same fault: four replays evicted a phone's pending handshake. A challenge would cost 2G a second in a failover,
so there nothing is evicted, and the handshake rate limit bounds the table (about 60,000 entries).
