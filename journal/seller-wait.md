# How long a seller waits

## Problem

A seller should see a verified direct payment within 15 s of the payer's confirmation. The benchmark timed only payers, so nothing measured that.

## Method

In `scenarios/sellers.toml`, 300 of 1,500 phones ask as the page of an open sale does, and note when their client lists each payment. The page's own update adds up to a second.
Recipients are uneven, so the busiest sellers get 2 to 9 payments a slot. Every phone also pays about every third slot, which is more than a shop does, so the
summary also reports the sellers without an own payment within three slots ("idle"). Each cell has the seeds 1, 2 and 3, on two shared cores of a busy machine, with two or three runs at a time.
Every record passed its check, which now includes that no seller lists a payment that was never offered.

| build | median, s | within 15 s | idle, within 15 s | never seen in 60 s or more, of about 1,300 |
|---|---|---|---|---|
| A statement, then a page (before 3cd9da6b) | 39.9, 39.9, 40.0 | -, 5%, 5% | -, 18%, 16% | 15, 1, 8 |
| Arrivals in one reply (1a96431c) | 0.4, 0.4, 0.3 | 70%, 68%, 71% | 100%, 95%, 100% | 38, 80, 84 |
| Arrivals end the request, and a backlog is proven in pieces (c76ca7a6 without the relay) | 10.1, 10.2, 10.0 | 61%, 55%, 61% | 92%, 83%, 86% | 70, 76, 15 |
| Queries take the guard relay (ac720f52) | 20.0, 19.9, 19.9 | 46%, 46%, 47% | 88%, 87%, 87% | 66, 19, 46 |

In the last build an idle seller's median was 10.2 s, and its p99 30 to 60 s. The median alone hid the backlog of busy sellers: it fell from 40 s to 0.4 s in the build in which the unseen payments rose the most. They count as infinite for that reason.

## After the fixes

[Unanswered queries](unanswered-queries.md) and [the seller's backlog](seller-backlog.md#a-second-pass) have the changes. The three builds ran side by side with the seeds 1, 2 and 3, on four cores of a busy machine. Every record passed its check.

| | before (f4987e04) | now | a guard that answers from the slot's own block |
|---|---|---|---|
| Idle seller: median, s | 10.1 | 10.1 | 0.1 |
| Idle seller: p99, s | 20.1, 60.3, 30.3 | **11.2, 10.6, 11.2** | 0.5, 10.1, 0.5 |
| All sellers: p99, s | 80, unseen, 60 | 80, 40, 40 | 100, 39, 31 |
| Unseen after 60 s, of about 1,300 | 2, 24, 0 | 0, 0, 0 | 5, 0, 0 |
| Payers: p99, s | 17.6, 17.2, 16.3 | 12.8, 13.3, 12.8 | 12.9, 15.3, 12.7 |
| The entries reply, ms after the boundary | 1,502, 1,514, 1,519 | 1,498, 1,533, 1,504 | 1,590, 1,592, 1,553 |

So a seller who is not paying meets the target of 15 s at the p99. After [the item's blinding](bugs/stale-balance.md#arrivals-hid-the-funding-of-a-payout) was added, that p99 was 11.2, 20.6 and 11.7 s in one series, and 21.4, 11.6 and 11.4 s in another.
Both ran on starved cores, where 87 to 2,431 frames missed their slots. Earlier runs of the scenario had 9 to 29.

## The slot's own block

The last column is the commit "Answer queries from the slot's own block", which the next one reverts. It loses no privacy, and a lost reply would cost a seller 10 s and not 20.
But every reply then waits for the slowest guard and one more link. That cost each payer 0.05 to 0.09 s here, where the votes hide part of it. At the design point the replies are
[already later than the commit](where-the-time-goes.md#after-the-changes-the-design-point-at-f898e06c), so it would be at least the 0.14 s that the exits lost here (derived), on a p99 that misses its target.
It does not bring all sellers to 15 s either. The payer's time is the number that matters, so the guard keeps the block before.

## The floor

A seller waits 10 s, plus 10 s for each packet in a row that brings no answer to its query.

| cause | share of a seller's packets | what would remove it |
|---|---|---|
| The layer misses the relay | 0.2% | A second relay, which [would identify phones](unanswered-queries.md#the-late-layers-stay) |
| An own payment takes the packet | 30% in this scenario | A query beside the payment would show the exit that the payment is not carried, and one answer has no room for two paths |
| More arrivals than an answer holds | Those of the busiest sellers, with up to nine a slot | A larger answer for every phone |

With own payments in 30% of the packets, 30% of the arrivals wait 20 s or more, and 9% would with the slot's own block. So no p99 of 15 s exists for all sellers of this scenario, unless their own payments wait.
`TestKnownIssueSellerWaitsOver15SecondsAfterALostReply` stays.
