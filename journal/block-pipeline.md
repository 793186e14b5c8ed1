# One hand-off, pipelined by account range

## Problem

Three hand-offs let the block stream while the mix drained, but showed every validator when each transaction had reached its exit. With one hand-off the commit came about 2.6 s after it.
The goal was 1.6 s, and execution at the exits as early as possible, because replies start there.

## Roofline

30,000 payments are 1.08 MB. A 1,216 B shard takes 1,480 B on the wire, a ninth of the shards are spare, and the pacer uses 95% of 20 Mbit/s: 0.62 s. Relays upload as much at the same time.
Add three one-way trips (hand-off, shard, relayed shard: 0.18 s), the first fragments and their check (0.03 s) and execution (0.03 s). Exits can have executed at **0.86 s**, and four
more trips give a commit at 1.10 s. For 150,000 payments the floor is 3.5 s.

## Method

`go test ./internal/consensus/replica -run '^$' -bench PeakBlock -benchtime 1x` runs 240 real replicas on a simulated clock. It models both directions of each link, two priorities and loss, and
charges every call its measured duration. Disks, BLS, the transport's CPU, mix traffic and queue overflow are not modelled. The machine was busy with other work, so computation was
charged up to twice its idle cost. The default ran three times and every other row once; differences under 50 ms are noise. Times are from the hand-off.
These rows predate the changes under [separate machines](#separate-machines): the silence timeout now ends 1.15 s later, and hand-offs are paced more slowly.

## Each change alone

| variant | median exit has executed | last exit | commit |
|---|---|---|---|
| **all changes** | **0.93 to 0.95 s** | 0.94 to 1.04 s | **1.25 to 1.28 s** |
| without [aggregation](half-aggregation.md) | 1.63 s | 1.67 s | 1.88 s |
| the proposer waits for whole, unpaced hand-offs | 1.15 s | 1.23 s | 1.48 s |
| no parity on the first four fragments | 1.04 s | 1.16 s | 1.37 s |
| the proposal overtakes the shards | 1.05 s | 1.09 s | 1.31 s |
| relays do not serve exits first | 1.01 s | 1.17 s | 1.28 s |
| spare shards for a third of the relays | 1.11 s | 1.12 s | 1.44 s |

**Account ranges.** Eighty hand-offs are 2.2 MB, or 0.19 s of the proposer's downlink, and five times that load would overflow its queue. Streaming the first exits' transactions would show their exits.
But hand-offs that are sorted by account can be merged as they arrive: once every exit has passed an account, everything below it is final. Cutting chunks at that watermark
would mark the slowest exit's last transaction, so chunks are cut by size. The hand-offs are paced a little faster than the block leaves.

**The proposal** is 0.06 s of the uplink, since it goes to 239 validators. Behind the shards it is free, because they still have a hop to go.

**Shards of one datagram.** Three datagrams would carry 10% more payload per byte. But a relay needs 0.45 s to send one such shard to all, and never catches up with the proposer, so this
would pay only for blocks of more than 3 s. A stripe now has at most 256 shards however many validators there are, which removed the second erasure code and its 80 MB of tables.

**Hand-off padding** stays at 4 KiB. Only the last fragment has much of it, and that fragment is no longer on the critical path.

## Other loads and faults

| case | median exit | last exit | commit |
|---|---|---|---|
| 3,000 payments | 0.33 s | 0.35 s | 0.65 s |
| AVX-512 off | 1.10 s | 1.12 s | 1.43 s |
| 150,000 payments | 3.58 s | 3.97 s | 3.89 s |
| 300,000 payments, data-centre links, 60 validators with four cores | 1.22 s | 1.34 s | 1.34 s |
| 15% of validators on 5 Mbit/s | 1.09 s | 1.36 s | 1.37 s |
| the same, with equal relay shares | 2.36 s | 2.49 s | 2.84 s |
| the same 15%, and a slow proposer, which declines | 1.03 s | 1.08 s | 1.37 s |
| a slow proposer that proposes, with equal relay shares | 3.18 s | 3.29 s | 3.51 s |
| 20 middles die after the round has started | 0.96 s | 1.40 s | 1.30 s |
| 20 exits die after the round has started | 1.11 s | 1.26 s | 1.47 s |
| proposer dead before the round, not yet suspected | 1.27 s | 1.34 s | 1.59 s |
| proposer dies in mid-stream | 4.57 s | 4.61 s | 4.89 s |
| all three collectors die | 0.91 s | 0.97 s | 3.15 s |
| 94 relays withhold | 3.69 s | 4.12 s | 4.01 s |
| the same, and the proposer deals the missing shards again | 2.98 s | 3.00 s | 3.31 s |

A quarter share for a 5 Mbit/s relay would relieve the others by 4%, but one shard takes it 0.6 s. It relays nothing.

**A wrong guess:** an eighth more shards than required, at least 12. That suits a full stripe, which uses every relay. A half-full one draws a sample of them, and with 20 dead relays the median
exit needed a repair (1.37 s). Ten spare shards plus a twelfth fixed that, and cost a full stripe one shard.

## Backlog

After a halt, blocks shrank to a few percent. Exits offered their oldest transactions, the proposer counted them against the budget, and execution then dropped those behind a sequence gap. A late height also had half the budget.
Now the budget counts only bytes that execute, a late height has all of it, and gaps no longer block ([sequence window](../docs/protocol/ledger.md)). Two more causes were found on paper:

- Phones resend to different exits. Exits that all offer their oldest transactions would offer the same ones, so each picks accounts at random. With twice its share each, a backlog of one block is 86% covered.
- A chunk's share of a full block is fixed before later chunks are known. Their size is estimated with the duplicate rate seen so far, or early chunks would get too little.

Real processes, 9 validators and 3,000 phones, one run each; every record passed its check and the backlog invariant. Phones merge their queues into lists, so few blocks were full; a replica test covers full ones.

| scenario | backlog | gone after healing |
|---|---|---|
| `halt-backlog.toml` (before: 75% open after 740 s) | 19,786 | 33 s |
| halts of 1, 5 and 15 minutes, 64 KiB blocks | 5,875; 25,070; 72,988 | 43, 83 and 93 s |
| bursts of ten times the capacity | | all confirmed within 90 s |

## Separate machines

240 one-core virtual machines, 50 s of load, one run per row. Times are from the slot boundary; exits hand off at 1.15 s, and at about 1.6 s under five times the load.
All but the first row of each load ran with timing logs added.

| build | 3,000 a second: slowest exit answers | p99 | 15,000 a second: slowest exit answers | p99 | memory |
|---|---|---|---|---|---|
| as modelled above | 2.42 to 2.69 s | 14.32 s | collapse: rounds 1 and 2 | 72 s | 1,039 MB |
| heap reserve; the stream is the proposal; longer timeouts | 2.30 to 2.66 s | 14.29 s | 6.1 to 7.2 s | 24.5 s | 536 MB |
| a collection after most blocks; slower hand-offs; nice 5 | 2.40 to 2.54 s | 14.21 s | 6.1 to 7.5 s | 25.2 s | 500 MB |
| collections only of a heap that is three quarters full; nice 0 | | | 5.8 to 6.8 s | 25.3 s | 532 MB |
| even pacing at 2.5 times the uplink; nice 0 | 2.42 to 2.57 s | 14.23 s | | | |
| the same, with parity on 12 fragments | | | 6.0 to 6.9 s | 26.7 s | 521 MB |

What stayed is the even pacing with parity on four fragments, at nice 5. That combination was not run on these machines. The three changes of the second row were not measured apart.

- **Page faults.** A first touch cost about 22 µs a page, and a full block touches some hundred megabytes: executing 150,000 payments took 0.85 s, not 0.2 s. A validator now maps that memory at its start and
  collects garbage only when it is used up. *A wrong guess* was to collect after every block: the runtime then returned the reserve to the kernel, and the first full block spent 0.4 s in faults again.
- **The proposal message** was lost on its way to some exit in most slots, which delayed that exit by 0.25 s. The stream now carries the slot, so it gives the header by itself.
- **Timeouts.** A late height overlaps the next slot's mix traffic, and two rounds failed in about 12 s each, which matches the limit for a slow proposer. That limit now grows with the data received, and the
  timeout for a silent proposer starts at the hand-off. No round has failed since, but no height was that late again.
- **The bottleneck now is the proposer's core.** While hand-offs arrive, the validator got a quarter to a third of it; the rest probably goes to the machines' network tunnel. A 20 ms check then took 50 to 250 ms, and the uplink idled for
  0.1 s at the design point and 0.3 to 1 s at five times. More parity made that worse. The floor for 150,000 payments is 5.1 s; the median exit executed at 5.6 to 6.6 s.

## Spare shards after the block: not kept

Packet loss needs about `5 + k/40` spare shards, and the others only cover failed relays. At 88fb95e the proposer and the relays sent those others at the lowest priority. On paper that takes 8 to 13% off the upload.
Times are the slowest exit's execution from the hand-off, in the [model](#method), with one figure per run.

| case | spare shards with their stripe | deferred |
|---|---|---|
| 30,000 payments | 0.87, 0.90, 0.88 s | 0.89, 0.86, 0.88, 0.88 s |
| 20 middles die | 0.96, 0.96 s | 1.20, 1.00, 1.06 s |
| 150,000 payments | 3.21 s | 3.19 s |
| 30,000 payments, hand-offs at 3 times the uplink with parity on every fragment | 0.84 s | 0.83 s |

Other jobs ran beside these. In one period the machine ran out of memory: a further deferred run of 150,000 payments failed then, and the runs with uneven links were discarded.
Most of the deferred runs also flushed stripes at a queue of 20 ms and not 50 ms, which saved two or three stripes and no measurable time.

*The wrong guess* was that the uplink is full. A trace showed it waiting for the hand-offs: after each of the first rounds of fragments, and for 70 ms at the first lost fragment without parity. Bytes that are saved then only lengthen the waits.
Hand-offs at 4 times the uplink gave 0.80 s. They were not adopted, because on one-core machines faster hand-offs and more parity had both made the proposer slower, and the model has no transport CPU.

Not built: exits could add late transactions to the fragments that they have not sent yet. On paper the hand-off could then start 0.08 s earlier with no more late packets overall, but the lowest accounts would miss their block twice as often as now.

## What is left

Merkle paths and most signatures have since been [removed](compact-shards.md). One faulty exit could delay every block by 1.85 s, by claiming that its mix is slow; that is now [bounded](slow-exits.md).
