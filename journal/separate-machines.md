# From 19.8 s to 17.7 s on separate machines

## Roofline

A payment waits for its phone's next packet (uniform over 10 s), which leaves a lead before the slot boundary T. The rest is counted from T. The slowest 1% of all payments are the slowest 10% of the 2G phones, which are a tenth of the phones. So the overall p99 is a 2G payment that waited 9 s.

| stage | floor | why | first run | now |
|---|---|---|---|---|
| wait | 9.0 s | one packet per slot | 9.0 | 9.0 |
| 2G lead | 2.2 s | one retransmission, to keep late frames under 0.05% | 2.46 | 2.15 |
| three delays, to the last hand-off | T + 2.37 s | Erlang-3 of 200 ms at 99.9% is 2.25 s, and two links | 2.45 | 2.45 |
| hand-offs at the proposer | + 0.06 s | one link | 3.09 | 2.58 |
| last stripe decoded | + 0.12 s | two links, if the uplinks are empty | 3.67 | 3.03 |
| executed | + 0.015 s | hashing 150,000 tree nodes | 3.76 | 3.08 |
| prevote quorum | + 0.12 s | two links | 3.94 | 3.24 |
| commit | + 0.12 s | two links | 4.12 | 3.42 |
| reply frames | + 1.8 s | Erlang-2 at 99.8%, and two links | 6.02 | 5.32 |
| 2G downlink | + 0.55 s | delay and 915 B at 100 kbit/s | | |
| **p99** | **16.4 s** | | **19.8 s** | **17.6 s** |

Stage times are medians over full blocks: `payout-deadline.toml` at `6597e6a`, and `design-point/ten-minutes.toml` at `ae3f8c8`.

Three runs of `payout-deadline.toml` at `6be7f5d`, on one-core machines like the first, gave 17.74, 17.71 and 17.74 s.

## What the first run showed

The stages add up to 18.0 s, and jitter and radio loss add about 0.6 s. But the p99 was 19.8 s, and even 4G phones had 19.0 s. So something other than the schedule was using the 1% tail. The counters named it: on average 10 of the 80 last hand-offs of a block were late. Each holds 5% of its exit's transactions, so 0.6% of all payments slipped a whole slot. Added to late deliveries (0.08%) and late replies (0.17%), that left almost nothing of the 1%.

The first guess was slow virtual machines. But the proposer waited long only in full blocks. An exit is also a relay, its uplink is saturated with shards until about T + 3 s, and hand-offs shared the shards' queue. Streaming had made its own last step late. No 24-validator run showed it, because those blocks never fill an uplink.

| change | effect | measured alone in |
|---|---|---|
| Hand-offs at the priority of votes, the last one sent twice | 222 late hand-offs in three minutes became 0 in ten | `block-dissemination.md` |
| 1.2 times the required shards, not 1.5 | 0.41 to 0.34 MB/s of ingress | `block-dissemination.md` |
| A shorter 2G lead | 0.3 s | `phone-lead-time.md` |
| Faster execution | 90 to 50 ms here | `ledger-execution.md` |

These four landed between two runs on separate machines, so their shares of the 2.2 s were not separated there.

## The trade-offs at full size

One run each, 240 machines, 60 s at 3,000 payments per second.

| variant | commit of a full block | p99 | validator CPU | cost |
|---|---|---|---|---|
| **default** | 3.42 s | 17.6 s | 14.8 cores | |
| one hand-off, no streaming | 5.16 s | 19.2 s | 13.8 cores | Leaks less to proposers (`docs/privacy.md`) |
| all-to-all votes | 3.31 s | 17.5 s | 14.2 cores | About eight times the vote bytes |
| no egress scheduler | 5.49 s | 20.5 s | 16.1 cores | 1.9 million packets dropped in link queues |
| `poisson` | 3.63 s | 53.9 s | 16.7 cores | The phone is identified after 20 to 30 payments |

All-to-all was expected to cost CPU and gain nothing. With a core per validator it gains the two link delays that theory says, 0.1 s, and its CPU is lost in the noise, because votes are verified only as an aggregate. Collectors stay the default for the reasons in `vote-collectors.md`: all-to-all is slower when validators share cores, and its cost grows with their number.

Streaming is the one place where latency was bought with privacy. Without it the design point still meets 20 s on separate machines, but on one machine the commit comes within 0.4 s of the answer deadline. With it, the required adversaries stay above their limits. A network that prefers the last of the margin sets one hand-off in genesis.

