# Baseline

Commit `5575716` is the first on which both `small.toml` and `payout-deadline.toml` were run and passed the record check: every payment had a verified outcome, none executed twice, money was conserved and all validators held one chain. Later versions are measured against it.

It is not a naive first version. The plan was `poisson` first and `slotted` later, but the two differ in three small functions (`internal/mix/timing.go`), so both were written at once and the baseline already runs `slotted`, streamed hand-offs, vote collectors and the IFMA kernels. The gain of each of those is measured by turning it off, in its own entry.

One run each, on one 32-core AMD EPYC VM that was also compiling and testing other things (load average up to 290 in the second run):

| | `small.toml` | `payout-deadline.toml` |
|---|---|---|
| validators, phones | 24, 6,000 | 240, 60,000 |
| payments, all confirmed | 43,287 | 433,050 |
| p50 / p99 / p99.9 | 11.3 / 17.4 / 21.5 s | 16.0 / 68.9 / 75.4 s |
| block interval, p50 / max | | 10.0 / 13.7 s |
| commit after the slot boundary, p50 | | 5.6 s |
| validator CPU, largest process | | 14.3 cores, 171 MB |
| ledger ingress per validator | | 0.42 MB/s |
| phone data | | 1.63 MB/h |

## What the first full run showed

The p99 of 69 s was not the protocol's steady state. For 170 s the run confirmed nearly every payment one slot after it was offered. Then the machine stalled for a few seconds, and recovery took a minute:

- Phones took the stall for a dead entry, and 8,000 of them began handshakes at once. The handshakes starved the phone processes, which made more phones time out. Delayed samples also inflated their RTT and clock estimates, so 100,000 frames missed their boundary.
- The egress pacer allowed 8 ms of uplink per tick. With ticks 50 to 200 ms late, a validator sent at a fraction of its link rate.
- 660,000 of 705,000 mesh retransmissions were spurious.

None of these appeared with 24 validators, or in any package's own tests. All three are feedback loops that need CPU starvation to start, so a noisy machine was the better test. The fixes are in the entries on the phone link, the egress scheduler and the mesh.

## Alternating runs on `small.toml`

5575716 and fa83b87 ran the whole scenario alternately, baseline first, with no warm-up, on an otherwise idle 32-core AMD EPYC VM with AVX2 and no AVX-512. Every run confirmed all 43,287 payments and passed the record check.

```sh
go build -o bin/mixledger ./cmd/mixledger
bin/mixledger bench scenarios/small.toml --out runs/small
```

| | 5575716 | fa83b87 |
|---|---|---|
| p50 (s) | 11.26, 11.24, 11.22 | 8.19, 8.17, 8.20 |
| p99 (s) | 17.41, 17.36, 17.26 | 13.13, 13.11, 13.15 |
| p99.9 (s) | 21.80, 21.34, 20.02 | 13.72, 13.84, 13.74 |
| maximum (s) | 26.37, 30.85, 27.75 | 19.28, 22.48, 20.44 |
| commit after the slot boundary, p50 (s) | 2.99, 2.99, 2.99 | 1.80, 1.80, 1.80 |
| all validators (cores) | 1.05, 1.00, 1.00 | 0.52, 0.58, 0.54 |
| the largest validator (MB) | 48, 48, 48 | 70, 69, 69 |
| ledger ingress per validator (kB/s) | 39.0, 38.5, 39.1 | 20.3, 20.3, 20.3 |
| all phones (cores) | 0.51, 0.51, 0.50 | 0.40, 0.41, 0.40 |
| phone data (MB per online hour) | 1.089, 1.088, 1.087 | 0.601, 0.601, 0.601 |

Memory is the one figure that got worse, by 43%. The baseline has only IFMA kernels, so it used the portable libraries on this machine while fa83b87 used its AVX2 kernels; the CPU gain includes that difference.

An earlier comparison cut the peak to 60 s. Its p99 was 13.11 to 13.15 s for ed49e7c and 17.31 to 17.39 s for 5575716.

## The finished system

The code of e01b21e8, release 0.4.0 and the baseline ran `small.toml` in one alternating series, beside other scenarios on cores of their own. All confirmed the 43,287 payments.

| | 5575716 | 0.4.0 | e01b21e8 |
|---|---|---|---|
| p50 (s) | 11.31, 11.34, 11.34 | 8.35, 8.41, 8.40 | 7.95, 8.00, 7.98 |
| p99 (s) | 17.39, 17.47, 17.50 | 13.30, 13.37, 13.35 | 12.93, 12.96, 12.95 |
| all validators (cores) | 0.78, 0.90, 0.93 | 0.44, 0.52, 0.54 | 0.44, 0.48, 0.45 |
| the largest validator (MB) | 48, 47, 49 | 73, 71, 71 | 77, 82, 80 |
| phone data (MB per online hour) | 1.089, 1.090, 1.092 | 0.602, 0.608, 0.602 | 0.389, 0.389, 0.389 |
| frames that miss their slot | | 0, 1, 18 | 57, 0, 2 |
