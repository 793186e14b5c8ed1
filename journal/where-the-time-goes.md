# Where the time goes

The summary used to hold only the median validator's stage times. Those cannot tell a full uplink from a busy core or a wait, so
`bench --activity` now samples each validator's CPU time, sent bytes and syncs every 50 ms ([method](../docs/benchmark.md#breakdown-of-a-slot)).

## Questions for separate machines

On one machine, 240 validators wait for each other's cores, so it cannot show which resource a one-core validator lacks.

1. At the design point, is each step of a slot bound by the core, the uplink, the disk or a wait, and who is last?
2. What limits a validator that has the whole load of a million phones: 12,500 packets a slot in its layer and blocks of 100,000 payments, on one core?
   A relay uploads one block whatever the number of validators, so 60 validators with 250,000 phones answer that at an eighth of the cost.
3. Does the same hold with 240 validators, where each batch waits for the slowest of 80 mixes?
4. Does a quarter of the million stay below 18.5 s when half of its machines lack AVX-512, once the second wave gets most of the block together with the exits?
   The machine at hand cannot hold 250,000 phones beside 60 validators.
5. What do the loss of 60 validators in `national.toml`, and the faults of `promise-check.toml`, cost when each validator has its own core? A quarter comes first, and the full size only once that passes.
6. Is a quarter of the million back below 18.5 s with the exits' longer lead, or was its 19.87 s a fault of the code?
7. Does `national.toml` meet its targets once no batch waits for a cut link? Only 80 exits make it likely that one is late.
8. Which faults of `promise-check.toml` cost more than one slot on 240 machines? The last such run's latencies were lost, and 48 validators have too few members in each fault.
9. What makes two slots of `national.toml` 0.5 s slower than the others? A quarter of it has no such slots.
10. Does question 4 hold once a slow entry's frames leave with an exit's proof?
11. Does the finished code meet the targets of all four full-size scenarios? A million phones last ran before admission control, cut links and provisional replies.

All machines were AMD EPYC virtual machines with AVX-512 IFMA, joined by tunnels, under the link emulator. Each table is one run whose record passed its
check. Times are seconds from the slot boundary, and medians over the full blocks. The shares cover the time from the previous step's 90% to this
step's, in the layer that is named. A validator can compute and send at once.

## The limit

The slot of 10 s follows from the phones' data budget, so the slowest 1% of the payments wait 9.9 s for a packet on any hardware. The rest counts only
link delays and bytes at the full 20 Mbit/s: no mix delay, no time to recover a lost datagram, no spare shard and no CPU time.

| | design point | a million phones |
|---|---|---|
| the wait for a packet | 9.9 | 9.9 |
| a 3G link, up and down | 0.36 | 0.36 |
| seven links between validators: two hops, the hand-off, the deal, the relay and two votes | 0.42 | 0.42 |
| two-thirds of the block, from every uplink (1.35 and 4.3 MB) | 0.36 | 1.15 |
| an entry's frames (750 and 12,500 of 462 B) | 0.14 | 2.3 |
| **limit of the p99** | **11.2** | **14.1** |

## Before the changes: the design point at 17eaafae

240 one-core machines and four phone machines. **p50 8.95 s, p99 13.92 s**, which is 1.24 times the limit. A typical payment spent 5.8 s before the boundary
and 3.1 s after it. The slowest 1% of each part took 10.7 and 3.6 s.

| step | half | 90% | last | layer | computing | sending | disk | waiting | for what |
|---|---|---|---|---|---|---|---|---|---|
| first shard | 1.41 | 1.42 | 1.48 | middles | 7% | 16% | 0 | 83% | mix delays, until the hand-off at 1.15 |
| exits have the block | 1.73 | 1.76 | 1.81 | all | 8 to 26% | 94% | 0 | 6 to 11% | |
| exits reply | 1.89 | 1.95 | 2.04 | exits | 56% | 91% | 2% | 9% | |
| middles reply | 2.34 | 2.40 | 2.43 | middles | 27% | 43% | 0 | 47% | the exits' uplinks, which send 76% of the time |
| prevote quorum, from the first shard | 2.37 | 2.38 | 2.44 | all | 17 to 24% | 65 to 87% | 1% | 14 to 28% | two links, through a collector |
| commit | 2.54 | 2.56 | 2.79 | entries | 14% | 1% | 2% | 86% | two links, through a collector |
| entries reply | 2.70 | 2.74 | 2.77 | entries | 17% | 9% | 2% | 76% | the middles' uplinks |
| whole slot | | | | all | 6% | 9 to 11% | 0 | 85 to 88% | the next slot |

