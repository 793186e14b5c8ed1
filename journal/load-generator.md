# Short runs on many machines, and a cheaper load generator

Figures are from one shared 32-core VM, one run each, with the packet format of 0.1.0.

## Problem

A run on 240 machines paid for a fixed warm-up of 40 s, for a start time that had to be chosen far ahead, and for six empty blocks (60 s) at the end. The results then had to be copied from every host, and were too large for that at full size. One run with 150,000 phones on eight hosts had committed no payment, for an unknown reason.

## Why no payment was committed

**The phone hosts ran out of ports.** Those machines have an ephemeral range of 16,384 ports, and each had 18,750 phones. Every worker failed to bind and exited. The 0.1.0 binary reproduces it there. Workers now choose their own ports, from 1,024 up, and a plan with more than 48,000 phones on a host is refused.

I had first ruled ports out, because this machine's range has 28,232, and blamed the third candidate below. It gives the same symptom, so it was a second bug and not the cause.

| candidate | test | result |
|---|---|---|
| Entries collapse under the handshakes of 1,875 phones each | 2,000 phones per entry on `home` links | All connect; p99 17.7 s |
| The phone hosts lack CPU at 2,344 phones a core | 6,000 phones on one core | p99 17.9 s |
| The command starts later than `--start` plus `--warmup` | The 0.1.0 binary, started 1 s after that | **No payment.** Phone hosts start no worker, and validators wipe themselves. |

A host that starts during the load takes itself for the replacement of a lost machine. That is right for one host, and silently fatal when all are late, as they are if copying a large plan or binary takes longer than the start time allowed for. `bench host` now warns at once, and `bench join` has no start time.

## Coordination

| option | verdict |
|---|---|
| Derive the plan on each host from a secret | Needs deterministic RSA key generation, which Go prevents on purpose, and still leaves the start time, the end and the copying. Not built. |
| One key directory, with a plan derived from it per scenario | The same three are left. Not built. |
| One host serves the plan, holds a barrier and collects the results | Chosen. The load starts at the first boundary at which every phone is connected, 20 s after genesis on loopback, and all stop 3 s after the last host has finished. |

The same 40 s scenario on four loopback hosts ended 88 s after the start of the load with three idle blocks, and after 56 s with the barrier. `prepare`, `host` and `merge` remain for runs in which the coordinator itself may lose power.

## CPU per phone

6,000 phones and 300 payments per second. Apart from tokens, the first profile had 27% of the samples in the scheduler's wake-ups, 23% in onions, 10% in garbage collection, 7% in stack growth and 5% in reading every phone's health each second. Signing the tokens adds 1.4 ms per phone, once.

| worker configuration, cumulative | cores | CPU per phone and slot | resident | worst lag | p99 |
|---|---|---|---|---|---|
| 8 threads per worker (`datacenter` links) | 0.50 | 0.83 ms | | 19 ms | |
| 2 threads on 2 cores; health read once a slot | 0.31 | 0.52 ms | 240 MB | 14 ms | 17.81 s |
| 1 thread per worker on 2 cores; `GOGC=300` | 0.26 | 0.43 ms | 439 MB | 14 ms | 17.73 s |
| The same on 1 core | 0.25 | 0.42 ms | 494 MB | 195 ms | 17.92 s |

The mean is a quarter of a core, but the work falls into two bursts a slot, so 6,000 phones on a core is the limit and 3,000 is clean. Idle phones have no goroutine. What is left is the client's own work, which a benchmark must not skip.

Sharing a socket among phones with different entries, as a carrier's NAT does, would lift the limit of 48,000 phones on a host, but eight cores run out of CPU at the same number.
