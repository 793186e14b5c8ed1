# The benchmark harness

All figures are from one 32-core AMD EPYC VM that other builds and tests were using at the same time (load average 40 to 250), so the times are upper bounds. Each is from a single run.

## Problem

The same scenario must run on one machine and on hundreds, with no control channel between them, with hosts that lose power or disappear, and with a record that is small enough to copy back. The record must also be trustworthy: a harness that shares a bug with the ledger, or hides its own overload, proves nothing.

## One form, not two

A run on one machine is a plan with one host. The only branches are when the load starts (one host can watch its phones connect; several take a fixed warm-up) and when the run ends. Phones, faults, disk reading, the merge and the checker are the same code. The several-host form passed on its first run on loopback, with no change after the one-host form had passed.

Everything random follows from the seed, with a separate stream per purpose. Each worker generates the whole workload and keeps its own senders, so the payments are the same for any number of hosts. That costs 0.23 s per worker at 433,050 payments and 3.8 s at 4.3 million. Per-worker Poisson streams would be cheaper but would make the workload depend on the host list; I did not build them.

Account keys derive from one secret, so the network file is 135 KB at 60,000 and at 600,000 accounts, where the allocation alone would be 24 MB. In exchange each validator host derives the keys: preparing a plan, which does the same, took 3.8 core-seconds at 60,000 accounts and 24 at 600,000.

## How a host knows that the run is over

| option | cost | verdict |
|---|---|---|
| Wait for `drain_s` | 400 s after a 180 s load | Kept only for churn, where an idle chain proves nothing. |
| Stop when the local entries see no phones | A middle-layer host never sees phones, and an entry that stops early breaks the others. | Not built. |
| Phone hosts post a final transaction | Puts traffic in the ledger that the scenario did not offer. | Not built. |
| Stop after *n* empty blocks that follow the load and the faults | With *n* = 3 and a 40 s load, the phone-only host finished at 57 s and 66 s in two runs, and all three validator hosts at 88 s in both. | Chosen. All hosts see the same blocks, so they stop together. |

If the rule stops too early, the result is `no_outcome` and a failed run, never a false pass.

## Size of the hosts' output

Measured on synthetic results with the real workloads, random transaction ids and latencies uniform over 12 s.

| form | 433,050 payments | 4,319,306 payments |
|---|---|---|
| The record itself (`payments.jsonl` + `ledger.jsonl`) | 157 MB | 1,587 MB |
| Only id, outcome and latency from the phones, with the rest regenerated from the seed; gob and gzip | 17.7 + 21.3 MB | 177 + 219 MB |
| `--digests`: latencies only, and an additive hash of the outcomes per worker on both sides | 1.1 MB | 11.4 MB |

The 32-byte ids are incompressible and make up most of the second row, so only dropping them helps further. Digests find any difference between the phones and the ledger but cannot name the payment, and they leave no ledger for a separate checker, so they are off by default. Merging the full form took 5.3 s and 356 MiB at the smaller size, and 77 s and 3.6 GiB at the larger (4 threads; the peak includes the generator of the synthetic input).

## What the checker compares

Looking for a repeated transaction id misses the worst duplicate: a phone that crashes, forgets a signature and signs the same payment again under a new id. So the checker pairs payments and ledger outputs one to one, as multisets, and any output left over is a duplicate. It re-executes the ledger with its own few lines and no import of the ledger package. The certificates are verified again from the bytes on disk, and the quorum rule is applied by the checker, not by the code that built them. Its tests forge a fork, a certificate of exactly two-thirds, both kinds of duplicate, false confirmations, a lost payment and balances that are wrong but sum correctly.

## Exact commit times from coarse polling

Validators are polled every 2 s, which cannot resolve a block interval of 10 s against a limit of 12 s, and polling 240 processes faster would disturb what is measured. A status has the commit's offset from a slot boundary, and the boundaries are known, so the poll only has to pick the slot. The first run reported intervals of 9.99 s and 10.06 s this way.

## Mistakes

- **A restarted host would have reused keys as new.** The first version deleted a host's data after any orderly exit, SIGTERM included, and a host without data installed its validators as never having signed. Stopping and restarting a host, or replacing a machine, could therefore have made honest validators sign twice at one height. I found it by reading, not by a failure. An interrupted host now keeps its data, and one that starts empty after the load has begun starts as wiped. A run with one host killed, one terminated and one replaced, each holding a quarter of the validators, passed (561 payments, longest block interval 16 s).
- **Counters included the warm-up.** In the first 240-validator run, 11,341 frames were late before the load had run for 5 s, while 60,000 phones connected, and 1,266 in the next 120 s. The total said nothing about the steady state. Counters now start with the load.
- **Closed clients took their counters with them**, so under churn "packets sent" was 7,563 against 17,287 frames at the entries.
- **The harness did not show its own overload.** In that same 240-validator run, on an overloaded machine, five of 15 workers grew from about 0.35 GB to 1.2 to 1.6 GB, and late frames rose from 12,700 to 115,000. In the one profiled worker, handshakes took 22% of the CPU time and onions 12%. The p99 was 69 s and nothing in the summary pointed at the workers. It now reports how far they fell behind their schedule.
- I assumed that a token costs 1 ms. Under load it cost 1.7 ms, which is 100 core-seconds before 60,000 phones can connect.

## The backlog invariant

A record does not show what a proposer had, so "executable transactions wait" is inferred: a phone that had a payment a slot before four consecutive blocks, and got nothing into them, has a transaction at its lowest open sequence number. One block would not do, because a phone resends only every few slots.

On the old selection, `halt-backlog.toml` cut to 360 s broke both rules in 16 of 17 runs of blocks, with blocks down to 9% full. On the new one, with 9 validators and 3,000 phones, one run each:

| scenario | overdue at the peak | gone after healing | violations |
|---|---|---|---|
| `halt-backlog.toml` (120 s) | 19,793 | 33 s | none |
| 1 minute, 64 KiB blocks | 5,877 | 43 s | none |
| 5 minutes | 25,070 | 83 s | none |
| 15 minutes | 72,986 | 93 s | none |
| Bursts of ten times the capacity | | | none; eight blocks in a row are over 99.9% full |

A halt fifteen times as long takes only twice as long to drain, because a phone packs its queued payments into one transaction.
