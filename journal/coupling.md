# Does consensus disturb the mix?

## Problem

Votes, shards and onions share one uplink and one core. If a proposer's onions left late, an observer could tell the proposer from its mix timing, and a full block could push packets past the hand-off.

## Method

Each validator records, for every onion, the time from its scheduled departure until the pacer's model of the link has sent it. `mixledger bench` takes one p99 per validator and block, and groups them by layer and by work: a light block, checking a full one, proposing a full one. It also ranks the proposer among its layer.

## Result

240 machines, median of those p99 values in milliseconds, for entry / middle / exit:

| run | light block | checking | proposing | rank | full blocks |
|---|---|---|---|---|---|
| `slotted`, ten minutes | 45 / 10 / 45 | 45 / 10 / 45 | 40 / 12 / 45 | 0.52 | 60 |
| `poisson` | 10 / 10 / 45 | 12 / 12 / 50 | 12 / 12 / 40 | 0.51 | 7 |
| twice the peak | 45 / 10 / 45 | 45 / 12 / 50 | 35 / 20 / 50 | 0.66 | 6 |
| no scheduler | 5 / 8 / 6 | 5 / 10 / 6 | 5 / 10 / 8 | 0.53 | 6 |

In these runs, work changes lateness by at most 5 ms at the design point. One of the shorter runs had exits at 60 ms while checking, against 45 ms; the other runs did not repeat it.

## A miss on one-core machines

The runs above pinned each validator to one core of a four-core machine, so the kernel and the machines' tunnels had other cores. Three runs of `payout-deadline.toml` on machines with a single core differ:

| | light block | checking | proposing | rank | full blocks |
|---|---|---|---|---|---|
| entry / middle / exit | 40 / 20 to 25 / 40 to 45 | 45 / 12 / 45 to 50 | 50 to 60 / 15 to 20 / 45 to 50 | 0.64 ± 0.04 | 42 |

A proposing entry is 10 to 20 ms later than an idle one, which misses the 10 ms target, and the rank is three standard errors above chance. The likely cause is that the proposer receives 80 hand-offs at once while it checks and encodes, and on one core the kernel's network work and those threads delay the thread that sends. That is an inference from the two set-ups; it was not profiled.

Running block work on a thread of lower priority cut onion lateness in the transport's own load test (`egress-scheduler.md`). It was not adopted: where validators share a machine with phones it would also yield to them, and it was not measured in the whole system. It is the next thing to try. The leak is small, since the proposer's upload already shows on its link.

## Two surprises

**Idle entries and exits are 45 ms late.** This looked like a scheduler bug. It is arithmetic: 750 packets start exponential delays of 200 ms at one instant, so they first leave at 3,750 a second, which is 33 Mbit/s on a 20 Mbit/s link. The queue peaks after about 110 ms. `poisson` confirms it: there the entry has no burst and is 10 ms late, while the exit, which still answers at the commit, stays at 45 ms. The queue keeps the order of the drawn delays, and it is the same in every slot.

**Lateness looks better without the scheduler.** It is not. Without pacing, packets leave the process on time and wait in the link's queue, where this record cannot see them. The damage shows elsewhere: the link queues dropped 1.9 million packets, validators made 16,500 shard requests (none with the scheduler), and the commit moved from 3.42 to 5.49 s. So this record cannot compare the two settings; `egress-scheduler.md` does, with end-to-end onion latency.

## Inclusion

In ten minutes at the peak, 3,159 of 3,904,651 payload packets ended their delays after the last hand-off, and no hand-off was late. So 99.92% were in time for their block. The Erlang tail alone predicts 0.07%. At the start of a slot no mix held more than 11 packets.

## Thread priority on one core

A stand-alone program pinned to one core had one goroutine compute in 25 ms slices while another slept for 1 to 6 ms, 1,200 times. Two alternating runs, on a busy machine:

| p99 lateness of the sleeper | |
|---|---|
| no computation | 2.7, 2.9 ms |
| computation at equal priority | 6.5, 6.9 ms |
| computation on a locked thread at nice 10 | 1.1, 1.1 ms |

So short slices alone do not help: the kernel, not Go, picks the thread. (The last row beats the first probably because an idle virtual CPU is slow to wake.) A validator with one CPU now runs its replica
at nice 5, which gave 1.5 and 1.9 ms and starves it less when other processes use the core. With one hand-off, the proposer also starts its work only after the forward packets have left.

**The proposer's rank did not return to chance.** On 240 one-core machines at the design point it was 0.74 at nice 10, 0.63 at nice 5 and 0.67 at nice 0, each over five blocks, where the standard error is 0.13. Receiving the
hand-offs takes most of the proposer's core outside the validator's own threads ([block-pipeline.md](block-pipeline.md#separate-machines)), which no priority inside it can change.
