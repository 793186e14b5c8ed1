# Shards without Merkle paths

## Problem

The uplink bounds when the slowest exit has the block. A shard took 1.21 B on the wire for each payload byte, and its Merkle path was half of that overhead.

## Decision

A compact shard carries a 16 B hash of its stripe's data instead of the path: 1.12 B per payload byte. It is still signed, so only the proposer can make a receiver allocate a stripe.
A forged payload is detected when the stripe is restored, and the receiver then needs a whole copy from one peer.

The forger is not identified. A faulty proposer can give an honest relay a forged shard, so excluding relays would let it exclude all of them. Instead, any validator that
has seen a corrupt stripe asks every proposer for paths for 360 blocks. One faulty validator can thus keep the network at its earlier speed, or delay about one block in 360.
