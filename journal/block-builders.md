# Several builders, and the exits first

## Problem

At f4269c2 `five-times.toml` had a p99 of 29.2 s with the busiest uplink 60% used. The stages of a slot ran one after another:
the proposer's one core merged 80 hand-offs, checked and aggregated 150,000 signatures, executed, coded and dealt; every validator
then received the block at the same rate; only then could exits answer. The same work showed in the proposer's mix timing (a lateness
rank of 0.63 to 0.79). One exit could also hand off garbage that cost the proposer seconds.

## Roofline

A payment is 40 B in a block. A relay sends each shard to 239 peers, so every uplink carries the whole coded block once:
with a ninth spare, 94 B of overhead per datagram and 95% of 20 Mbit/s, that is 1.95 MB of body a second.

| load | body | block upload | mix packets and replies, per validator | uplink time of 10 s |
|---|---|---|---|---|
| design point | 1.2 MB | 0.6 s | 750 of each | about 1.2 s |
| five times | 6.0 MB | 3.1 s | 3,750 | about 6 s |
| eight times | 9.6 MB | 4.9 s | 6,000 | about 9.5 s |

Eight times is therefore at the limit of the uplink itself, and no order of stages gives it slack. A validator spends about 6 µs on a
payment (signature and execution), so 1.4 s of its core at eight times, beside the transport.

What a phone waits for is not the commit of everybody, but (a) its exit's execution, two reply hops, and (b) its entry's commit. Exits are a
third of the validators. If relays serve them first, they have the block after a third of the upload time, and the replies travel while the
others still receive it.

## Options

| option | verdict |
|---|---|
| Execution data first, signatures later (the model's second row) | Rejected. A transaction's ID hashes `R`, which is 32 of its 40 B, so exits cannot answer from the rest. Changing the ID would unbind a sale from its signature. Serving exits first gives the same overlap with no format change. |
| Every exit deals its own transactions | Rejected. It shows every validator which exit held each transaction, and duplicates of resent transactions would travel. |
| Mergers that check a range and hand it to the proposer | Rejected on paper: the proposer's uplink still carries the whole block before any relay does. |
| Builders that deal a range each as a lane; the proposer names the lanes by hash | Built. A builder learns the exits of a sixteenth to a sixth of the transactions, where the proposer learned all. |
| Lanes signed by their builders, so that no proposal is needed | Rejected. The proposer must be able to replace a lane, and one hash list is simpler than agreement on takeovers. |
| Replies in slices, or cohorts of phones with their own slots | Not built. Both shrink the set of phones that a reply hides among. |

## Shards

Stripes used to be signed by the proposer, and had three encodings (Merkle paths, compact, bare; last in f4269c2). Builders would each need a
signature per stripe. Instead a shard is accepted only from its relay, the stripe's hash is checked after decoding, and forged shards are located by
Reed-Solomon syndromes. Restoring a stripe takes 1.6 ms, and with forged shards took 8 to 11 ms before its tables were precomputed. Merkle paths stay as
the fallback for more forgers than half of the spare shards. Signatures, bare shards, the watermark collector and overdue replies were deleted.

## Simulated gain

`BenchmarkPeakBlock`, 240 replicas on a simulated clock, one run each on a busy machine, in ms from the hand-off. This is builders and waves together;
the commit column shows that builders alone gain nothing while the uplink is the limit and the model has no transport CPU.

| block | exits have executed, median / last: before | after | commit: before | after |
|---|---|---|---|---|
| 3,000 payments | 321 | 318 | 655 | 602 |
| 30,000 | 882 / 900 | 623 / 673 | 1,213 | 1,204 |
| 30,000, 15% slow uplinks | 1,022 / 1,075 | 644 / 1,197 | | |
| 150,000 | 3,380 / 3,690 | 2,021 / 2,299 | 3,583 | 3,698 |

## A small set-up, and the feedback loops that it showed

60 one-core validators on separate machines with a quarter of the phones have the same mix load per validator as 240. Their block is as large as
the full network's if each phone pays nearly every slot. 75,000 phones at 13,000 payments a second stand for five times, and 120,000 at 21,000 for eight.
A run costs a seventh of a full one.

| run | change | result |
|---|---|---|
| five times | builders and waves, replies before shards | p50 13.3 s, p99 18.5 s, 314 MB, lateness rank 0.28 |
| eight times, 1 | the same | collapsed |
| 2 | exits answer before they check signatures; builders deal in turn; phones spread their leads | collapsed |
| 3 | a quorum's shards before the replies | collapsed |
| 4 | all of the list below | p50 19.5 s, p99 27.1 s, 490 MB, uplinks up to 18.0 Mbit/s; about 204,000 payments a block |

Each collapse was a timeout that took load for failure and answered with more load:

1. An entry's frames were late, so its phones pinged. The replies to the pings queued behind the frames, the phones took the entry for dead,
   and 6,000 handshakes hit its neighbours. Phones no longer ping an entry that has announced that it is busy.
2. Validators of the last wave took their wait for loss, asked for repairs, and so made the next proposer plan half as many shards again as spare.
3. The proposer took over lanes that were merely queued, and the exits handed them off twice.
4. A block that the uplinks could carry was still being checked when the next slot's packets came, which made that one later still. The budget now follows
   how long the last two large blocks took.
5. Reply batches gave up on honest exits, which differ by a second in when they have executed a large block. The wait now grows with the batch.

These five went in together, so their gains are not known singly. Run 4 also had a larger heap reserve than the product.

**Wrong guesses.** I expected the uplink to end the curve, and tuned the order of the egress classes first. The one core did: the machines' tunnels run at a higher
priority than the validator, about 18% of the time was stolen, and a validator finished its checks 1.3 to 2.5 s after its last shard. A comparison of the two orders at five
times was spoiled by a mixture of binaries and not repeated, so quorum-first rests on the argument that an entry cannot release replies before the commit anyway.

## Full size

240 one-core machines, one run a row.

| scenario | build | result |
|---|---|---|
| design point | builders, 75 ms hops; no failover traffic | p50 8.83, p99 13.79, p99.9 14.47 s; 0.619 MB an hour |
| design point, twice | with the failover | 8.87, 13.83, 14.55 and 14.86 s; 0.645 and 0.656 MB |
| rough network | without; with the failover | p99 16.50; 14.95 s. Without it, one silent mix held every batch for 2 s. |
| five times | without; with | p99 19.37; 19.15 s; 499; 468 MB |

At five times the entries release at 6.95 s and the commit is at 6.0 s, so the replies are the critical path: the exits' uplinks serve the quorum until 4.75 s, and each reply hop takes
a second. On paper, replies before the quorum's shards gain 0.25 s, and exits as half relays 0.35 s. Neither reaches 18.5 s alone.

**Eight times collapsed three times before any payment, although the small set-up had held.** I had taken the two for equal, since an entry has 6,000 phones in both.
An entry handled 7,700 datagrams a second, and `top` gave the validator 18% of its core: the rest went to the tunnel, the kernel and stolen time. Entries were then excluded as
stalling (29 of 80 stayed live), and their phones overloaded the rest. `peerwatch.removeCommonFaults` stops that for degraded members. With it 41 to 64 stayed live and two-thirds of the replies
arrived, which is still an overload; I did not find which condition excluded the others. The next steps are fewer datagrams per phone and slot (about 6.5 by count, half of them
acknowledgements), and a run with a second core for each entry's tunnel.

**One payer got one range.** A payout of 600,000 rows took 119 s and not six blocks, since ranges have equal limits and an account cannot be divided. After a block that one range
dominates there are now three ranges: 59 s.
