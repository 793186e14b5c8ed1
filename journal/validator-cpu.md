# A validator's CPU time on one machine

## Problem

With all 240 validators of `payout-deadline.toml` on 32 cores without AVX-512, the p99 was 15.8 to 16.6 s against a target of 15.5 s, and the validators used 13.9 to 15.6 cores against 12
([before](where-the-time-goes.md#on-one-machine)). Twelve cores are 500 ms for each validator and block. Each 10 ms of a block's verification delays the commit by about 75 ms, because 240 validators share 32 cores.

## Where the time went

These are from four cores of a busy Zen 5 machine with `GODEBUG=cpu.avx512bw=off`. 240 validators produced no block on four cores, so there is no profile at the full size.

| network | finding |
|---|---|
| 24 validators, blocks of 20,000 transactions | Aggregate signatures took 29% of the profile, execution with its trees 19%, and X25519 11% (at four times the design point's packets for each mix). |
| 60 validators, 200 payments a second | A validator with nothing to do still woke about 180 times a second and used 88 ms a slot. That is 2.1 cores for 240. |
| `BenchmarkPeakBlock/60000/ReceiveChunks`, after the first change below | Bucket additions 32%, summing the buckets 5%, decompressing `R` 18%, the challenges 5%, execution and trees 33%, parsing 4% |

## Limbs as doubles

[The first AVX2 kernels](avx2-kernels.md) split an element into ten limbs for the 32-bit multiplier. They rejected floating point because twelve limbs need 144 exact products. But a product need not fit one double:
one FMA rounds it to a multiple of 2^51, and a second one gives the exact remainder. With the right constants added, both halves can be summed as integers. The idea is that of Emmart, Zheng and Weems (ARITH 2018), rebuilt here without the paper.

AVX2 thus has the five limbs of IFMA, and the generator's bounds cover both. Limbs are signed, so that two products share one pair of constants. The constants of a column are tracked at generation time and cost one addition.

| instructions for four lanes | ten limbs | five doubles | and operands in registers |
|---|---|---|---|
| bucket addition: arithmetic; moves | 1,872; 485 | 1,313; 337 | 1,313; 400 |
| its loads; its stores | 882; 315 | 718; 122 | 458; 145 |
| ten squarings: all; loads | 1,875; 546 | 1,473; 506 | 1,517; 267 |

The roofline of a bucket addition is 328 cycles on four pipes, where it was 468. AVX2's FMA overwrites an operand, so each product also needs a copy.

## What each change gains alone

Zen 5 with AVX-512 off, on a busy machine. Each figure is a median of seven alternating runs, and a range covers three such series.

| change | work | before | after |
|---|---|---|---|
| Limbs as doubles | a signature in an aggregate of 2,048 | 5.1 to 5.7 µs | 4.2 to 4.7 µs |
| | eight X25519 operations | 144 µs | 113 µs |
| An operand that is read twice stays in a register | a signature in an aggregate of 2,048 | 4.2 to 4.7 µs | 3.9 to 4.2 µs |
| The ladder skips the upper four lanes if they are unused | four X25519 operations, about what a mix collects in its 4 ms | 109 µs | 46 µs |

A validator answers 24 pings a second, and each took three wake-ups under the link emulator. The link tests now move towards multiples of 0.5 s in network time, so that a round's pings share theirs.
The suspension detector's runtime timer became a [grid timer](transport-wakeups.md). These are single runs with 60 validators, whose context switches are more reliable than their times.

| for each validator and slot | before | aligned pings, and the ladder | and the grid timer |
|---|---|---|---|
| context switches | 2,490 | 2,222 | 2,028 |
| CPU time | 166 ms | 136 ms | 126 ms |

Aligned pings have a cost. A failure is now noticed by all validators at one time, 0 to 0.5 s after it, where their phases were spread. While the phase moves, an interval is up to 20 ms shorter or longer.

## The design point

d2dad628 ran alternately with the same commit without these changes, on a 32-core Zen 3 machine. It lacks the operands in registers. The scenario was `payout-deadline.toml` with phases of 10 and 70 s.
Every run confirmed all 213,540 payments and passed the record check. The columns are in the order of the runs.

| | without | with | without | with | without | with |
|---|---|---|---|---|---|---|
| time that the virtual CPUs waited for the host (s) | 232 | 141 | 94 | 72 | 1.3 | 1.3 |
| all validators (cores) | 17.42 | 13.41 | 15.21 | 13.03 | 13.30 | 11.90 |
| p50 (s) | 12.42 | 10.86 | 11.30 | 10.63 | 10.54 | 10.21 |
| p99 (s) | 18.27 | 15.86 | 16.58 | 15.84 | 15.53 | 15.21 |
| commit, from the slot boundary (s) | 5.37 | 4.40 | 4.65 | 4.57 | 4.21 | 3.94 |
| late frames | 867 | 53 | 358 | 49 | 32 | 2 |
| the largest validator (MB) | 175 | 176 | 177 | 177 | 176 | 176 |

The host's contention fell from run to run, which favours the second of each pair. Only the last pair is a fair comparison: 1.4 cores and 0.3 s. That one run meets both targets, and the two on a contended host miss both.
I had predicted 2.5 cores from the instruction counts.

## Tried, and not kept

| attempt | result |
|---|---|
| Profile-guided optimisation, with the validators' merged profiles | 130 to 231 ms for a block against 131 to 143 ms, three runs each. Most of the time is in assembly, and the first build of that benchmark took 60 s of CPU time. |
| A longer lookahead of the instruction scheduler | 1 to 18 instructions were alike, and 8 is used. At 64 the spills cancelled the whole gain. |
| Loading every operand that is read again within 20 instructions | 389 loads, but more spills, and slower than with 8 |

## Not built

All figures are derived.

| idea | saves | why not |
|---|---|---|
| One sum of the keys over the block, with a random factor for each section | 13% of the signatures | Its buckets take 3.9 MB for each validator, and it ends after the last lane. |
| Digits of 9 bits | nothing | The larger sum of the buckets costs what the fewer additions save. |
| Squarings that stay in floating point between carries | 13% of the decompression, or 1% of a validator | It needs a second set of bounds, and only two pipes on Intel CPUs could run it. |
| Keys with more precomputation | nothing | They are already stored decompressed, and multiples do not reduce the bucket additions. |
| An emulator that does not poll an idle socket | about a sixth of an idle validator's wake-ups | It would improve the benchmark's figure and no real validator. |

No change reduces the datagrams, and the IFMA kernels are unchanged.

## Checks

The generator fails if a sum could leave its binade, or if a double is used as an integer. `TestFieldKernelsAtLimbBounds` now gives AVX2 the same limbs of up to 2^60 as IFMA, and those that become ±2^50.
Run once at b63e07a2, with no difference from the libraries: 100,000 random inputs each for X25519, public keys and decompression, and 545,000 signatures in 400 aggregates, half of them with one altered bit.
The kernels have run on Zen 3 and Zen 5 only. A CPU with AVX2 but no FMA now uses the libraries.
