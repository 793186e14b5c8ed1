# Admitting the phones that an entry can serve

## Problem

With twice the phones that its core serves, an entry confirmed almost nothing, was excluded, and stalled blocks for 38 s. Nothing limited its phones but a quota that dropped random packets.
Phones spread their sending only above 1,500 an entry. The target is 90% of the capacity, no block interval over 12 s, and normal latency three slots after the overload.

## Who waits

| option | result |
|---|---|
| Refuse new sessions | Not built. It splits phones by their time of arrival, and a refused phone polls, which costs more datagrams than a session. |
| Turns of minutes, with a handshake for each | Not built. A handshake costs one to four slots of a phone, and the end of an overload is noticed a turn late. |
| The entry names each phone's next slot | Not built. It could give one phone a pattern of its own, and a late frame would leave the phone without a slot. |
| A window that advances by its own width | Not built. Its gaps are the shortest, but each change of the width moves every phone's slots. |
| **One share for all, and a window that advances by the golden ratio** | Gaps of at most 3 slots at a half and 8 at a fifth. Windows are nested, and it costs no datagram. |

Groups are nodes of the cohort tree, so turns and cohorts intersect to nothing smaller. Whole cohorts alone would not do: the design point has one. Serving a part of the phones in a slot
must shrink the set that a payer hides in. The rule only bounds by how much, and the privacy audit does not model it.

## The loops

The share alone handled a full uplink. A slow CPU needed four more steps. Each row adds to those above, with 1 ms of CPU time for a datagram and all phones starting at once, on a busy machine. One run a row.

| step | twice the capacity | five times |
|---|---|---|
| The share, deferrals, and a search of one round a slot after either | No block after the first, and no reply | |
| A receive queue for the validators, and egress ticks of at most 20 ms | Every block on time. Goodput returned after 70 s. | |
| Half the share while saturated | | Every block on time. No reply in 90 s. |
| Rounds that slow down to 40 s | | 78 replies in 110 s |
| A second of work in the phones' queue; handshakes before status requests; frames after late packets | | Half of the capacity after 70 s, and all after 110 s |

A count by size showed what the first collapse consisted of: up to 10 status requests and 6 pings for each phone and slot, where a served phone sends 2 datagrams. A phone takes silence for a failure, so
an overloaded entry has to say something, and the deferral is the cheapest thing to say.

In the fourth row the offered datagrams already fitted. But the buffer held 15 s of them, so every packet was late, and a phone got no frame for a late packet and so never learnt the share.

**The emulator follows the product.** It now has the same two queues. `datagram_cpu_ms` is charged when a datagram is read, so one that overflows is free, as on a slow CPU. Behind a tunnel on the validator's core it would not be,
and only the phones' backoff would help. That was not measured. Scenarios with emulated links do not use the kernel's two queues, which have unit tests and the tests with real processes.

## Wrong guesses

- I expected the process's CPU time to be the measure. It includes blocks and catch-up, which fewer phones do not reduce, so the share could fall to nothing. The time of the socket's calls has no such term.
- The demand first came from one slot's packets, each weighted by its phone's share. After an overload the phones that had waited longest were counted again in every slot, up to 1.6 times the truth. Telling them of the new share at once ended that.
- The longer idle timeout first applied to all sessions. Crashed phones then got frames and retransmissions for 14 slots.
- A phone first left an overloaded entry only if the share was still partial when the backup answered. An entry could withdraw it for that round trip.
- `TestKnownIssueOverloadMakesValidatorsSuspectsOrCostsBlocks` said that 60 phones overload an entry. Without any phone its network halts just the same, since the validators' own datagrams exceed its 10 kB a second.
  That was [a loop of retransmissions, and a limit](bugs/retransmission-loop.md). `TestPhonesThatSaturateTheEntriesCauseNoSuspectAndCostNoBlock` has a cost that they bear.

## Measured

One run a row, side by side on one 32-core machine. The phones start together, and most are switched off at 80 s. *Served* is the admitted phones' share of the capacity, whose replies the phones counted.