## Ten times the users

The first attempt used one machine with 24 validators and 100,000 phones, and collapsed: a p99 of 138 s. The entry paced its reply frames to its 1 Gbit/s link, which is 100,000 frames a second, but one goroutine can send far fewer. Frames waited in the egress queue, the phone link retransmitted them, and the queue grew. The entry now leaves 60 µs between frames. That run was also short of CPU, so the fix was not measured alone.

The second used 48 validator machines and three machines for 120,000 phones. The validators kept up, but a quarter of the frames were late. The phone machines were idle for half of each slot and saturated for the second before the boundary, when 36,000 phones each sign and send. A slotted load generator must be sized for that second and not for its mean.

The third put 2,500 phones on each validator's machine, since the phones' burst ends as the validators' begins. It gave a p99 of 17.8 s for 4.3 million payments. `max_datagram_size` stayed at its default, so the gain of larger datagrams is not measured. Execution (0.36 s) is the largest gap to the floor at that size.

## What is left

- The last stripe is decoded 0.33 s later than two links need, because relays are still sending earlier stripes. Half-aggregating the Ed25519 signatures would cut a block by 40%. It was not tried: a validator would then check one combined equation and could no longer show a single transaction's signature.
- The reply drain waits for the 99.8th percentile of two delays. Truncating the delays would allow a shorter wait, but they would no longer be independent exponentials.
- Everything else is the slot: 9 s of waiting and a 2 s lead. Only more data per hour shortens those.

# Format 2: from 17.7 s to 14.2 s

The sections above describe format 1; its full tables are in `docs/performance.md` at 8338c1c.

## Each change

240 one-core machines, 50 s at 3,000 payments per second, one run per row.

| build | p99 | p50 | MB per hour |
|---|---|---|---|
| 8338c1c: three hand-offs | 17.7 s | 12.1 s | 1.12 |
| 8338c1c with one hand-off, which ends the leak | 19.2 s | | |
| [replies on the forward path](reply-path.md), 100 ms delays, [coded frames](phone-lead-time.md); 705 B requests and 82 B a payment | 15.76 s | 10.81 s | 0.84 |
| 400 B requests, [half-aggregation](half-aggregation.md), the [pipeline](block-pipeline.md) | 14.32 s | 9.43 s | 0.58 |
| heap reserve, paced hand-offs | 14.20 to 14.29 s | 9.3 s | 0.59 |

The changes within a row were not run apart on these machines. `block-pipeline.md` separates those of the block in a simulation: aggregation is 0.7 s of that row's 1.44 s.

The remaining 0.2 s did not yield to four attempts at the proposer's schedule (`block-pipeline.md`). Not tried: a hand-off earlier than 1.15 s, which makes more than 0.3% of packets late. Together with
lost frames, that would approach the 1% that a p99 allows.

## Late frames

The entries of one set of machines counted 0.064%, 0.18% and 0.029% of the frames as late in three runs of `payout-deadline.toml`. On another set, eight shorter runs at the same peak counted at most 0.001%.
The counts rose in a few slots only, which suggests stalls of the phone machines; that was not confirmed. It matters, since a further 0.05% halves the candidates (`docs/privacy.md`).

## One machine, old against new

`payout-deadline.toml` on a 32-core Zen 3 without AVX-512, in the order of the runs. The last column is the time for which the host withheld the virtual cores.

| build | p99 | validator cores | withheld, core-seconds |
|---|---|---|---|
| 8338c1c | 87.9 s | 21.0 | 19 |
| a14099e | 16.33 s | 13.0 | 7 |
| 8338c1c | 21.4 s | 19.4 | 5 |
| a14099e | not finished in 420 s | | 2,563 |
| 8338c1c | 229 s | 21.4 | 1,429 |
| a14099e | 17.59 s | 15.7 | 285 |

The host was busy during the last three runs, so only the first three compare. An earlier alternation of a 60 s peak, before the AVX2 kernels, gave 63.3, 33.2 and 35.1 s against 18.85, 18.46 and 18.27 s.

## Request size against list speed

`lists.toml`, 24 validators on one machine, one run each.

| request | p99 of lists of 200 to 250 rows | MB per hour |
|---|---|---|
| 256 B | 42.6 s | 0.50 |
| **400 B** | 28.7 s | 0.56 |
| 705 B | 20.7 s | 0.69 |

