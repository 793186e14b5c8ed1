# Signature batches without AVX-512

## Problem

The first run on an idle 32-core machine was meant to confirm the design point, and it collapsed: one minute of peak load
(`scenarios/ablation/peak.toml`) gave a p99 of 105 s at 24.9 cores. That machine was a Zen 3, which has no AVX-512, and 68% of the
validators' profile was curve25519-voi's batch verification. Its 18 µs per signature is 13 cores at 720,000 checks a second, more when all
cores are busy, and all of it falls between the first hand-off and the prevote. A late block then makes the next one larger.

The plan had assumed 13 µs for the library and treated it as a fallback that needs only to be correct.

## Options

| option | cost per signature |
|---|---|
| curve25519-voi, as before | 17 to 18 µs, measured |
| the same with cached keys | Not possible: its API cannot build a point from coordinates, and its expanded keys hold precomputed tables, too large for 600,000 accounts. |
| own bucket method on circl's field arithmetic (chosen) | about 10 µs on paper: one square root at 3.5 µs, and 43 additions at 0.13 µs |
| four-lane AVX2 kernels | 5 µs, [built later](avx2-kernels.md). The check below remains for other CPUs and for small batches. |

The library takes two square roots per signature, although the ledger already caches each key's x coordinate. The new check takes one, adds affine points
(7 multiplications), merges the terms of one key, and works on 8,192 signatures at a time, not 1,024. These four were not measured apart.

It can only accept. A batch that fails for any reason goes to the library, so every rejection is still the library's. A bug that made it always fail would thus change no verdict,
and `TestPortableCombinationAloneDecidesCorrectly` exists to catch that.

## Results

Idle Zen 3, `go test -bench Verify/library ./internal/curve`, µs per signature in three alternating runs:

| batch | before | after |
|---|---|---|
| 4,096 | 17.9, 18.1, 16.7 | 12.7, 11.5, 11.5 |
| 30,000 | 18.0, 17.1, 16.5 | 11.2, 11.1, 10.9 |
| 4,096 with one invalid | 29.3, 25.0, 23.9 | 35.9, 38.1, 34.9 |

The gain is 35%. (The commit's subject says "halve"; it compared two noisy runs.) The price is the last row: a batch with a bad signature is checked once more.

On that machine `payout-deadline.toml` no longer collapses (p99 29.6 s; 45% of the baseline's payments stayed unconfirmed). That comparison with the baseline includes every other change since, but the
collapsed run above already had the fixes for stalls.

**The one-machine targets for latency and CPU are still missed without AVX-512.** The last stripe is checked 2.3 s after the hand-offs, because 240 validators need
at least 240 × 30,000 × 11 µs = 79 core-seconds at once, which is 2.5 s of the whole machine. Under that load a signature took about 18 µs, probably because the 32 virtual cores are
hardware threads. Sharing verdicts between the processes would remove the cost, but the benchmark would then no longer measure validators.