The tails are under 0.25 s. The last exits to reply were slower machines: they used 1.26 times their layer's CPU time for the same work, their cores
were 100% busy with the tunnel included, and a tenth of the exits made up 58% of them. The last to commit were the middles of the third wave, by design.
The sampler itself took 0.4% of a core in this run, most of it for opening `/proc/stat`, which it now keeps open.

So the uplink is the limit from the first shard to the replies, and the rest is waiting. Smaller packets, a smaller block and an earlier hand-off are what can help.

## A validator with the load of a million phones

`quarter-million.toml`, with the phones on their entries' hosts and each validator pinned to one core. The tunnel runs on another core.

| commit | request; reply | p50 | p99 | entry's uplink in use | cores in use: entry, middle, exit |
|---|---|---|---|---|---|
| 77312f48, with cohorts | 240; 496 B | 15.5 | 22.9 | 77% | 22%, 15%, 14% |
| 1b8034bf, with the outcome tree and the earlier hand-off | 240; 320 B | 12.8 | 17.9 | 72% | 21%, 18%, 14% |

I had expected the entry's core to be the limit, as it was for 480,000 phones before. It never was.

## A million phones: the first run, at bf4aa6af

**p50 13.2 s, p99 20.5 s**, and 927 MB. Eleven of the fourteen full slots had a p99 of 17.6 to 18.3 s, and three had 21.2 to 21.8 s.

| step | half | 90% | last | layer | computing | sending | disk | waiting | for what |
|---|---|---|---|---|---|---|---|---|---|
| first shard | 1.23 | 1.27 | 1.33 | middles | 8% | 23% | 0 | 76% | mix delays |
| exits have the block | 2.09 | 2.10 | 2.14 | entries; others | 8%; 7 to 53% | 79%; 94% | 0 | 20%; 6% | entries that were no relays |
| exits reply | 2.35 | 2.47 | 2.74 | exits | 80% | 94% | 2% | 3% | |
| prevote quorum, from the first shard | 3.50 | 3.51 | 3.65 | entries; others | 33%; 20 to 35% | 73%; 93% | 0 | 22%; 7% | the same |
| commit | 3.68 | 6.27 | 6.73 | all | 11 to 23% | 77 to 87% | 0 | 9 to 17% | |
| middles reply to the last cohort | 5.83 | 5.87 | 5.94 | middles and exits | 11 to 21% | 91% | 0 | 8% | |
| entries reply to the last cohort | 6.38 | 6.45 | 6.48 | entries | 20% | 93% | 0 | 7% | |
| whole slot | | | | entries; exits | 22%; 16% | 70%; 48% | 0 | 27%; 49% | |

The tail of the commit is the third wave, which gets its shards after the replies and which nobody waits for. The run showed four things that 60 validators had not.

| finding | how it showed | change |
|---|---|---|
| One late slot made the next ones late | Entries sent 73% of the time while the others sent 93%, and their shard counters were a fifth lower. Late frames had kept their `Capacity` messages in the queue, so they were no relays, and the block took half as long again. | Votes leave before the phone link's datagrams. |
| An entry that lacked a few shards was seconds late | First frames at up to 6.7 s, and 779 shard requests. A quorum commits before the request is due, and peers ignored requests of a finished height. The entry then downloaded 4.3 MB at the lowest priority. | Peers keep the last block's stripes, and send the first 64 KiB of repairs before their replies. The second wave asks after half of the upload time, not all of it. |
| Replies took 5.8 MB of each uplink, where 4.05 MB are payload | With 80 mixes in a layer a cohort's bundle is three datagrams, and had a fourth for parity. | [Cohorts](cohorts.md) |
| Frames took 2.5 s longer than their bytes in the slot after the load's step | The slot before had been 1.6 s later than announced. | [Link trims](link-trims.md) |

I first changed only the repairs' priority. Its test then saw no repair at all, which is how the ignored requests were found.

## A million phones: the second run, at 4055992f

