# Fewer bytes on the phone link

## Problem

A phone used 0.60 MB an hour, or 1,670 B a slot, for a payment of 84 B. The target was 0.40. The smaller request (401 to 241 B), the smaller reply
(496 to 320 B) and the end of the wraps leave about 0.44, so the link and the onion had to give the rest. The same bytes fill an entry's uplink.

## Each change

`go test ./client/connection -run LinkBudget -v -link-slots=360`, which is 4,320 slots a link, with IP and UDP headers. The mean weighs 4G, 3G and 2G by 40%, 50% and 10%.

| after | commit | 4G | 3G | 2G | mean, MB an hour | gain |
|---|---|---|---|---|---|---|
| the start | 17eaafae | 0.554 | 0.568 | 0.929 | 0.599 | |
| no wraps | e40ae83a | 0.531 | 0.544 | 0.878 | 0.572 | 0.027 |
| datagram headers of 22 and 19 B, from 26 and 22; no acknowledgement of a punctual slot frame | f9ce617e | 0.504 | 0.514 | 0.833 | 0.542 | 0.030 |
| an uplink header of 14 B, from 23; a beacon that is 3 B shorter | 6619413a | 0.500 | 0.509 | 0.826 | 0.537 | 0.005 |
| one blinded ephemeral key, and no next hop in the inner layer | 4837a39a | 0.486 | 0.493 | 0.799 | 0.521 | 0.016 |
| the smaller request and reply | | 0.356 | 0.362 | 0.606 | 0.384 | 0.137 |
| a tag of 8 B on acknowledgements | c972f46e | 0.351 | 0.359 | 0.597 | 0.380 | 0.004 |

The third row's two changes were not run apart. By the counts of datagrams, the headers give 0.008 and the acknowledgement 0.022.

`small.toml` on a quiet 32-core machine, three times. Each time both builds ran at once, on eight cores each, which alternated. Every record passed its check.

| | MB an hour | p50, s | p99, s | frames that phones counted as late |
|---|---|---|---|---|
| 0.4.0 | 0.601, 0.601, 0.601 | 8.23, 8.26, 8.25 | 13.17, 13.21, 13.20 | 38, 38, 39 |
| bd153b0a before its rebase | 0.389, 0.389, 0.390 | 7.83, 7.83, 7.84 | 12.78, 12.78, 12.80 | 88, 40, 39 |

The latency also holds the other changes since 0.4.0. In the first run the entries dropped 9 of those 88 frames; the host's CPUs had their longest wait in that run. On a machine with a load average
of 70 to 130, whose phone workers stalled for 0.25 s, the same scenario took 0.402 and 0.422 MB, because stalls cause retransmissions.

## What is left

A slot on 4G, in bytes:

| | a datagram | times | of which |
|---|---|---|---|
| Frame up | 375 | 1.10 | IP and UDP 28, link 22, header 14, onion 70, body 241 |
| Its acknowledgement | 47 | 1.08 | IP and UDP 28, link 11, counter 2, time 6 |
| Slot frame | 489 | 1.00 | IP and UDP 28, link 21, beacon 119, tag 1, reply 320 |
| Reply to a probe or a loop, and its acknowledgement | 413 | 0.054 | |

With these payloads, one datagram each way and no loss or probe, the floor is 864 B, or 0.311 MB an hour. 4G is 13% above it.

## The slot frame without an acknowledgement

The phone must notice a missing frame by itself, but does not know when the entry sends it: the commit and the place in the entry's queue both vary.

| option | result |
|---|---|
| The phone estimates the time from earlier frames | Not built. After one late block the estimate is late for several slots, and a frame that is lost then costs seconds. |
| The request is a ping | Not built. A late entry would acknowledge 12,500 of them, 0.24 s of its uplink, in the slot in which it has least. |
| **The entry announces the time, and decides for each frame** | Built. It knows whether it has kept its word, so a frame that is early or late is simply acknowledged. A loss costs at most 0.5 s more than a round trip, whenever the frame leaves. |

A late frame costs one or two requests and the acknowledgement, so the scheme loses once about half are late. An entry therefore stops announcing after three late frames in eight.

| slot frames arrive, from the boundary | 4G | 3G | 2G |
|---|---|---|---|
| p99 of 86,400: before; after | 3.98; 4.12 s | 4.30; 4.45 s | 5.51; 5.59 s |

A lost frame costs about 0.15 s more than before, for 2% of the frames.

The first version sent four requests. That is 200 B at the start of every halt, and the ping for an overdue frame follows anyway. So a ping now counts as a request, and
only the phones of a busy entry, which do not ping, send the third and fourth.

Over WebSocket the phone still acknowledges. I had assumed that TCP makes the acknowledgement useless, but TCP takes its RTT samples from it. One run of `tunnelload` a row, with 8,800 frames a link:

| over WebSocket | late frames on 4G, 3G, 2G | MB an hour |
|---|---|---|
| 17eaafae | 1, 15, 70 | 0.72, 0.75, 0.81 |
| without the acknowledgement | 7, 36, 139 | 0.48, 0.49, 0.54 |
| **with it** | 1, 13, 68 | 0.53, 0.54, 0.58 |

## Frames that miss their slot

Smaller shards leave closer together, so a burst of loss takes more of them. The audit's link model, with the production link:

| missed, per million | 4G | 3G | 2G |
|---|---|---|---|
| independent loss: before; after | 0; 0 | 10.6; 10.6 | 108; 105 |
| bursts of 150 ms: before | 86 | 120 | 548 |
| after the trims | 84 | 126 | **596** |
| with the two copies of 2G's retransmission a sixth of the RTT apart | 84 | 126 | 527 |

4G has 2,000,000 frames a cell, 3G 7,000,000 and 2G 5,000,000, so the standard errors are about 7, 4 and 10 with bursts. The 86,400 frames of `TestLinkBudget` showed nothing: 57 and 63.
I had suspected the shards. But a phone that has seen a burst has a retransmission in its lead, and its two copies had moved from 130 to 75 ms apart. On paper
a burst of 150 ms covers both 1.4 times as often. The difference on 3G is one standard error; its copies moved from 13 to 8 ms apart, and were left so.

## One blinded key

Format 2 rejected this for 2% of the data ([onion-format.md](onion-format.md)). It is now 4%, and a tenth of what an entry forwards: 0.17 s of its uplink at 12,500 phones.
The middle pays one more X25519 operation, and the phone a second pass through the kernel. Commit 6619413a has the two keys.

| µs, median of three | two keys | one key |
|---|---|---|
| A middle's packet in a batch of eight: AVX2; the libraries | 26; 44 | 48; 86 |
| The same with IFMA, on a loaded machine, the better of two runs | 15 | 28 |
| A phone's envelope, AVX2 | 115 | 216 |

So at 12,500 packets a middle with AVX2 computes for 0.28 s more in a slot, and one without kernels for 0.5 s. That is spread over the cohorts' span of arrivals. On separate machines
at that load a middle used 15% of its core while the entry's uplink was 77% full, so the bytes were worth more.

The exit's layer is still plain HPKE, and the test opens both layers with `crypto/hpke` and `crypto/ecdh`.

## Not built

| option | gain a slot | why not |
|---|---|---|
| The entry requests a missing uplink frame, in place of acknowledging each | about 60 B, 6% | The best that is left. But the clock, the RTT, the detection of bursts and of a dead entry, and the wallet's outage rules all rest on that acknowledgement, and a backlogged entry would request every frame. |
| The extension hash as a leaf of the block's tree | 32 B | A second way to hash a header, beside that of formats 1 to 4. |
| One tag for a coded frame, not one for each shard | 8 B; 80 B on 2G | One forged shard would spoil the frame. |
| Any 2 of 4 shards; three copies | 10 B; a loss of 17 B | On paper the first misses five times as many slots. |
| One acknowledgement of a coded frame, not two | 5 B | A twentieth of 2G's frames would count as unacknowledged, and cause pings. |
| The signers as a list of those who are missing | none | A certificate has little more than two-thirds of them, so 240 validators need about 28 of the bitmap's 30 B. |
| Fewer probes or loops | up to 46 B | The bound on a censoring entry rests on the probes' rate. |
| The view digest only when it changes | 4 B | Frames would have two sizes, and the promise checker requires one. |

The acknowledgement's tag is truncated SHA-256 with a key as its prefix. Poly1305 that is cut to 64 bits has a bound of only about 2^-39, and `crypto/hmac` allocates five objects a call.

An arrival time of 4 B in the acknowledgement was built and removed. `TestEntrysClockChangesNoPhonesRate` failed: a phone that had connected while its entry's clock was 40 years off never saw the correction.

## Limits that followed the frame's size

Three limits were shares of a phone's usual bytes, while what they bound is handshakes and status requests, which did not shrink.

| test | before | now |
|---|---|---|
| A phone that reaches no entry | At most 1.5 times its usual uplink: 6.3 kB a minute. That would now be 3.4 kB, of which the polls take up to 2.2, and a lookup would never fit. | At most its usual data in both directions: 5.5 kB a minute. |
| `TestHaltAddsAtMostATenthToAPhonesData` | A tenth more, or 1,630 B a slot in all | A tenth more and 300 B once, or at most 1,150 B a slot in all |
| `TestHaltOfWholeValidatorsAddsAtMostATenthToPhoneData` | A tenth more: about 148 B a slot | A tenth more and 500 B once: 147 B a slot |

`TestUplinkIsIdenticalForPayingAndIdlePhones` expects 30 datagrams in place of 40. The floods of three tests of requests have doubled with the rate that an entry serves.

## The link observer

`scenarios/audit.toml` at 7f87ae61, on a loaded machine: paying or idle has an AUC of 0.498 ± 0.003, and 0.492 to 0.506 during the three faults. An earlier run, at bd153b0a before its rebase, had 0.489, and 0.489 to 0.514.
In the later run the phones' process stalled for about a second in one slot, in which half of them sent late.

## Missing headers

The answer to a resend is now proven against the header of its own block, up to three back. So each uplink frame names those that the phone lacks, in three spare bits, whether or not it pays.

The older rule, which repeated a header if the phone's next packet did not name it, had a loop. With 12,500 phones an entry, frames left after the phones' next packets, so every phone got
every header twice: 1,260 B a phone in place of 1,050, which made the frames later still. A report that arrives within 1.5 s of the frame's departure now shows no loss.