Only 400 B meets both 35 s and 0.6 MB.

## Five times the users

The first run collapsed (72 s), for the reasons in `block-pipeline.md`, and the following ones gave 24.5 to 26.7 s. After [compact shards](compact-shards.md) and
[execution during the download](ledger-execution.md), the whole scenario gave 21.56 s.

A proposer that is an exit executes first, and its replies then displaced the rest of its block: 0.9 s, in a third of the slots. Replies now wait for the queued shards.
*A wrong guess* was that this set the p99: the next run gave 21.78 s. A [class for replies](reply-path.md#what-it-changed-besides) has since replaced that wait.

What the two runs show: the median validator executes at 5.6 s (floor 5.1 s), entries and exits send mix packets a second or more late, and the p99 is 19.6 s even at 1,500 payments per second. I first blamed the core.
It is the uplink: 3,750 packets take 0.9 s of it, and so do their replies at the exit and again at the middle, and the frames 1.15 s. With 24 validators and 30,000 phones on a machine with idle cores, the p50 of 11.2 s implies the same 3 s from the execution to the last frames.

So the floor is about 19 s: 10.7 s of wait and lead, 5.1 s to the execution, and 3.2 s of replies. The rest is the spread between slots: the median validator executed at 5.3 to 7.3 s, depending on the proposer, and the worst slots set the p99.
Splitting a slot's replies into five batches of 60,000 phones would overlap the three reply stages and save about 1.4 s on paper. It would also leave an exit 60,000 candidates of 300,000, and was not built.

## Ten times the users

On one-core validators with 25 phone machines, the run never started: about 65% of the frames were late, and the phones kept reconnecting. An entry had 7,500 phones and a phone machine 24,000.
Which of the two was saturated was not separated.

On 120 four-core machines, each with two validators and 5,000 phones, it gave 16.39 s (8338c1c: 17.8 s on twice the cores). The first shard of a full block arrives at 1.4 s and the last stripe is
decoded at 3.2 s, although its 11 MB are about 0.1 s of the link. So per-datagram CPU, in the validator or in the tunnel, is the likely limit. It was not profiled, and larger datagrams were not tried.

The 150,000 phones that committed nothing at 8338c1c had run out of ports: a machine had 16,384 ephemeral ones.

## Two networks on the same machines: a failed economy

117 core-hours were left, and the missing runs needed about 200. A validator uses 5% of its core, nearly all within 4 s of the boundary, so I ran two networks at once
at commit 488673d. An uncommitted edit of the benchmark's coordinator put their slots 5 s apart. I expected under 0.2 s of interference, and had tried it only with six validators.
That was wrong. The unchanged f4269c2 went from a p99 of 14.1 to 15.5 s, phone workers lagged by up to 0.9 s, and the other network's start, faults and final check are not
confined to its half of the slot. A slower set of machines may have added to it. The figures are in `docs/performance.md`.

| observation | what it may mean |
|---|---|
| The new code had a p99 of 16.5 s against 15.5 s, and 0.36% late frames against 0.08% | Its run began together with the other network's, and the old one's did not. A regression is not excluded: a one-machine run under other load also lost 1% of its slots to late frames, with a worker 0.9 s behind. |
| Hung disks: 21.0 s from the fourth slot, against 15.1 to 16.7 s for the other kinds | Not traced. It was about then that the other network started a new run. |
| 30% loss and flapping: 26.7 and 26.8 s in the first three slots | Above the target of 25 s by about the interference. |
| The entry sweep was interrupted in its last seconds, to keep the budget | Only the coordinator's phones were saved. An interrupted coordinator does not wait for the other hosts' results. |

The five complete records passed their check, with 4.5 million payments in all.

## Was there a regression?

The runs with two networks on the same machines gave a p99 of 16.5 s against 15.5 s for f4269c2, so a regression was possible. Three alternating runs on one quiet machine
with AVX2 gave 15.90 to 15.96 s for c7ba445 and 16.30 to 16.62 s for f4269c2. Late frames were alike (453 to 560 against 403 to 475, of 1.2 million), and late replies fell from
3,400 to 280. That excludes a regression there, but not one that only a one-core machine with a tunnel would show. The block now arrives 1.7 s earlier and the commit does not
move, since the checks of 240 validators fill the 32 cores either way. Three costs rose: the phones' CPU time by 34%, their memory by 30%, and the mixes' bytes by 30%.