Some of these machines lacked AVX-512. The run had not ended 215 s after its load, when my time limit stopped it, and I had arranged to copy the logs only
after its end. So there is no record, and I do not know whether the network collapsed or a single payment or host was stuck. The later runs had a short drain.

To look for the cause I turned AVX-512 off on every other machine of `quarter-million.toml`, for its phones too. That finished, with a p99 of 21.1 s. The slow entries executed 0.8 s after
their last stripe, the commit moved from 3.85 to 4.4 s, and in every slot some entries' frames ran into the next slot's packets and ended at 12 to 13 s.

## A million phones: the third run, at 0e7a29e3

**p50 12.9 s, p99 18.04 s**, which is 1.28 times the limit, and 917 MB. Every full slot had a p99 of 17.7 to 18.4 s. A typical payment spent 7.2 s before the boundary and 5.6 s after
it, and the slowest 1% of each part 13.1 and 7.4 s. The four changes above and the guard relay went in together, so their gains are not known singly at this size.

| step | half | 90% | last | layer | computing | sending | disk | waiting | for what |
|---|---|---|---|---|---|---|---|---|---|
| first shard | 1.23 | 1.28 | 1.31 | middles; exits | 9%; 15% | 23%; 62% | 0 | 75%; 36% | mix delays, while the exits relay for the guards |
| exits have the block | 2.08 | 2.09 | 2.13 | all | 7 to 52% | 94% | 0 | 6% | |
| exits reply | 2.45 | 2.62 | 2.95 | exits | 79% | 93% | 1% | 3% | |
| prevote quorum, from the first shard | 3.57 | 3.58 | 3.80 | all | 18 to 40% | 87 to 94% | 0 | 6 to 11% | |
| commit | 3.76 | 5.86 | 6.37 | all | 12 to 27% | 80 to 84% | 1% | 11 to 19% | |
| middles reply to the last cohort | 5.37 | 5.42 | 5.55 | middles and exits | 12 to 23% | 93% | 1% | 8% | |
| entries reply to the last cohort | 5.91 | 5.96 | 6.05 | entries | 18% | 93% | 0 | 7% | |
| whole slot | | | | entries; others | 22%; 18% | 71%; 61% | 0 | 27%; 36% | |

The last frame left at 6.9 s. The last exits to reply were slower machines, with 1.27 times their layer's CPU time, and a tenth of the exits made up 59% of them. In about half of the slots
one entry or a few sent their last frames after 10 s, which is the p99.9 of 21.4 s. A tenth of the phones changed their entries after the cold start.

## Machines without AVX-512

Such a validator needs 1.3 s for a block of 96,000 payments, by its profile: 0.77 s for signatures, 0.25 s to execute, 0.19 s for the trees and 0.07 s to parse. The second wave got that block
within 1.1 s, after 0.85 s in which it had nothing to do. It now gets all but the last ranges together with the exits, whose lead was thus at most 0.45 s. Blocks of the design point are too small to be affected.

| `BenchmarkPeakBlock`, 100,000 payments, from the hand-off; two runs each | commit before | after | last exit executes, before | after |
|---|---|---|---|---|
| all fast | 2.58, 2.56 s | 2.48, 2.48 s | 1.36, 1.35 s | 1.94, 1.94 s |
| half with a third of the speed | 3.44, 3.54 s | 3.22, 3.13 s | 1.86, 1.96 s | 2.53, 2.46 s |

I expected the exits to lose nothing by executing later, since their replies wait for the second wave's shards in any case. The proposer also gets the last lane later, so it replaces a dead builder up to 0.6 s later (derived).

With this change alone (a34bc4c7), `quarter-million.toml` with AVX-512 off on every other machine had a **p99 of 18.97 s**, against 21.1 s: one run each, on different machines. The last frames left at 7.2 to 10.4 s.
The commit was at 4.2 to 4.5 s and so hardly earlier, which means that I cannot credit the whole difference to the change. The first frames left 0.15 s after the commit: each of its 20 exits answers four times the payments of one among 80.

A run without that handicap, at af56e114, had a **p99 of 19.87 s**, where 1b8034bf had 17.9 s. The commit was at 4.0 s, and the median entry sent its frames from 4.3 to 7.3 s. Two things cost the rest.

