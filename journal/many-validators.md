# A slow network must not keep itself down

## Problem

With 960 validators, four on each one-core machine, there was no first block after three minutes, and the cores were saturated in the
kernel. A datagram costs those machines 20 to 40 µs plus 50 to 100 ns a byte, sent or received. One message from every validator to
every other is then about 0.35 s of the slowest core. Seven mechanisms sent such a round at a fixed interval while peers did not answer,
and a peer that is slow looks like one that does not answer.

## Method

Unit tests count each mechanism alone, on a simulated clock. `TestTrafficStaysBoundedOnSlowHosts` runs whole validators in one process
with no phones, on 10 ms links. Each host pays for each datagram, and its socket holds 4,096. Computation is free. `-traffic.cost 8` is
four validators on the slowest machine. A run of 960 needed over 12 GB and had not finished its cold start after 12 minutes, so it was stopped.

## Each change by itself

What one validator of 960 sends in a second while its peers are silent or slow. Each message also causes replies and acknowledgements.

| mechanism | before | after | how | test |
|---|---|---|---|---|
| initiations, at a cold start | 479 | 100 | one budget for all peers | `TestDatagramsTo958SilentPeersHaveABoundedRate` |
| retransmissions and new handshakes, in a halt | 1,117 | 92 | three more budgets | the same |
| probes of the disk guard | 963 (240 at 240) | 100 (100) | 10 ms for each recipient | `TestMessageRateInAHaltDoesNotGrowWithTheRoster` |
| `Status` broadcasts and announcements | 762 (190 at 240) | 196 (190) | intervals in proportion to the roster | the same |
| replies to 959 peers that are behind, in all | 959 | under 96 | 32, and then a sample | `TestValidatorAnswersASampleOfManyThatAreBehind` |
| heartbeat requests without network time | 872 | at most 110 | batches, and 10 ms for each | `TestRequestsTo960SlowPeersHaveABoundedRate` |
| an entry's isolation and port checks | 2,445 | at most 170 | a sample of 256, in four rounds | `TestChecksOf960ValidatorsHaveABoundedRate` |

Replies beyond the budget are sampled and not refused, since faulty peers could use up a plain budget.

## Together

Datagrams that a validator sends, at 240 validators, one run each.

| cost | phase | before | after |
|---|---|---|---|
| 8 | cold start | 6,218 in 10.75 s | 5,014 in 10.75 s |
| 8 | healthy slot | 1,425 | 1,424 |
| 8 | slot with a failed round | 1,326 | 1,325 |
| 8 | halt, a second | 524 | 385 |
| 8 | healing, to the first block | 4,949 in 3.75 s | 4,177 in 4 s |
| 16 | cold start | 91,543, and **no block in 60 s** | 15,685, block after 18.25 s |
| 16 | healthy slot; failed round; halt, a second | | 1,686; 2,889; 476 |
| 16 | healing | | 9,283 in 9.5 s |
| 32 | cold start | 57,762, no block in 60 s | 50,658, no block in 60 s |

The "after" of cost 16 also has the budget for first retransmissions and the mixes' failover pings, which came later than the other rows.
The rates are bounded but do not follow the backlog. Together they reach about 850 datagrams a second, which a host at cost 32 cannot carry.
A signal of congestion from late acknowledgements was considered and not built: faulty peers could raise it and so throttle loss recovery.

With every change, 480 validators at cost 12 have the all-to-all load of 960 at cost 6, and twice its load from the bounded rates. One run:

| phase | datagrams | time | commit after the boundary |
|---|---|---|---|
| cold start | 21,126 | 19.5 s | |
| healthy slot | 2,625 | | 5.5 s, with 23 of 480 mixes still excluded |
| failed round | 5,894 | | 8.7 s |
| halt | 518 a second | | |
| healing | 16,585 | 11.25 s | |

## 960 processes on one machine

