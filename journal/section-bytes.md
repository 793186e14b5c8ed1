# A payment's bytes in a block

## Problem

At 10,000 payments a second, each byte of a payment costs every validator 50 ms of uplink in a slot. A payment had 32 B of `R` and about 12.1 B of data, and the plan for a million phones
needs at most 12.

## Roofline

With a million accounts, of which a tenth pay in a block: order ID 56 bits, amount 10, sender's gap 4.8, sequence number 2, and the recipient 20 if uniform. That is 11.6 B. Exponential
Golomb codes wasted a bit on each of the two uniform columns and one on the size, which is nearly always 0. Recipients are not uniform, since shops receive many payments.

## Results

Each column may now have a fixed width, also 0. A repeated recipient is a reference to its first occurrence, if that makes the section shorter. `BenchmarkSection` has 2,560 payments:

| accounts; recipients | bytes of data before | after |
|---|---|---|
| 60,000; Zipf 1.1 | 11.50 | 10.55 |
| A million; Zipf 1.1 | 12.14 | 11.11 |
| A million; uniform, so only the widths gain | 12.14 | 11.66 |
| A million; Zipf 1.1, and sequence numbers up to 4,000 | 13.38 | 12.36 |

The last line is an old network's, and misses 12 B. In three alternating runs on a busy machine, encoding and decoding took the same time as before, within the spread of the runs. The encoder
now chooses a code from a histogram of bit lengths, which pays for its map of recipients.

## Not built

| idea | gain | why not |
|---|---|---|
| A 6 B order ID | 1 B | With 384 remembered IDs, one false conflict in 7 × 10^11 payments: one in two years at this load |
| Grinding the nonce until `R` holds a byte of the ID | 1 B | 256 curve operations for each payment on a phone, and it conflicts with codes that commit to a sale |
| The sequence number relative to the account's | up to 1.3 B | A block could no longer be read without the state before it |
| The packed form for lists | 22% of a sorted list | Two bytes a row are what bounds a block's work |
| Columns in a hand-off | 6 of 81 B | A hand-off is sent once, and holds one exit's share of a block. Its 64 B signatures cannot be aggregated before the builder has chosen the section |
