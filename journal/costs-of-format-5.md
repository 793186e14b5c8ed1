# The costs of format 5

## Problem

Format 5 changes the ledger's rules and the wallet, and other changes since 0.4.0, such as the [guard exit](guard-exit.md), are on the path of a payment too. The guard's runs on an overloaded machine
had p99 values from 13.5 to 33.1 s with and without it, which could neither show nor exclude a regression.

## Method

406d9f0 (0.4.0, format 4) and 3a46d4f3 (format 5) ran the whole of `small.toml` alternately, 406d9f0 first, three times each and with no warm-up. The machine was an otherwise idle 32-core AMD EPYC
virtual machine, and the output directory was on ext4. The scenario has 24 validators, 6,000 phones and a peak of 300 payments per second.

```sh
go build -o bin/mixledger ./cmd/mixledger
bin/mixledger bench scenarios/small.toml --out runs/small
```

## Results

Every run exited with status 0, passed the record check and confirmed all 43,287 offered payments. None was rejected or left without an outcome. Each cell lists the runs in order.

| | 406d9f0 | 3a46d4f3 |
|---|---|---|
| p50 (s) | 8.211, 8.200, 8.201 | 8.210, 8.180, 8.191 |
| p99 (s) | 13.153, 13.135, 13.141 | 13.138, 13.117, 13.134 |
| p99.9 (s) | 14.01, 13.72, 13.88 | 13.81, 13.88, 13.72 |
| maximum (s) | 22.50, 23.30, 22.92 | 20.79, 22.83, 19.12 |
| commit after the slot boundary, p50 (s) | 1.83, 1.83, 1.82 | 1.82, 1.81, 1.82 |
| all validators (cores) | 0.74, 0.68, 0.67 | 0.67, 0.65, 0.69 |
| the largest validator (MB) | 71.4, 72.1, 72.0 | 72.9, 73.5, 72.3 |
| ledger ingress per validator (kB/s) | 23.6, 23.6, 23.6 | 23.1, 23.6, 23.1 |
| all phones (cores) | 0.55, 0.54, 0.51 | 0.54, 0.51, 0.54 |
| phone data (MB per online hour) | 0.601, 0.602, 0.602 | 0.602, 0.602, 0.601 |
| virtual CPUs waiting for the host (s in a run of 207 to 208 s) | 5.7, 1.0, 1.0 | 2.9, 1.6, 1.1 |

The ranges of latency, CPU time and phone data overlap, so these runs show neither a cost nor a gain. Memory is the one figure that is worse in every run: the median is 0.9 MB, or 1.2%, higher.

Both commits use more CPU time than the 0.52 to 0.58 cores of [fa83b87](baseline.md#alternating-runs-on-smalltoml), and more ledger ingress than its 20.3 kB/s. That commit ran on another virtual machine and
not alternately with these, so the cause is unknown.

## What was not measured

- `payout-deadline.toml` was not part of this comparison. It is limited by CPU time on one machine, while `small.toml` uses under 2 of 32 cores. A small cost for each transaction could show there and not here.
- The scenario has single payments only, with no lists, carried payments or faults.
- The runs compare two commits, and do not give the cost of any one change. Commits after 3a46d4f3 were not timed.