Does the network start on one 32-core AMD EPYC virtual machine with 125 GB and no AVX-512? Not within 60 s, and not far enough to take load.
That is a thirtieth of a core for each validator, against a quarter on the machines of the original failure, which were not tried again.

The scenario was `many-validators.toml` with 3,000 phones, one phase of 30 s at 150 payments a second, and `drain_s = 30`.
Commits f4269c2 (before) and 87db527 (after) ran alternately. They differ by 363 commits, not only by the changes above.

```sh
GOGC=50 timeout -s INT -k 8 158 bin/mixledger bench reduced.toml --out runs/many-validators
```

`GOGC=50`, for both, limits memory and disables the heap reserve. Its CPU cost was not measured, and the available memory shows that it
may not have been needed. Genesis was 17 s after the command started, so SIGINT came 141 s and SIGKILL 149 s after genesis.

| run | commit | first block reported, after genesis | CPU time in wall time (s) | minimum available memory (MiB) |
|---|---|---|---|---|
| 1 | before | none by 131 s | 5,171 in 167 | 70,009 |
| 1 | after | 149 s: height 1, round 4, commit at 124.56 s | 5,222 in 168 | 84,665 |
| 2 | before | none by 144 s | 5,257 in 170 | 68,380 |
| 2 | after | none by 144 s, in round 4 | 5,236 in 170 | 83,294 |
| 3 | before | none by 142 s | 5,237 in 171 | 69,088 |
| 3 | after | 143 s: already height 2, round 0, commit at 10.71 s | 5,225 in 171 | 85,922 |

Every progress line follows. Height, round and the count of ready validators are 0 unless stated.

| run | commit | seconds after genesis | cores, as printed | state | phones ready, at the end |
|---|---|---|---|---|---|
| 1 | before | 32, 68, 88, 131 | 60, 102, 61, 48 | | 0 |
| 1 | after | 0, 53, 81, 114, 149 | 26, 52, 59, 63, 51 | round 1 at 81 s, 2 at 114 s; height 1 and 12 ready at 149 s | 102 |
| 2 | before | 0, 36, 57, 101, 128, 144 | 27, 46, 54, 70, 84, 54 | | 0 |
| 2 | after | 0, 35, 78, 113, 144 | 27, 39, 48, 82, 51 | round 1 at 78 s, 3 at 113 s, 4 at 144 s | 131 |
| 3 | before | 3, 31, 54, 84, 112, 142 | 27, 56, 60, 49, 56, 78 | | 0 |
| 3 | after | 3, 50, 92, 143 | 27, 41, 54, 50 | round 1 at 92 s; height 2 and 28 ready at 143 s | 429 |

No run began its load or exited within 8 s of SIGINT, so there is no p50, p99, largest validator or record check. No validator logged a
warning, an error or a panic.

The driver was short of CPU time too, which limits these figures. Its lines came 16 to 53 s apart, so the time of a first block is an upper
bound. It counts only validators that answer a status request within 1.5 s, so height, round and ready count are lower bounds. Its core counts
above 32 are wrong: `printProgress` takes the elapsed time before it reads the usage of 960 processes, which is the probable cause. The CPU time in
the first table was measured outside the virtual machine, and is about 31 cores in every run. No profile was taken, so what uses it is unknown.

## Wrong guesses

- Proofs of possession and pairings. A validator checks no possession at its start, and a witness has keys only across a roster change.
- Size probes and first handshakes. They are about twelve datagrams for each pair, once. Their repetition was the cost.
- That only retransmissions to *silent* peers needed a budget. At 480 validators and cost 16, peers that answered late still drew 490 a second.
  The same count showed 540 pings a second, most from the mixes' new failover check, which was then bounded too.

## What is left

A block of 2.5 MB is about 2,200 datagrams in and as many out for each validator: 0.8 s of the slowest core, whatever the number of validators.
Four validators on such a core cannot reach a p99 of 15 s. Heartbeats and empty reply bundles still grow with the roster, once a slot.
