# AVX2 kernels for signatures and X25519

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
