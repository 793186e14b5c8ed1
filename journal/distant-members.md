# Members on satellite links

## Problem

A member was excluded at a round trip of 0.8 s, and awaited below that. With a quarter of the validators at 0.6 s, everybody's p99 was 27 to 32 s. At 1.2 s it was 13 s, because they were excluded.

The waits were sized for one distant mix. With a quarter of them, a packet can cross two or three, the proposer or a builder can be distant too, and the stragglers are too many for an allowance. At 0.6 s, 1,055 payments of
11,000 missed their hand-off and 1,079 their reply batch.

## Options

| option | verdict |
|---|---|
| Longer waits | No slot is lost, but a slot has eight hops between validators and each waits for the slowest. At 0.8 s that is over 4 s for everybody (derived). |
| A lower fixed limit | A network that spans continents would exclude honest members, and one whose members are all on satellites would have no verdict at all. |
| Each validator compares its round trip to a peer with its median round trip | Opinions differ with geography. Whoever is far from a few honest validators can then be excluded by those and a faulty minority, and certificates need a common set. |
| A flag in the roster, as for slow uplinks | Operators would have to declare it, and a link that falls back to a satellite changes within a minute. |
| **Each member announces its own distance, and all compare the same numbers** | Chosen. The existing reports and certificates carry the result, so no header changes. |

A member's distance is its round trip to the nearest third of the stake. I first took the median. But a faulty third that delays its answers to a victim, together with an honest quarter on satellites, is over half: the victim would
have announced a satellite's distance and excluded itself. The nearest third can always consist of honest members. Faulty ones can only shorten it, which keeps a distant member in use.

The reference is the median of the announced distances by stake. Faulty members can lower it to the honest lower quartile, and never below 0, so a member within the margin of half of the honest stake stays in use.
The two-thirds quantile would be harder to lower, but it puts nobody on standby once the distant members hold a third of the running stake, as a quarter does after a blackout.

At least half of a layer's running members stay in use, the nearest first. That is the bound that the reserve of slow uplinks has: no claim earns more than twice an equal share.

Standby is not a condition of the verdict. A satellite link is no fault that its operator could repair, so the validator stays ready.

## The margin

24 validator processes, 2,000 phones, 100 payments a second. Two validators of each layer get the delay at 1 s, on what they send. The p99 is of the payments from 40 to 110 s. One run a cell, on a loaded machine, and every record passed its check.

| round trip of the quarter | before | after |
|---|---|---|
| 0.12 s, the control | 12.6 s | |
| 0.3 s | 13.4 s | in use, as before |
| 0.33 s | | 12.7 s |
| 0.45 s | 17.6 s | 12.7 s |
| 0.6 s | 29.4 s | 12.8 s |
| 0.8 s | | 12.8 s |
| 1.0 s | | 12.8 s |
| 1.2 s | | 12.7 s |
| spread from 0.35 to 1.2 s | | 12.8 s |
| 0.6 s, drawn from all layers, beside 15% slow uplinks | | 13.3 s |
| 0.6 s for five of the eight exits and one middle | | 14.1 s |
| 0.6 s for ten of the 24 | | 14.3 s |

So 0.18 s beyond the median costs 0.8 s and no slot, and 0.33 s costs slots. The margin is 0.2 s. The two slots before the standby still have a p99 of up to 23 s for a quarter at 0.6 s.

## A second measurement

One stall during the heartbeats spoils all of a validator's samples, and its phones would move twice. I meant to confirm a claim with the observer's own round trip, but that is no second sample: the stalled member's late reading of a heartbeat
is in the next echo too. The minimum of two slots would cost a slot. So a member that is about to announce a long distance asks all peers for a heartbeat again, within the same cycle.

I first asked 0.4 s after the heartbeats. `TestSlowLinksAreNotExcluded` showed that a large block in a slow downlink's queue delays both samples. The second one is now taken at 8.7 s, when blocks and replies have passed, and the shorter one counts.

## Slow CPUs, and distances that keep changing

Six of the 24 processes were stopped for 0.3 s in every 0.43 s, which no other test of the verdict notices. The p99 was 21.7 s before, from late hand-offs. Their round trips are now around the margin, and they left and returned in most slots:
17.5 s, and 2,505 changes of entry for 2,000 phones. A member that relapses therefore keeps announcing its distance, for a time that doubles. With that and the later second sample, the p99 was 13.8 s (one run each).
The member holds its own claim, so validators that restart do not disagree with the others.

A slow CPU that does not delay heartbeats stays in use. `BenchmarkPeakBlock` with 100,000 payments and 60 validators, half of which compute 2.5 times as long, gave these times from the hand-off (one run each, before the second wave got its shards with the first):

| | slowest exit has executed | commit |
|---|---|---|
| all fast | 1.49 s | 2.79 s |
| half slow | 1.78 s | 3.55 s |
| the proposer among them | 2.24 s | 3.52 s |

I had expected the exits to set the latency there. They answer before they check signatures, and stay over a second ahead of the commit, so I did not change them.

## Pairs, and the distant validator's own transactions

Two members that each stay in use can be up to 1.6 s apart. A live suspect that only answers late is now awaited up to that, and not 1 s. Its allowance is still at most 1 s, so a faulty mix gains nothing.

A validator that is not an exit handed off at 0.45 s, whatever its distance, and no builder waits for it. It now hands off as soon as it has the plan and holds a transaction, up to 0.9 s sooner.
A first version also sent an excluded validator's empty hand-off then, so a payment that arrived in those 0.9 s waited a slot. The plan leaves about 1.45 s before the builders close, so that is the longest round trip that works.

## Replaced tests

| removed | replacement |
|---|---|
| `TestKnownIssueTwoDistantMixesOfAdjacentLayersLoseTheirReplies` | `TestTwoDistantMixesOfAdjacentLayersLoseNoReplies`, with the same faults |
| `TestKnownIssueTransactionOfADistantValidatorReachesNoBlock` | `TestTransactionOfADistantValidatorReachesABlock`, which allows three blocks and not eight, and adds a live validator |
| `TestDistantSuspectIsAwaitedUpToOneSecond` | `TestDistantSuspectIsAwaitedUpToTwiceTheRoundTripLimit` |