- One entry of the 20 sent its first frames at 4.8 to 6.7 s in every full slot and its last ones at 10 to 14 s, and 3,100 packets of phones came late to one entry. It asked for no shard, so I suspect a starved host. That is not proven.
- The exits' lead was only 0.3 s, and the first frames followed the commit by 0.2 to 0.3 s. So my claim that the exits lose nothing was wrong: they need about 0.8 s for the trees, the answers and the slowest among them. The last 1.5 s of the upload now go to the exits first, not the last second.

With that lead, at df47b8b8 and on other machines, the **p99 was 17.76 s**, the p99.9 18.4 s, and 12 of 3.5 million packets were late. The commit was at 3.8 s, and the first frames followed within 0.1 s. The run with half of the machines handicapped was not repeated.

I looked for a cheaper signature check again, and built none of these (all derived).

| idea | saves, of 7.7 µs a signature with AVX2 | why not |
|---|---|---|
| One sum over the block with 13-bit digits | 1.8 µs before cache misses | Its buckets take 13 MB or more, and their sum follows the last lane. |
| Coefficients for which the key's factor is also short, from a half extended gcd | 0.9 µs | It costs 0.35 µs more with IFMA, and no proof covers such coefficients in an aggregate. |
| A prevote before the check, and the precommit after it | none, but 0.17 s of overlap | It changes the rule that safety rests on. |

## Many accounts that do not pay

A quarter of `national.toml` has 1.5 million accounts, of which the first 75,000 pay. After the step of the load its blocks overflowed for three slots, with a p99 of 25 to 35 s, and the commit stayed near 4 s
for 61,000 transactions. One builder dealt 2 of the block's 3 MB.

The ranges were cut from the last block's range sizes, plus at least one byte for each account. That prior was half as large as the block. One range thus held most of it, which counted as one busy account,
so the next block had three ranges, of which one again held most. Ranges are now cut from the block's senders, and the prior is a fifth of the block.

| one run each, before any failure | commit | p99 of the worst slot | of the others |
|---|---|---|---|
| cfd8544e | 3.8 to 4.7 s | 35.3 s | 16.0 to 16.3 s, once the backlog had cleared |
| with the new cut | 3.5 to 3.6 s | 16.1 s | 15.1 to 16.1 s; 15.84 s overall |

The first run also lost a quarter of every layer. The p99 around that was 37 s, with 16% of the payments losing a slot to the failover.

## The national programme

A quarter of it, at 6e63c541, had a p99 of 15.3 to 15.8 s in the full slots before its failure, and 26.5 s around it. Afterwards two slots lost a whole exit's payments. In both, a validator with a slow uplink had declined to propose.
The round change lasted until the hand-off, and the builders did not wait for that exit, probably because it had missed the plan. A simulation of 15 such rounds lost nothing, so I removed the occasion: a slow minority is no longer drawn as proposer or collector.

The whole of `national.toml` then ran at 216720bb, with `drain_s = 90`, and **missed all its targets but that of memory before the failure.** No block needed a second round.

| | target | measured |
|---|---|---|
| p99 of the full slots before the failure | 16 s | 16.5 to 18.2 s, and 22.8 and 19.7 s in the two after the load's step |
| p99 around the failure | 29 s | 29.4 s |
| p99 of the slots afterwards | 18 s | 17.4 to 19.7 s |
| largest validator | 1 GB | 804 MB before the failure, and 1,041 MB once the dead had restarted |

| step | half | 90% | last | layer | computing | sending | disk | waiting | for what |
|---|---|---|---|---|---|---|---|---|---|
| first shard | 1.49 | 1.54 | 1.62 | middles; exits | 11%; 17% | 31%; 55% | 0 | 68%; 43% | the last hand-off, at 1.33 where the quarter had 1.08 |
| exits have the block | 3.02 | 3.09 | 4.06 | all | 23 to 37% | 83 to 89% | 0 | 11 to 16% | |
| exits reply | 3.44 | 3.80 | 4.63 | exits | 56% | 79% | 1% | 9% | |
| prevote quorum, from the first shard | 3.98 | 4.02 | 4.24 | all | 31 to 39% | 65 to 86% | 0 | 10 to 26% | the slower voters |
| commit | 4.16 | 4.56 | 5.79 | entries | 25% | 3% | 2% | 73% | two links |
| middles reply | 5.17 | 5.33 | 5.40 | middles | 23% | 35% | 1% | 49% | **the last exit** |
| entries reply | 5.85 | 5.90 | 5.94 | entries | 18% | 74% | 0 | 25% | |
| whole slot | | | | all | 16 to 18% | 35 to 40% | 0 | 55 to 60% | |

