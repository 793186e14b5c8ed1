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

## Wrong guesses

- Proofs of possession and pairings. A validator checks no possession at its start, and a witness has keys only across a roster change.
- Size probes and first handshakes. They are about twelve datagrams for each pair, once. Their repetition was the cost.
- That only retransmissions to *silent* peers needed a budget. At 480 validators and cost 16, peers that answered late still drew 490 a second.
  The same count showed 540 pings a second, most from the mixes' new failover check, which was then bounded too.

## What is left

A block of 2.5 MB is about 2,200 datagrams in and as many out for each validator: 0.8 s of the slowest core, whatever the number of validators.
Four validators on such a core cannot reach a p99 of 15 s. Heartbeats and empty reply bundles still grow with the roster, once a slot.