| limit | phones an entry; capacity | served | p50; p99 (s) | longest block interval (s) | p99 normal after |
|---|---|---|---|---|---|
| 5 Mbit/s, twice | 7,240; 3,720 | 97% | 18; 36 | 10.5 | 2 slots |
| 5 Mbit/s, five times, 3 validators | 18,000; 3,810 | 96% | 28; 55 to 71 | 10.5 | 3 slots |
| 5 Mbit/s, just above | 3,805; 3,551 | 94% | 14; 27 to 30 | **12.5** | all admitted after 3 slots |
| 1 ms a datagram, twice | 1,605; 814 | 86 to 99% | 16; 35 | 10.2 | all admitted after 2 slots |
| 1 ms a datagram, six times | 4,030; 600 to 720 | 97% | 30; 70 to 107 | 11.1 | **over 4 slots** |

The first two rows precede the second receive queue. The host withheld CPU time during the next two, and the last ran on a busy machine, with 550 phones left for a capacity of 650. In the first two and the last the phones stayed off, so
their payments failed the check with `no_outcome`. The fourth failed it too, after a drain of 100 s. No run had another violation. Phones used 0.14 to 0.40 MB an hour, where 0.39 is usual.

Twelve validators whose four entries restart in turn with 0.5 ms a datagram, at 1,000 phones each, had no block interval over 10.2 s. One entry was excluded for one slot, at its restart, and the p99 was normal 40 s after the last one.
With the share and the deferrals alone, all entries were excluded for a minute. `entry-load.toml` kept every phone, at a capacity of 15,243. Its p99 was 24 s, but its phones lagged by 2.6 s on the contended host, so that says nothing.

## What stands in the way

- A cold start far above the capacity takes one to two minutes, since every phone needs a handshake before it can take turns.
- `overload-uplink.toml` with a drain of 330 s left 7 of 9,295 payments open. All were made in the first 43 s, six were never signed, and the seventh left after 451 s. That was [the wallet's delay after an outage](bugs/overload-delays-an-hour.md).
- Phones that move because their entry has failed all go to one backup if there is one cohort. Near the capacity that backup is overloaded until they return.
- With too few cohorts for the uplink, the hand-off follows the last packets only over several slots. At 5 Mbit/s and eight cohorts, 1.6% of the packets missed it.
- Middles and exits report only their uplinks. A run in which they are the limit was not made; a unit test covers the reports.

## A slower cold start

Three alternating runs of `entry-load.toml` on a quiet machine gave a p99 of 15.61, 15.54 and 15.56 s at f4987e04, and 15.52, 16.14 and 15.53 s at 6bfd8f01; the host withheld CPU time in the second. But in the later commit 3, 7 and 2 of the 50,000 phones
were not ready 45 s after the start, and in the earlier one none. A short form of the scenario took 49 to 59 s in place of 39 to 40 s, and all of its phones became ready.

A trace of each phone's search showed two causes. The burst of handshakes lasts about 5 s, and the entries defer a fifth of the phones. For a minute those then started a round only every 7.5 to 17 s, so each datagram that
a radio lost cost a slot or two. And a retry within 2 s of the first deferral met the same burst, and was deferred again. The entry's estimate of its capacity explained only single phones, and only on a busy machine.

The table has three runs a row, of 50,000 phones on 12 validators, beside a cold start at five times the capacity. The first two rows ran alternately on one quiet machine, and the last two on another.

| search | the load starts after (s) | phones not ready at the third block | overload: replies by the ninth block |
|---|---|---|---|
| before, at 0d0e89ce | 50, 50, 50 | 92, 46, 26 | 5,761, 5,753, 5,685 |
| An unanswered round is repeated after at most the time since the first deferral. | 30, 50, 50 | 1, 21, 5 | 5,656, 5,899, 5,590 |
| the same | 50, 50, 20 | 15, 47, 0 | 5,443, 4,799, 5,129 |
| **Also, the first retry waits half a slot.** | 20, 20, 20 | 0, 0, 0 | 5,137, 5,058, 5,546 |

The host withheld CPU time in the third row, and the runs that ended after 20 s had the most phones connected at the first block. So a part of the last step may be a milder burst. A phone whose own entry defers it once now retries about 2 s later.

| what failed | why |
|---|---|
| The shorter rounds also after a deferred one | A phone used up its three deferrals within 20 s, and left its entry. |
| A backoff from 3 s that restarts at each deferral, in 08da4569 | A saturated entry loses most requests. On a busy machine it answered 3,253 and 3,453 packets in 11 blocks, against 6,525 and 7,671 with the second row and 4,961 and 7,212 with the last. |
