# What the fixes of format 6 cost

b4cc0d2b and release 0.5.0 (05a2f72c) ran alternately, three times each, on a quiet machine of 32 cores. `small.toml` and `lists.toml` ran side by side on 16 cores each, with their phases cut to 20 and 70 s.
Every record passed its check, and every payment was confirmed. The cells give the least and the greatest of the three runs.

| | 0.5.0 | b4cc0d2b |
|---|---|---|
| `small.toml`, p99 | 12.72 to 12.79 s | 12.71 to 12.74 s |
| `small.toml`, a phone's data in an hour | 0.384 to 0.393 MB | 0.385 to 0.394 MB |
| `small.toml`, all validators' cores | 0.54 | 0.46 to 0.52 |
| `small.toml`, the largest validator | 74.6 to 76.6 MB | 76.7 to 80.2 MB |
| `lists.toml`, p99 of the lists' rows | 57.0 to 57.1 s | 57.1 s |

So a healthy network pays nothing in latency or data. The lower CPU time probably comes from [the kernels and pings](validator-cpu.md) that 8633ec41 brought, which were not timed alone here.
The benchmark's wallets are neither restored nor copied, so it does not show their longer waits. Those, and the other costs, are with each [bug](bugs/README.md). No run had a million phones or separate machines.
