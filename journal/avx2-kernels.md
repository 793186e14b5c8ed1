# AVX2 kernels for signatures and X25519

The ten limbs described here were later [replaced by five doubles](validator-cpu.md#limbs-as-doubles). Commit 406d9f0 has them.

## Problem

With 240 validators on one 32-core Zen 3 machine, checking the blocks' aggregates was 70% of all CPU time and 3 s of the p99. The
[portable check](portable-signatures.md) takes 11 to 12 µs a signature there, and most home machines also lack AVX-512 IFMA. The goal was half of that.

## Roofline

A signature in a section of 2,560 needs one square root (about 250 squarings) and 48 bucket additions of 7 multiplications each. Zen 3 issues four 256-bit
instructions a cycle, two of them `VPMULUDQ`. In ten limbs of 25.5 bits a multiplication is about 240 instructions and a squaring 150, fewer than half of them multiplications, so the
limit is the number of instructions. The floors assume 3 GHz; we did not measure the clock.

| Per signature, aggregate of 2,048 | Arithmetic instructions for four lanes | Floor | Measured |
|---|---|---|---|
| 48 bucket additions | 48 × 1,872 | 1.9 µs | 3.0 µs |
| decompressing `R` | about 43,000 | 0.9 µs | 1.1 µs |
| summing the buckets, 0.81 ms a batch | | | 0.4 µs |
| hashing and scalars, by subtraction | | | 0.6 µs |

A bucket addition also has 485 vector moves, mostly spills, because AVX2 has 16 registers.

## Options

| Option | Estimate or result |
|---|---|
| AVX2 bodies for the existing kernels (chosen) | 15 cycles a multiplication on paper |
| fused `MULX`/`ADX` routines | about 40 cycles a multiplication on paper; not built |
| floating-point limbs with FMA | 144 products on two pipes, 18 cycles on paper; not built |
| digits of 9 or 11 bits | 49 and 61 additions a signature against 52, counting the sum of the buckets; not built |

The memory format stays eight lanes of five 51-bit words. Each kernel tests one flag, and its AVX2 body runs twice, splitting the words
into limbs on loading and joining them on storing. That costs about 110 instructions an addition. In return, all batch logic, the formulas and
the generator's overflow checks are shared, and X25519 and SHA-512 came with the signatures. The IFMA bodies have the same sequence of vector instructions as before.

## What each change gains alone

Zen 3, µs per item. "One core" is the minimum of 3 to 30 runs; "32 cores" is the mean of 32 simultaneous processes, as the median of three runs.

| Change | Work | One core | 32 cores |
|---|---|---|---|
| AVX2 bodies, schoolbook multiplication | aggregate of 2,048 | 11.9 to 5.2 | 16.7 to 9.1 |
| | expanding a key | 4.6 to 1.15 | |
| | X25519 | 38 to 20 | 54 to 33 |
| | X25519 public key | 11.9 to 5.6 | |
| Karatsuba multiplication, with common subexpressions, later carries and 32-byte spill slots (not measured apart) | aggregate of 2,048 | 5.16 to 5.07 | 9.3 to 8.9 |
| | X25519 | 19.8 to 20.2 | 32.7 to 32.9 |

The goal is met on one core (2.3 times) and narrowly missed with all cores busy (1.9 times). The probable cause is that the virtual cores are hardware threads:
scalar code leaves pipes idle for its sibling, and the kernels do not.

## Wrong guesses and failures

- We expected 10% from Karatsuba's method. It removed 8% of the arithmetic but added spills, and gained 2 to 5%. The X25519 ladder became 2% slower on one core.
- Weighting the register allocator's preference for memory operands from 0 to 300 changed instruction counts by 3% at most.
- Small batches lose. Eight signatures checked in lanes take 30 µs each against the library's 27, and a combination only ties at 64 (18 against 20 µs).
  Eight lanes of X25519 take as long as four library calls. The libraries therefore keep fewer than 64 signatures and fewer than 5 other items.
- The first SHA-512 body contained an AVX-512 rotation, and every test passed, because the development machine has AVX-512. `TestAVX2BodiesUseOnlyAVX2` now reads the assembly.

## Checks

On a CPU with IFMA, `TestAllWithoutIFMA` runs the package's tests again on the AVX2 bodies, including the ZIP-215 edge cases and limbs at their bounds.
Run once on AVX2, with no difference: 100,000 random inputs each for X25519, public keys and decompression against the libraries, and 527,000 signatures in 400 batches and aggregates,
half of them with one altered bit. The kernels have run on Zen 3 and Zen 5 only.

## What is left on one machine

A profile of `ablation/peak.toml` on a 32-core Zen 3 gave about 550 ms of CPU for each validator and block, where the target of 10 cores allows 417 ms.

| work | ms | what could be saved |
|---|---|---|
| aggregate signatures | 245 | See below |
| execution and hashing | 65 | SHA-256 was 45 ms of the profile, 19 of them around the library's block function |
| pairings, mostly for 14 stripes | 29 | About 20 ms with a second, cheaper signing key. Not built |
| the rest: kernel, scheduler, link emulator, mix, disk | 210 | No function above 6% of the whole |

A kernel for the SHA extensions now hashes two messages at once. With AVX-512 off on a busy Zen 5, a message of 48 B takes 49 ns and not 107, and a tree node 77 ns and not 136.
That should be 4% of a validator, but three alternating runs did not resolve it: 13.54, 12.13 and 12.62 cores before, 12.73, 12.55 and 12.49 after, with a p99 of 16.64, 16.11 and 16.40 s against 16.37, 16.32 and 16.21 s.

One multiscalar sum over the whole block, with 11-bit digits, would need 30% fewer point additions. Its buckets are 3.9 MB for each validator, so on a shared machine they would come from main memory.
Adding the sections' equations without random factors would keep the short coefficients, but errors in different sections could then cancel. Neither was built, and 10 cores are out of reach without AVX-512.

The kernel's first version also sent single hashes through its queue. A node of a proof then took 512 ns and an allocation; with the library it takes 96 ns.

## The design point with bounded phone timers

f4269c2 (0.2.0) and 132236b, which removes [the loop in the phone workers](cpu-shortage.md#the-loop-in-the-phone-workers), ran `payout-deadline.toml` alternately on one 32-core AMD EPYC VM with 128 GiB and the AVX2 kernels, with no warm-up. All six runs confirmed all 433,050 payments and passed the record check. The columns are in the order of the runs.

| | f4269c2 | 132236b | f4269c2 | 132236b | f4269c2 | 132236b |
|---|---|---|---|---|---|---|
| p50 (s) | 11.50 | 11.00 | 11.07 | 10.95 | 11.24 | 10.90 |
| p99 (s) | 16.59 | 16.02 | 16.16 | 15.95 | 16.36 | 15.94 |
| p99.9 (s) | 22.22 | 16.69 | 22.43 | 16.60 | 22.93 | 16.65 |
| maximum latency (s) | 26.88 | 27.05 | 28.46 | 26.07 | 27.94 | 27.78 |
| longest block interval (s) | 12.74 | 12.41 | 12.22 | 12.27 | 12.30 | 12.33 |
| wall time (s) | 248 | 240 | 239 | 239 | 240 | 240 |
| CPU time, measured by the host (s) | 3,842 | 3,871 | 3,287 | 3,819 | 3,423 | 3,776 |
| time that the virtual CPUs waited for the host (s) | 54.0 | 8.3 | 4.2 | 4.6 | 10.8 | 4.9 |
| all validators (cores) | 14.04 | 13.71 | 12.52 | 13.44 | 13.32 | 13.38 |
| the largest validator (MB) | 137 | 141 | 135 | 141 | 135 | 141 |
| highest egress of a validator (Mbit/s) | 2.6 | 2.9 | 2.6 | 2.8 | 2.6 | 2.9 |
| all phones (cores) | 3.06 | 4.07 | 2.79 | 4.02 | 2.94 | 3.97 |
| all phones (GB) | 6.2 | 8.5 | 5.8 | 8.9 | 6.0 | 8.7 |
| longest lag of a phone worker (ms) | 104 | 90 | 64 | 99 | 98 | 103 |
| late frames, at 202 s | 9,664 | 438 | 393 | 455 | 423 | 414 |
| phone data (MB per online hour) | 0.585 | 0.628 | 0.576 | 0.632 | 0.579 | 0.629 |
| the proposer's lateness rank, over 14 blocks | 0.57 | 0.41 | 0.57 | 0.42 | 0.51 | 0.59 |

By the medians, 132236b lowers the p99 by 0.4 s, about the range of f4269c2's own runs, and the p99.9 by 5.8 s. It still misses the targets of 15 s and 10 cores. Its phones use 37% more CPU time, 45% more memory and 9% more data, and the whole run 12% more CPU time.

The host withheld little CPU time: 4 to 54 s a run, against 2,185 to 6,157 s when [b335f7d failed](cpu-shortage.md#the-design-point-on-a-contended-host). These runs therefore do not test the change under that contention.

They replace these earlier alternating runs of c7ba445, with the same scenario and kernels, in `docs/performance.md`:

| | target | c7ba445 | f4269c2 |
|---|---|---|---|
| p50 (s) | | 10.84, 10.90, 10.91 | 11.31, 11.42, 11.17 |
| p99 (s) | 15 | **15.90, 15.95, 15.96** | 16.52, 16.62, 16.30 |
| p99.9 (s) | | 16.64, 16.66, 16.63 | 22.45, 22.27, 22.42 |
| all validators (cores) | 10 | **13.1, 13.3, 13.6** | 13.6, 14.0, 13.2 |
| the largest validator (MB) | 250 | 142 | 137 |
| phone data (MB per online hour) | 0.65 | 0.628 | 0.583 |
| all phones, with their emulated links (cores) | | 3.9 | 2.9 |
| the proposer's lateness rank, over 14 blocks | 0.5 | 0.41, 0.56, 0.50 | 0.45, 0.51, 0.54 |
