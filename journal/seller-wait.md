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

In the last build an idle seller's median is 10.2 s, and its p99 is 30 to 60 s.

## What stands in the way

The target is met for most payments of an idle seller, and not at the p99.

- The relay answers from the block before the query's slot. That takes 10 s of the 15, so any packet without a query is a miss.
- A packet holds a payment or a query. So a seller's own payment delays its arrivals, and its queries cost 1.4 to 2.1% of all payments a slot, which raises the payers' p99 to 16 to 20 s.
- One answer holds only a few arrivals. A seller with several payments a slot that falls behind can stay behind for minutes, and more payments go unseen than before arrivals.

The median alone hid the last point: it fell from 40 s to 0.4 s in the build in which the unseen payments rose the most. They count as infinite for that reason.

The causes of the last point, and the rules against them, are in [seller-backlog.md](seller-backlog.md).
