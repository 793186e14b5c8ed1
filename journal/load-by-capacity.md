# Sharing the load by capacity

## Problem

With 3,750 phones an entry, one 5 Mbit/s validator in each layer and rolling blackouts, the p99 reached 100 s. Two rules caused it.

- One backup took all of a dead entry's phones, and so doubled its load.
- Members with a slow uplink left the reserve once the others were no longer more than half of their layer, and then got an equal share. In a layer of four, one failure did that. With equal shares a layer
  carries what its slowest member does times their number, so two members at 20 Mbit/s carry 40, and 15 once a third at 5 Mbit/s has joined.

## Backups

A *group* is the phones of one home entry and one cohort, about 750 to 1,500. It must move as a whole, and the certified live set alone must decide where. Each cohort gets its own probe order, a rotation of the entries from an evenly spaced start,
so a single failure spreads over as many backups as there are cohorts before any certificate. The rules below differ in what they do about collisions.

The table has 100 random failures of 18 of 72 entries with 4 cohorts / of 20 of 80 with 16, from a script that models only the assignment. A *second move* is that of a group whose first live backup is not its assigned one.
A *needless move* is that of a group whose backup stays live when one more entry fails.

| rule | highest load, mean | most groups of one cohort | second moves | needless moves |
|---|---|---|---|---|
| One backup for each entry (before) | 2.00 / 2.00 | 2 / 2 | 23% / 24% | 1.0% / 0.8% |
| The first live backup of each cohort | 2.43 / 2.03 | 3.7 / 3.8 | 0 / 0 | 0 / 0 |
| The old rule within each cohort | 1.90 / 1.71 | 2 / 2 | 10% / 8% | 0.7% / 0.8% |
| Each backup takes one group per pass | 1.50 / 1.38 | 2 / 2 | 33% / 26% | 12% / 20% |
| A limit on each backup's groups | 1.50 / 1.38 | 3.0 / 3.2 | 22% / 18% | 4.2% / 8.7% |
| **That limit, and the old rule within each cohort** | 1.50 / 1.38 | 2 / 2 | 22% / 18% | 3.9% / 7.5% |