In every slot the middles released up to 0.8 s after the last exit, which executed up to 1.8 s after the median one. Middles reported one lossy link from the ninth slot on, so it was probably one exit on a starved host. Among 240 volunteers there will always be one.

| why it delayed everybody | change |
|---|---|
| A middle's allowance for a straggler started at its own execution, which for the third wave is the latest of all. | It also starts at a prevote quorum. |
| A batch still waited for an exit whose link was cut. | It does not, and its probes there are judged later. A shorter allowance alone was simpler, but a recovered mix that is 0.3 s late then never returned. |
| Builders waited for its hand-off. | An exit with only cut links is not in the plan. |

A second run, at 99e4bca8 and on other machines, had no such exit: no link was reported. So it does not measure those changes, which have only tests in simulated time. It also had the exits' longer lead.

| | target | measured |
|---|---|---|
| p99 of the 13 full slots before the failure | 16 s | 15.5 to 16.0 s in 11, and 16.3 and 16.7 s in two |
| p99 around the failure | 29 s | 26.4 s |
| p99 of the slots afterwards | 18 s | 16.1 to 17.3 s |
| largest validator | 1 GB | 990 MB, after a restart |

| step | half | 90% | last | layer | computing | sending | disk | waiting | for what |
|---|---|---|---|---|---|---|---|---|---|
| first shard | 1.31 | 1.38 | 1.41 | middles; exits | 12%; 18% | 33%; 61% | 0 | 65%; 38% | mix delays |
| exits have the block | 2.56 | 2.61 | 4.15 | all | 20 to 39% | 84 to 90% | 0 | 10 to 16% | |
| exits reply | 2.91 | 3.16 | 4.47 | exits | 64% | 89% | 1% | 9% | |
| prevote quorum, from the first shard | 3.66 | 3.70 | 3.93 | all | 29 to 37% | 68 to 89% | 0 | 10 to 24% | the slower voters |
| commit | 3.84 | 4.39 | 5.03 | entries | 29% | 41% | 2% | 42% | two links |
| middles reply | 4.36 | 4.44 | 4.46 | middles | 38% | 59% | 1% | 26% | the exits' uplinks |
| entries reply | 4.77 | 4.82 | 4.97 | entries | 24% | 82% | 1% | 12% | |
| whole slot | | | | all | 15 to 17% | 35 to 37% | 0 | 58 to 61% | |

The late last exits are presumably those with slow uplinks, which are paced and in reserve; no batch waited for them. The summary has no p99 for all payments before the failure, so I have only that of each slot.

`promise-check.toml` ran at 3a379363 on 240 one-core machines, with `drain_s = 150`, and broke no rule. I lost its latencies, because I released the machines without checking that the results had been copied.

## After the changes: the design point at f898e06c

**p50 8.72 s, p99 14.09 s**, on other machines than before. That is 0.23 s better at the median and 0.17 s worse at the p99, from one run each. A typical payment spent 5.8 s before the boundary and 2.8 s after
it, and the slowest 1% of each part 10.8 and 4.1 s.

| step | half | 90% | last | layer | computing | sending | disk | waiting | for what |
|---|---|---|---|---|---|---|---|---|---|
| first shard | 1.18 | 1.20 | 1.24 | middles | 6% | 13% | 0 | 86% | mix delays, until the hand-off at 0.9 |
| exits have the block | 1.47 | 1.49 | 1.54 | all | 6 to 24% | 94% | 0 | 6% | |
| exits reply | 1.61 | 1.66 | 1.89 | exits | 48% | 93% | 3% | 9% | |
| middles reply | 2.10 | 2.18 | 2.21 | middles | 27% | 36% | 1% | 48% | the exits' uplinks, and the last exit |
| prevote quorum, from the first shard | 2.14 | 2.15 | 2.23 | all | 19 to 21% | 62 to 78% | 1% | 23 to 31% | two links, through a collector |
| commit | 2.31 | 2.32 | 2.42 | entries | 11% | 2% | 1% | 89% | two links, through a collector |
| entries reply | 2.41 | 2.45 | 2.56 | entries | 13% | 11% | 1% | 80% | the middles |
| whole slot | | | | all | 5% | 10% | 0 | 88% | the next slot |

