# 36 bytes a payment: half-aggregation and columns

## Problem

Every validator uploads about one block, so on 20 Mbit/s links a block's bytes are the floor of its latency. A payment took 82 B, of which 64 B were the signature.
Streaming had hidden that time behind the mix, and had to go because it showed arrival times.

## Options

| encoding of 30,000 single payments | B each | exits have executed, from the hand-off | commit |
|---|---|---|---|
| packed transactions, full signatures | 72.8 | 1.63 s | 1.88 s |
| half-aggregated, varint fields (on paper) | 39 to 41 | | |
| **half-aggregated, Golomb-coded columns** | **35.9** | **0.93 to 0.95 s** | **1.25 to 1.28 s** |

The times are from `BenchmarkPeakBlock` ([method](block-pipeline.md#method)), with 30,000 accounts that each pay once at sequence number 0, which flatters the columns.
With 20-bit recipients a test holds a payment under 38 B, and a sequence number near 1,000 adds about 1.3 B.

Sequence numbers are stored although the state nearly implies them. Exits and auditors read old blocks without the state of that height, a transaction's ID
needs the number, and numbers may now be skipped. Omitting them would save 1 to 4%.

## The construction

The scheme is the Fiat-Shamir one of Chalkias, Garillot, Kondi and Nikolaenko (ePrint 2021/350). Only the paper's abstract and introduction were available here.
The construction was read from the authors' implementation (`novifinancial/ed25519-dalek-fiat`, `aggregated_signature.rs`, `ScalarSize::Half`) and from the draft BIP for
half-aggregation of BIP 340. As in the former, every coefficient depends on a hash of all challenges. There are three differences:

- Coefficients have 126 bits, not 128, because the multiscalar kernels halve their work below 2^126. A forger's attempt succeeds with probability 2^-126, as in the batch check.
- They come from one SHAKE128 stream with a domain, not from a hash for each index.
- The equation is multiplied by the cofactor. Without that, a payer could sign with a point of mixed order that ZIP-215 accepts, and make an honest proposer's block invalid.

No outside test vectors exist for these choices. The tests compare both backends with a reference on another library, and include ZIP-215's 196 small-order cases.

| µs a signature, one noisy run | kernels | portable |
|---|---|---|
| batch check of 4,096 | 1.6 | 9.6 |
| aggregate check of 512 / 2,048 | 1.9 / 1.9 | 14.3 / 11.0 |
| aggregating 2,048 | 0.4 | 0.7 |

## What it costs

- An aggregate cannot be split. A proposer must check every signature before it aggregates, and a body may hold nothing that does not execute, or readers would need a list of exceptions.
  The only drop that selection could not foresee was a payment whose key the same block replaces. Office transactions therefore go first, and the builder omits the accounts that they name.
- A section has a fixed cost of about a hundred signatures, so a faulty proposer could send one section per payment. A chunk may have only one section per 1,280 transactions, plus one.
- A block no longer holds a payment's own signature. An auditor verifies its section.

Exits could aggregate too, which would halve the hand-offs. That was not built: the proposer could then neither remove duplicates nor hide which transactions shared an exit.
