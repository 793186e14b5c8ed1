# A phone against a wrong clock, a narrow path and a halt

## The rate belongs to the phone

The next packet was due one lead before the next boundary on the entry's clock. A time before genesis put that a day ahead, and a silent phone gets no
acknowledgement that would correct it. Clamping that one case would have left the others. Packets in 50 slots, by `TestEntrysClockChangesNoPhonesRate`:

| the entry's clock | f4269c2 | now |
|---|---|---|
| before genesis | 1 | 48 to 52 |
| stopped, random, or before 1970 | 29 to 99 | 48 to 52 |

Now the phone keeps a grid on its monotonic clock, and sends before the boundary that is nearest to each point. There is always one within half a slot. The grid
follows the send times by 2% of a slot at most, which covers drift.

Two suspicions did not reproduce at f4269c2, and have tests now: a drift of 0.1%, with an hour offline, leaves no stale offset, and added delays of up to 9 s stop no sending.

## Paths that drop large datagrams

Silence was judged by any datagram, and pings are small. Now two unacknowledged payload packets, or missing slot frames while another validator is ahead, count against the
session. The phone first tries the same entry over TCP, since a new entry would split its group and cure nothing. A handshake (685 B) can pass where a slot frame does not, so
the return to UDP needs an echo of the largest size. With a limit of 512 B imposed on 400 phones on real sockets, all were on WebSocket within 48 s, and the p99 was 29 s.

## Data in a halt

A halt looks like an entry that is behind. Each check cost a handshake and three lookups, and dead or isolated entries were tried again and again.
Data relative to a healthy slot, in `TestHaltAddsAtMostATenthToAPhonesData`:

| code; from the second row on, a halt of 3 slots | ratio |
|---|---|
| f4269c2, over nine cases of 3 to 100 slots | 1.24 to 7.6 |
| every entry isolated: status requests, but a handshake if time is short; no repeated beacon | 1.89 |
| always a status request first | 1.17 |
| an entry that has answered is not asked again at once | 1.10 |
| no ping to an entry that has said that it is isolated, and fixed seeds | 1.02 |

The repeated beacon is about a tenth of a slot's data, so long halts now cost less than normal operation (0.89 to 0.95). That pays for a suspicion certificate in each slot.
Three slots in which a third of the validators stop still cost 1.11, because a quarter of the phones also move to a backup.

A status response is not authenticated. A liar causes one handshake and one lookup per request, on the backoff, and cannot move a phone.