The median slot is 0.29 s faster. The p99 comes from the tail: in two slots of fourteen the middles released at 2.5 and 2.8 s and the entries after 3.1 s, because of exits that had executed up to
0.6 s after the median one, on cores that were 99% busy. In another, about 1,000 frames were late at all entries alike, probably because a phone machine stalled. The blocks hold 6% fewer transactions, since phones merge more payments.

## On one machine

Three alternating runs of `payout-deadline.toml` on 32 cores with AVX2 gave a p99 of 15.99, 15.79 and 16.55 s for c7f8473d, against 17.69, 16.61 and 17.23 s for 0.4.0, and 13.9 to 15.6 cores against 15.3 to 17.3.
The first shard is 0.21 s earlier, and the commit 0.5 to 0.9 s. Part of that is 5.5% fewer transactions for the same payments. The entries dropped 330, 229 and 137 frames as late, against 268, 61 and 149, of 1.3 million.

## The finished system

These runs have the code of e01b21e8 unless they name another commit. Each is one run on machines of its own, and the hosts' other tenants make them differ by more than most changes do.

| run | p99 | limit | ratio | a typical payment, before and after the boundary | the slowest 1% of each part |
|---|---|---|---|---|---|
| Design point at 86e0bb39 | 13.76 s | 11.2 s | 1.23 | 5.8 s; 2.7 s | 10.8 s; 3.4 s |
| Design point | 13.81 s | 11.2 s | 1.23 | 5.8 s; 2.9 s | 10.8 s; 3.7 s |
| A million phones | 17.85 s | 14.1 s | 1.27 | 7.2 s; 5.5 s | 12.9 s; 7.4 s |
| A quarter of it, half without AVX-512, at 835f71db | 18.30 s | 14.1 s | 1.30 | 7.1 s; 5.8 s | 13.1 s; 7.9 s |

### The design point

| step | half | 90% | last | layer | computing | sending | disk | waiting | for what |
|---|---|---|---|---|---|---|---|---|---|
| first shard | 1.22 | 1.23 | 1.29 | middles | 7% | 12% | 0 | 86% | mix delays |
| exits have the block | 1.52 | 1.55 | 1.62 | all | 7 to 29% | 94% | 0 | 6 to 8% | |
| exits reply | 1.67 | 1.74 | 1.93 | exits | 63% | 93% | 1% | 8% | |
| middles reply | 2.13 | 2.19 | 2.30 | middles | 35% | 39% | 0 | 42% | the exits' uplinks, and the last exit |
| prevote quorum, from the first shard | 2.22 | 2.22 | 2.39 | all | 22 to 26% | 60 to 77% | 0 | 23 to 30% | two links, through a collector |
| commit | 2.39 | 2.40 | 3.34 | entries | 14% | 1% | 1% | 86% | two links, through a collector |
| entries reply | 2.54 | 2.61 | 2.79 | entries | 13% | 15% | 1% | 74% | the middles |
| whole slot | | | | all | 5% | 10% | 0 | 88% | the next slot |

The last exits were slower machines, with 1.33 times their layer's CPU time and cores that were 99% busy. Two slots lost about 350 replies each, which is one mix's share; four machines of that set had failed before the run.
The run at 86e0bb39 committed 0.15 s earlier on other machines. It had 0.36% of late frames, half of them in two slots and alike on all entries, which suggests a stalled phone machine.

### A million phones

