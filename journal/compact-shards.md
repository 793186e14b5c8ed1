# Shards without Merkle paths

## Problem

The uplink bounds when the slowest exit has the block. A shard took 1.21 B on the wire for each payload byte, and its Merkle path was half of that overhead.

## Decision

A compact shard carries a 16 B hash of its stripe's data instead of the path: 1.12 B per payload byte. Only the first 12 shards of a stripe carry that hash and the signature, and the other, bare, shards take 1.07 B.
A forged payload is detected when the stripe is restored, and the receiver then needs a whole copy from one peer.

The forger is not identified. A faulty proposer can give an honest relay a forged shard, so excluding relays would let it exclude all of them. Instead, any validator that
has seen a corrupt stripe asks every proposer for paths for 360 blocks. One faulty validator can thus keep the network at its earlier speed, or delay about one block in 360.

## Measurements

`BenchmarkPeakBlock` ([method](block-pipeline.md#method)): time from the hand-off until the last exit has executed. One run each unless a range is given, on a busy machine; differences under 50 ms are noise.
Changes to the executor landed between the first two columns, so their difference is not the shards' alone. The uploads are.

| case | Merkle paths | compact shards | and bare shards |
|---|---|---|---|
| 30,000 payments | 0.92 s | 0.88 to 0.92 s | 0.91 s |
| its largest upload | 1.97 MB | 1.92 MB | 1.85 MB |
| 150,000 payments | 3.61 s | 3.31 s | 3.22 s |
| its largest upload | 8.12 MB | 7.53 MB | 7.25 MB |
| 20 middles die | 0.97 s | 0.94 s | 0.87 s |
| 15% of validators on 5 Mbit/s | 1.10 s | | 1.03 s |
| 94 relays withhold | 2.21 s | | 2.26 s |
| one relay forges shards, first block | | 4.54 s | 4.17 s |

**A wrong guess** was a gain of 0.07 s for 30,000 payments. In the model that block is limited by the pacing of the hand-offs: a trace showed 11 stripes, mostly of 60 required shards and 15 spare ones,
so 18% of the shards were spare and not 11%. An uplink that empties sooner only flushes smaller stripes. Fewer spare shards in those (6 + `k`/10) would save about 17 ms on paper, and
often need a repair when 20 relays die; that was not built. Neither was any change to the pacing, whose cost is the proposer's transport CPU, which the model lacks.
