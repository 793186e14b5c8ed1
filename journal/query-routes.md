# Hiding balance checks from an entry with middles

Nothing was built. Every design that hides the checks makes another figure of the audit worse.

## Problem

A wallet's queries go to its [guard exit](guard-exit.md), and its payments and cover to fresh exits. A middle sees the exit. So an entry with 8 of 80 middles finds
the guard of 95 to 100% of the rarely online phones that check daily, and then sees a tenth of their checks. A sale that checks while it is open makes that an attack on the
account: the ledger shows whose payment followed those checks, and the entry names a seller who is always online and never pays after 6 sales, or 46 with one middle.

The goal was a route that does not depend on the packet's contents, while a sale checks in every slot and a payment never waits for a route.

## Candidates

`mixledger audit --only slotted/presence` computes all of them, for 60,000 phones that never pay and 26 weeks. The adversary has 8 exits or 8 middles. Each cell gives phones
that are online 60% and check weekly / that are online 3% and check daily; the audit prints four more kinds. **Bold** is worse than the product.

| design | exits and online times name the phone | an entry sees its checks, with middles | with exits |
|---|---|---|---|
| Queries go to the guard (the product) | 8.7% / 19% | 1.8% / 95% | 10% / 10% |
| 1. Queries go to a fresh exit | 0% / **100%** | 0% / 0% | **99.6% / 100%** |
| 2. Each phone keeps one middle | **9.7%** / 19% | 0.4% / 10% | 10% / 10% |
| 3. All packets go to the guard, which passes payments on to a fresh exit | **9.6%** / 19% | 0% / 0% | 10% / 10% |
| 4. A fresh exit relays the encrypted query to the guard | 8.7% / 19% | 0% / 0% | **18% / 100%** |
| 5. It relays cover too, and cannot tell the two apart | **9.6%** / 19% | 0% / 0% | 10% / 10% |

The table has no payments. These effects on them are reasoned, unless they say otherwise:

| design | effect on payments |
|---|---|
| 2 | Every exit learns the account's middle, and the links show each phone's. A dropping middle costs its phones 0.95 slots a payment, not 0.12 ([measured](resend-paths.md)). The design also misses the goal for the phones whose middle is malicious. |
| 3 | The second exit learns the account's guard for good, so a tenth of the exits know it after about 7 payments. An entry with one middle knows every phone's, which leaves 9 phones. A payment from another guard than the account's is marked as carried, and that mark alone took the first guess from 0.3% to 9.3% in the capture. Every payment has a fourth hop, about 0.14 s. |
| 5 | A payment's packet names no guard, so builders and exits learn nothing new. But an account whose guard is malicious has 750 candidates and not 60,000 before its first payment, unless its phone is always online. |

## The obstacle

If few exits may read an account's queries, a query must travel towards those few, and whoever carries it there sees the guard's name. That name is then either on the
queries alone or on all of a phone's packets.

- **On the queries alone** (the product and 4), it marks them. A relay only moves that sight from the middles to the exits, and validators do not choose their layer, so an adversary has a
  share of both. I first took design 4 for the answer, since a middle then sees nothing. But an entry knows each packet's middle, and its exits see which middle brought a query for which guard.
  Queries are so rare that the pair needs no timing.
- **On all packets** (3 and 5, and the middle of 2), it can be counted. Each guard's count rises by one while a given phone is online. A tenth of the exits see enough of it to find the guard of every phone that goes offline
  within the 26 weeks, at nine standard deviations for phones that are online 60%. Checks are hidden, but one who runs the guard starts from 750 phones.

An exit that answers without learning the account would need no guard. That is private information retrieval, which scans the ledger for each query and needs kilobytes where a packet has 240 B. An exit that sends
each query to all 79 others hides the guard, but every one of them must then return an answer of full size: 2 MB for each exit and slot if a tenth of 60,000 phones check.

## The best candidate, and its price

Design 5 is worse in one cell of the 18, by 0.9 points, and for accounts that are nearly all named already. If that is ever accepted, this is the design; all figures are derived.

| part | rule | reason |
|---|---|---|
| Body | Cover and queries hold the guard's ID and a third onion layer of fixed size. | The exit must not tell them apart. |
| To the guards | 0.3 s before the hand-off, and earlier for each 1,500 packets, the exit sends every guard its layers, all padded to the greatest count. | Sizes on a link would otherwise show the guard, and a missing layer a payment. With rare queries, an unpadded relay is a clearer sign than today's. |
| Back | The guard sends a few encrypted answers, filled up with random ones, and deals them evenly among the layers, so that each query gets its own. | An answer for each layer would take 2.9 s of an exit's uplink with a million phones. An exit can still test one layer by sending it with its own queries. |
| State | The guard answers from the previous block. | An answer from this slot's block would put one more hop, about 0.1 s, before every payment's reply. |

A seller would thus see each direct payment 10 s later than now. An exit would spend about 20 µs more on each phone, where it spends 42, and upload 230 to 330 B more, before the hand-off. A guard with a round trip of over 0.6 s would miss every reply.

It would also protect less than it seems to. An entry identifies a phone that pays, or carries a payment, after two of them, by dropping frames and with no other mix. Only a phone that does neither would gain.