| step | half | 90% | last | layer | computing | sending | disk | waiting | for what |
|---|---|---|---|---|---|---|---|---|---|
| first shard | 1.20 | 1.25 | 1.28 | middles; exits | 10%; 18% | 24%; 64% | 0 | 74%; 34% | mix delays |
| exits have the block | 2.44 | 2.46 | 2.48 | all | 14 to 53% | 95% | 0 | 6% | |
| exits reply | 2.80 | 2.93 | 3.25 | exits | 80% | 94% | 1% | 4% | |
| prevote quorum, from the first shard | 3.54 | 3.55 | 3.72 | all | 21 to 49% | 88 to 94% | 0 | 5 to 10% | |
| commit | 3.72 | 5.93 | 6.32 | all | 12 to 31% | 78 to 84% | 0 | 10 to 22% | |
| middles reply to the last cohort | 5.43 | 5.48 | 5.56 | middles and exits | 14 to 25% | 90 to 93% | 0 | 7 to 9% | |
| entries reply to the last cohort | 5.86 | 5.93 | 6.01 | entries | 21% | 94% | 0 | 6% | |
| whole slot | | | | entries; others | 27%; 22% | 72%; 61% | 0 | 26%; 36% | |

The last exits had 1.39 times their layer's CPU time. The last to commit are all middles, which get the block after their replies. The p99.9 fell from 21.4 to 19.9 s, and 0.5% of the phones changed their entry, where a tenth had.

### The national programme

| | target | at 7fc33637 | finished |
|---|---|---|---|
| p99 of the 13 full slots before the failure | 16 s | 15.3 to 15.8 s | 15.4 to 15.9 s in 11; 16.01 and 16.09 s |
| p99 around the failure | 29 s | 25.8 s | 26.1 s |
| p99 of the eight slots afterwards | 18 s | 16.1 to 17.2 s | 16.2 to 17.7 s in seven; 18.3 s |
| largest validator | 1 GB | 993 MB | 856 MB, with the [earlier reserve](heap-reserve-at-a-restart.md) |

The first of these answers question 9: it had no slow slot, so no estimate lags the load's step. In the second, 1,644 payments missed a hand-off before the failure, against 16. I suspect a starved exit, and did not prove it.

### Every fault

`promise-check.toml` ran three times on 240 one-core machines, each time on other ones. No run had a fork, a duplicate, a wrong outcome or a difference between paying and idle phones.

| commit | `drain_s` | a phone worker's greatest lag | p99 outside the halts | broken rules |
|---|---|---|---|---|
| 86e0bb39 | 150 | 1.3 s | [33.9 s](several-layers.md#at-full-size) | None |
| 3daac33f | 150 | 2.5 s | 36.3 s | `missed_deadline` 25 times, `no_outcome` 20 times, `send_rate` for 3G |
| 86501292 | 400, as in the file | 1.9 s | 52.3 s | `missed_deadline` 13 times, `send_rate` for all links |

The first run's figure was computed afterwards from its record, and covers 214,560 payments where the others cover 272,000. In the last two, the hosts withheld up to 3.5 times as much CPU time from a phone machine as it used. The first run's share was not read.

- **`no_outcome` was my mistake.** I had shortened the drain to save machine time. The 20 payments were the last transaction of one busy sender, which executed in the run's last block. The third run was to repeat the check with the unchanged file, after a further fix.
- **`send_rate`:** in the third run, the slots without an onion were concentrated in the two workers of one machine, from which the host had withheld the most: 1,525 s against 438 s of its own user time.
- **`missed_deadline`:** the printed cases were all offered to phones that had crashed. Their deadline counts from the restart at 227.9 s, and they were reported 1.1 to 2.3 s after it, which matches the workers' lag.

So the evidence points to the machines, but the finished code has no run of this scenario without a broken rule. I did not run it a fourth time.

## What stands in the way

| case | obstacle | measurement | next idea |
|---|---|---|---|
| Design point | The wait for a packet, which the phones' data budget sets | 10.8 of the 13.8 s | None within that budget |
| Its tail | Every reply batch waits for the slowest exit. | The last exit replies 0.2 s after the 90%. | A second exit that can answer, which would see the account too |
| A million phones | The entry's uplink carries the block and then the frames. | It sends 79 to 95% of the time from 1.3 s to its last frame. | Spare shards last would save 0.13 s (derived), but they also replace late relays. |
| An entry on a starved host | Only its mixer's own CPU time, since [exits forward the proof](forwarded-proofs.md) | 0.9 s gained with a slow disk | None |
| 240 validators on one machine with AVX2 | [Signatures and execution](validator-cpu.md) | 11.9 to 12.8 cores, rising with the time that the host withholds | One sum of the keys for a block saves 13% of the signatures (derived), and ends after the last lane. |