The ideal load is 1.33, and 1.50 and 1.38 are that rounded up to whole groups. I had expected rendezvous hashing for each group to do, which is the second row: with few groups for each backup it is worse than before. The groups of one cohort matter because
they leave at one boundary. With one cohort a backup still doubles, to 1,500 phones at the design point; only dividing a group would avoid that, and the [audit](../docs/privacy.md#cohorts) shows what it would cost.

Until phones have a certificate they use the second row, for a slot or two.

## Slow members

A member at 5 Mbit/s could carry a quarter share. The fluid model of the uplinks gives these gains in p99 if a tenth of the members are slow and each takes such a share, with 241 B bodies and 336 B replies. It ignores that their links also add 35 ms each way and lose 1% of the datagrams.

| phones; tx/s | p99 without them | as entries | middles | exits | relays |
|---|---|---|---|---|---|
| 60,000; 3,000 | 13.77 s | 0 | 0.02 s | 0.02 s | 0.02 s |
| 300,000; 8,000 | 15.55 s | 0.05 s | 0.02 s | 0.02 s | 0.04 s |
| the same without a quarter of the members | 16.46 s | 0.05 s | 0.02 s | 0.02 s | 0.06 s |
| 1,000,000; 10,000 | 20.1 s | 1.2 s | 0 | 0 | 0.13 s |

As a middle or an exit, one slow member puts its 35 ms into every batch twice, so its right share is none at every size. As a relay it gains about what its delay costs, and stays at none. As an entry it would need whole groups, since a quarter of the phones of each cohort is a quarter
of the anonymity set. It could take the first quarter of the cohorts, but that pays only when the other entries are within a few percent of saturation, in a network that no longer survives a failure. That was not built.

So the fault was in when the reserve joins. It now joins only once it outnumbers the live fast members. The fast ones then never have over twice an equal share of the live layer, which is the bound that the old rule had at its threshold. Where half or more of a layer's roster is slow,
all get equal shares as before: weights would let a member that claims a fast link attract up to four times the packets of an honest slow one.

## Measured

`scenarios/slow-blackouts.toml` has 12 validator processes, one slow in each layer, and 4 cohorts. One entry dies, and later a middle and an exit. "Before" is the same commit with the two old rules. Each cell is one run on three cores of a busy machine, and every record passed its check.
In each run a phone process fell 1.1 to 2.4 s behind, which inflates all figures.

| before / after | 11,250 phones | 15,000 phones |
|---|---|---|
| p50 of the run | 12.1 / 11.4 s | 17.0 / 12.6 s |
| Maximum | 92 / 63 s | 146 / 66 s |
| p99 around the entry's death, which tests the backups | 40 / 43 s | 56 / 49 s |
| p99 around that of the middle and the exit, which tests the reserve | 53 / 42 s | 89 / 36 s |
| Payments with a missing or a slow reply | 11,351 / 1,230 | 19,059 / 5,574 |

The reserve's rule removed the missing replies. The backups' rule gains nothing at the moment of the failure, where three slots are lost either way. An entry with over 1,500 phones is not pinged, so its phones notice its death a slot late. In the slot after they have
moved, most frames at the backups are late. I did not trace that; the handshakes of thousands of phones shared those three cores. So neither run is near the 29 s that one lost slot allows.

## Half of a layer is slow

With 15% slow validators and layers of four, two slow members share a layer in about a quarter of the draws. They were not in reserve, since the others were not *more* than half, and with equal shares they set everybody's latency.

I had rejected weights because a claim of a fast link would attract four times an honest slow member's packets. But what a faulty member gains is its share of the layer, and the reserve already allows twice an equal one. So the weights are now capped at that:
a slow middle or exit has a quarter of a fast one's share, or more where a fast one would exceed the cap. Exactly half of a layer can be in reserve. Both need most of the roster to be fast, so a network of slow links gives a claim nothing.
Entries still take equal numbers of groups, since part of a group is a smaller anonymity set.

`scenarios/slow-half-layer.toml` has 15,000 phones and two slow middles of four, and a fast one dies at 44 s. Each row is one run, and every record passed its check.

| | host | p99 up to 50 s; afterwards | maximum | missing or slow replies |
|---|---|---|---|---|
| before | 8 cores of a busy machine | 47.8; 42.3 s | 103 s | 5,583 |
| after, with the admission of phones by load | the same | 24.0; 23.0 s | 44 s | 2 |
| after | the same, less busy | 15.6; 14.9 s | 25 s | 5 |
| after | 10 cores of a contended virtual machine | 35.1; 21.4 s | 55 s | 42 |
| after | the same | 23.4; 19.7 s | 35 s | 25 |

Slots without late frames or hand-offs had a p99 of 14.2 to 16.4 s. Phone processes fell 0.14 s behind in the third run, and 0.2 to 0.6 s in the others. When the reserve joins, the drain time needs about three slots to follow, and some hand-offs are late until then.

## Rolling blackouts

These runs include the sweeps of [several-layers.md](several-layers.md). Each has 15% slow validators and two blackouts, and passed its check.

| validators; phones | host | p99 around the cuts | between them | phones' lag |
|---|---|---|---|---|
| 15; 15,000, one death in each layer, before the sweeps | 8 cores of a busy machine | 34.8; 29.7 s | 14.7 to 22.5 s | 0.2 s |
| the same, with them | the same | **22.9; 21.2 s** | **13.6 to 14.2 s** | 0.2 s |
| 24; 30,000 (`rolling-blackouts.toml`) | the same | 33.7; 24.4 s | 15.6 to 33.3 s | 2.2 s |
| the same | 22 cores of a contended virtual machine | 39.0; 24.4 s | 15.0 to 24.3 s | 0.7 s |
| the same, with seed 6 | the same | 40.9; 24.4 s | 15.0 to 27.5 s | 0.5 s |

The targets of 29 and 19 s hold where one entry of four or five fails. They were missed at the first cut of the larger runs, which takes three of seven entries, so that the others go from 4,300 to 7,500 phones. The slots were lost to late frames and failovers, not to replies.
No host was quiet: the virtual machine's CPUs waited for their host for longer than they ran. So I do not know how much of that miss is the product's, and a quiet run of `rolling-blackouts.toml` is the next step.

## On a quiet machine

Three later runs of `rolling-blackouts.toml` at 99e4bca8, on 22 cores of a quiet machine, had a p99 of 23.10, 23.35 and 23.13 s at the first cut, and 23.90, 23.72 and 23.72 s at the second. From the fourth slot after a cut it was at most 14.74 s.
So the misses above came from the hosts' lack of CPU time. Every record passed its check.
