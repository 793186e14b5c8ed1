# Hiding balance checks from an entry with middles

## Problem

A wallet's queries went straight to its [guard exit](guard-exit.md), and its payments and cover to fresh exits. A middle sees the exit. So an entry with 8 of 80 middles found
the guard of 95 to 100% of the rarely online phones that check daily, and then saw a tenth of their checks. A sale that checks while it is open made that an attack on the
account: the ledger shows whose payment followed those checks, and the entry named a seller who is always online and never pays after 6 sales, or 46 with one middle. Commit 805b6647 has that model.

The goal was a route that does not depend on the packet's contents, while a sale checks in every slot and a payment never waits for a route.

## Candidates

`mixledger audit --only slotted/presence` computes all of them, for 60,000 phones that never pay and 26 weeks. The adversary has 8 exits or 8 middles. Each cell gives phones
that are online 60% and check weekly / that are online 3% and check daily; the audit prints four more kinds. Bold is worse than before.

| design | exits and online times name the phone | an entry sees its checks, with middles | with exits |
|---|---|---|---|
| Queries go straight to the guard (before) | 8.7% / 19% | 1.8% / 95% | 10% / 10% |
| 1. Queries go to a fresh exit | 0% / **100%** | 0% / 0% | **99.6% / 100%** |
| 2. Each phone keeps one middle | **9.7%** / 19% | 0.4% / 10% | 10% / 10% |
| 3. All packets go to the guard, which passes payments on to a fresh exit | **9.6%** / 19% | 0% / 0% | 10% / 10% |
| 4. A fresh exit relays the encrypted query to the guard | 8.7% / 19% | 0% / 0% | **18% / 100%** |
| 5. It relays cover too, and cannot tell the two apart (built) | **9.6%** / 19% | 0% / 0% | 10% / 10% |

The zeros hold by construction; `TestQueriesTakeFreshExits` and `TestLinksDoNotShowWhatAPacketHolds` check that of the code. The table has no payments. These effects on them are reasoned, unless they say otherwise:

| design | effect on payments |
|---|---|
| 2 | Every exit learns the account's middle, and the links show each phone's. A dropping middle costs its phones 0.95 slots a payment, not 0.12 ([measured](resend-paths.md)). The design also misses the goal for the phones whose middle is malicious. |
| 3 | The second exit learns the account's guard for good, so a tenth of the exits know it after about 7 payments. An entry with one middle knows every phone's, which leaves 9 phones. A payment from another guard than the account's is marked as carried, and that mark alone took the first guess from 0.3% to 9.3% in the capture. Every payment has a fourth hop, about 0.14 s. |
| 5 | A payment's packet names no guard, so builders learn nothing new. But an account whose guard is malicious has 750 candidates and not 60,000 before its first payment, unless its phone is always online. |

## No design is free

If few exits may read an account's queries, a query must travel towards those few, and whoever carries it there sees the guard's name. That name is then either on the
queries alone or on all of a phone's packets.

- **On the queries alone** (before, and 4), it marks them. A relay only moves that sight from the middles to the exits, and validators do not choose their layer, so an adversary has a
  share of both. I first took design 4 for the answer, since a middle then sees nothing. But an entry knows each packet's middle, and its exits see which middle brought a query for which guard.
  Queries are so rare that the pair needs no timing.
- **On all packets** (3 and 5, and the middle of 2), it can be counted. Each guard's count rises by one while a given phone is online. A tenth of the exits see enough of it to find the guard of every phone that goes offline
  within the 26 weeks, at nine standard deviations for phones that are online 60%. Checks are hidden, but one who runs the guard starts from 750 phones.

An exit that answers without learning the account would need no guard. That is private information retrieval, which scans the ledger for each query and needs kilobytes where a packet has 240 B. An exit that sends
each query to all 79 others hides the guard, but every one of them must then return an answer of full size: 2 MB for each exit and slot if a tenth of 60,000 phones check.

Design 5 is worse than version 0.4.0 for one kind of phone, those that are online 60% and check weekly: eight exits name 9.6% and not 8.7%, and one exit 1.2% and not 1.1%. Those are the accounts whose guard is malicious, nearly all of
which were named already. That was accepted for a leak that concerned every phone of a malicious entry.

## What the relay needed

| part | the simple way, and why it fails | built |
|---|---|---|
| To the guards | Send each guard its layers. With few phones online, one datagram shows the guard, and a missing one a payment. | All get the same count, from the number of packets. The greatest actual count would let one middle multiply the traffic by 80, and a cap would let it displace a guard's queries. |
| Back | An answer for each layer takes 2.5 s of an exit's uplink with a million phones. | A few answers, dealt evenly among the layers. More queries than expected add answers, which is visible, and are not lost. |
| State | An answer from this slot's block puts one more hop, about 0.1 s, before every payment's reply, since a bundle leaves as a whole. | The guard answers from the block before, while the uplinks are idle. |
| Rounds | Answer each message. The bound on block reads is per call, so 80 exits would multiply it. | Three rounds at fixed times, in a goroutine of their own. |
| Fast links | On loopback a block is executed within milliseconds of the hand-off, and a busy machine would lose every answer. | An exit waits for missing guards until 0.26 s after its hand-off, which over home links it does anyway. |
| Blame | An entry could delay a packet past the relay, get an authentic empty reply, and so move the query along the account's guards. | The exit says whether it relayed the layer, and only then can the guard have failed. |
| Cover while the guard is down | It follows the second guard, which exits then count too. | It is plain cover, so in those slots an exit can tell a query. |

That the exit vouches for the relay also replaced the test by cover before a guard is skipped, except for answers in two parts.

## Measured

| in simulated time, 12 exits | before | with the relay |
|---|---|---|
| Slots until a balance, median, with a silent or lying guard | 7 or 8 (20 phones) | 6 or 7 (300 phones) |
| The same with a dead guard | 3 | 3 |
| Exits that see a query while the entry withholds 96% of the replies | 2.6 | 1.1 |
| A seller sees an arrival, after the payer's confirmation | at once | 10 s |
| The same after a lost reply | 10 s | 20 s |

The last two rows are the price. `TestSellerOfALargeNetworkSeesAnArrivalWithinOneSlot` became `TestSellerOfALargeNetworkSeesAnArrivalOneSlotAfterThePayer`, with the same schedule. A phone sends and receives the same bytes as before.

The relay is 170 B for each layer and its padding. With 24 validator processes, 6,000 phones that check every 30 s and 150 tx/s, 5 messages of answers came too late in the whole run, and the p50 of the payments was 8.3 s, against 8.8 s without the relay. That is one run each on a busy machine, so it shows only that nothing broke.

In a capture of `scenarios/queries.toml`, the classifier has an AUC of 0.496 for checking or idle, and 0.487 for paying or idle, each with a standard error of at least 0.004. The p99 of its payments is 13.3 s.

My first dealing put every query into a largest group, which let an exit rule out the others. A query now takes a random position.
