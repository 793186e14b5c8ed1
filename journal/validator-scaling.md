# Where consensus cost stops being flat

## Question and method

Consensus cost per validator should not grow with their number. Total CPU cannot show that, since the same 60,000 phones are spread over more mixes. So `--profile` was widened from 3 validators, which
gave 344 samples in all, to 24, and "consensus" is the replica goroutine minus the signature check and execution. It leaves out the mesh's work for those messages.

Each size ran once, for 60 s at 300 payments a second, one after the other on one idle Zen 3 machine. A figure rests on 116 to 330 samples, so expect 10% of noise.

| validators | 60 | 120 | 240 | 480 | 240, votes all-to-all |
|---|---|---|---|---|---|
| consensus CPU per validator and block (ms) | 16 | 18 | 28 | 46 | 36 |
| signature checks and execution, likewise (ms) | 85 | 77 | 80 | 74 | 82 |
| vote-class bytes received, likewise (kB) | 12 | 9 | 10 | 10 | 80 |
| ledger and consensus ingress (kB/s each; roofline 25) | 37 | 38 | 39 | 39 | 46 |
| all validators, mixing included (cores) | 5.8 | 7.0 | 10.3 | 14.5 | 10.4 |
| commit after the slot boundary, p50 (s) | 3.17 | 3.13 | 3.24 | 3.81 | 3.22 |
| p99 (s) | 25.5 | 17.7 | 17.7 | 18.4 | 17.8 |

## Findings

- **Bytes are flat up to 480.** Collectors keep votes at a constant count, and a block is received about once whatever the number of shards.
- **CPU is flat up to 120, and then grows by about 8 ms per block for every 100 validators.** BLS verification is 40% of that growth (4, 5, 11 and 16 ms per block at the four sizes), as it sums the signers' keys.
  The remainder was not broken down; a stripe has a shard per validator. Contention for cores inflates the larger sizes by an unknown amount. At 480, consensus is still only 0.5% of a core.
- **Too few validators hurt more than too many.** With 60, p99 is 25.5 s although blocks commit on time. Each mix then carries over 3,000 packets a slot, which is 1.3 s of a 20 Mbit/s uplink per hop, so
  the likely cause is packets that miss the last hand-off. That was not confirmed, and this run also had the most CPU steal.

## A wrong guess: all-to-all votes

The design estimated 17 to 30 core-seconds for one all-to-all round at 240 validators, which would be 3 to 6 more cores. The measured difference is 0.08 cores in the total, and 8 ms per block (0.2 cores) in the
profile. The estimate priced each datagram as a wake-up; under load the mesh is already awake on its timer grid. On an otherwise empty network the difference was 0.7 cores
([vote-collectors.md](vote-collectors.md)). Collectors stay the default for their bytes, an eighth, and because all-to-all grows with the number of validators.

## Lists and busy senders

Both met their 60 s target on the first run, so nothing was changed.

## After the pipeline

`BenchmarkValidatorCount` charges each replica's calls for a block of 3,000 payments, with real BLS and including the ledger's checks and execution: 16.4, 15.2 and 16.3 ms at 60, 240 and 480 validators
(one noisy run each). It leaves out the mesh, and the decompression of public keys, which a process does once but which a 60 s profile spreads over six blocks.
The peer summary was sorted again after each peer's first message of a height, which is quadratic; that is gone. A stripe's shard count no longer follows the number of validators. Summing the signers' keys
is about 1 ms a block at 480, so it was left alone.
