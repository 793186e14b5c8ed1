# A halt of the chain is no outage of the phone

## Problem

A wallet spreads the payments of an outage over as much online time, so that the ledger does not show its reconnection. It took a blackout of the validators for its own outage.
With 12 validators down for 180 s, the backlog took 119 s at the median and 219 s at the 99th percentile from the return of power. Nothing is hidden by that, since all phones return together.

A payment that was made after the link had returned waited too. The wallet needed an acknowledged onion to notice, and then delayed everything that was queued.

## Rule

The phone's own outage is one slot for each block that it missed, plus the time between the latest header's slot and the reconnection. Heights and slots are certified.

| option | result |
|---|---|
| Count only the missed blocks | An entry shows an old header, and the outage is zero. |
| Subtract the slots without a block between two headers | A halt that the phone saw online would cancel a later outage. |
| Take the outage's start from the entry's clock | The entry sets it back to such a halt. So the start is at least a certified slot plus the monotonic time since. |
| Draw the delay at the reconnection, and shorten it later | It needs the draws of several outages, and shows a false time meanwhile. |
| **Let the outage last until a recent header arrives** | Built. Entries admit phones before the chain resumes, and only the next block proves the halt. An entry that imitates a halt only keeps the payment back. |

The predicate "the latest header is old" also replaced the wallet's halt detector, which counted packets and cost every reconnection a slot.

## Payments after the link's return

An order is not delayed if entries have answered ever since it was made. A new session counts as a working link once its ping is acknowledged, because a handshake is larger than an onion.
That counts once per acknowledged onion, so a firewall that passes only handshakes and pings gains no online time.

200 simulated 3G phones were offline for 180 s, and each paid once in the next 20 s. Three runs of each version:

| | median | 90th percentile | delayed |
|---|---|---|---|
| 406d9f0 | 89 to 98 s | 177 to 181 s | 177 to 181 |
| Now | 10.2 to 10.4 s | 14.6 s | 15 to 18 |

The remaining ones were made before the first answered [poll](phone-byte-budget.md), when the phone cannot know that the link works. Asking the network at a payment would show the payment.
Counting from the last unanswered poll would release payments of the outage itself, which the existing tests forbid.

## The backlog after a halt

Phones send no transactions from the fourth slot of a halt. The first header came with a reply, on which the next packet must not depend, so the backlog reached the third block.

| option | result |
|---|---|
| Keep sending in a halt | Not built. The pinned exit would see the account in every slot for hours, and could match that with a phone's online times. |
| Use the header at once | Not built. A block late in its slot reaches only fast phones in time, and the ledger would show whose accounts those are. |
| **The entry sends the first header in a frame of its own, if the block is early in its slot** | Built. It costs one frame per halt. A first block after 6.5 s still costs the slot. |

Overdue payments by block after the 120 s halt of `halt-backlog.toml`, with its load shortened to 240 s. Its blocks hold 262 kB.

| | first | second | third | fourth | fifth |
|---|---|---|---|---|---|
| 406d9f0 | 4,283 | 1,695 | 10,227 | 3,230 | 40 |
| Now | 4,283 | 9,817 | 5,360 | 16 | 0 |

**Wrong first.** The entry compared each block's slot with its predecessor's. After a blackout the first block often has the previous slot and the second follows within a second, so neither was announced,
and three quarters of the backlog lost a slot. It now compares with the last header that it sent to its phones.

## Busy senders

After `blackout.toml` and `shutdown.toml`, the last payments needed four blocks after the first, against a target of three. The guess was that their queues fill several packets.
The ledger showed that the first two packets of those senders held three payments each, and only later ones 15. A phone signs new payments in four packets before it counts the chain as halted.
Those transactions take 79 B or more each and cannot be merged, so their resends filled two packets while the queue waited.

| option | result |
|---|---|
| Always merge the payments of a packet | Not built. The history does not disclose a merged payment, so a restored wallet must ask about it. |
| Sign the open rows again as one transaction | Not built. They would change their sequence numbers while the old transactions can still execute. |
| Sign nothing while an own transaction is overdue | Not built. After every failed mix, a busy sender's new payments would lose a slot. |
| **Once a block is a slot overdue, sign only what fits one packet beside the open transactions** | Built in d5e9cd7e. A phone that has only lost a frame is limited too, for one packet. |

The copies of both scenarios have 24 validators, 6,000 phones and 75 payments a second, which gives the busiest sender the rate that it has at full size. Each row is one run on a shared machine, and every record passed its check.
Two further runs were discarded, because their phones lacked CPU time.

| scenario | build | first block, s into its slot | payments by packet after the halt | blocks after the first |
|---|---|---|---|---|
| blackout | before | 6.8 | 8,670; 660; 104; 11 | 5 |
| | after | 6.3 | 8,626; 757; 27 | **3** |
| shutdown | before | 6.2 | 10,619; 961; 154; 29 | 4 |
| | after | 6.6 | 10,653; 1,077; 65 | 4 |
| | after | 6.7 | 10,641; 1,089; 62 | 4 |

So the backlog takes three packets in place of four. That is the floor for a sender with 33 to 36 payments under keys of its own: one packet of resends, and 15 payments in each further one.
The target is met if the first block comes in the first 6.5 s of its slot, and missed by one block otherwise. Holding a late first block until the next boundary would meet it always, and confirm no payment sooner.

The rule gains more after a partition, whose first block executes what the phones sent during it. Each resend then fetches a few outcomes, and their items expire after three blocks, so the rest needed pages of the history.
In `promise-check.toml` on 72 validators, 145 senders had a payment open 48 s after the healing before the change, and 6 after it (one run each). The second run's first block was announced and the first run's was not, which explains one slot of that.
In simulated time, a sender with three payments a slot needed 4 to 7 blocks before and 2 or 3 after (12 seeds).

## What remains

A wallet that is opened during a halt, and connects only after the first block, has no header from before the halt. It counts the time since `Open` as its own outage.

## Privacy

| row of the audit | before | now |
|---|---|---|
| The four outages of entries (`--only outage`) | | The same output as 406d9f0. That simulation does not run the wallet or the search. |
| First guess right after 10, 20 and 40 payments, 90% carried, offline for 400 s at a time | 0.1%, 0.1%, 0.0% | 0.0%, 0.0%, 0.0% |
| The same after 40, if carried payments were marked | 1.7% | 1.0% |
| AUC of paying or idle: healthy, dead middles, halt, dead entry | 0.495, 0.501, 0.492, 0.500 | 0.494, 0.501, 0.489, 0.516 |

The last three rows are single runs on real sockets, on a saturated machine, so the manual keeps its figures. The carried run lost its last 120 s of load to a stall of the phones' process, and 880 accounts reached 40 payments.
A stall also fell on the dead entry, whose AUC has a standard error of at least 0.007. When 1,000 phones were throttled to 1% of their time for 70 s, both versions recovered within two slots.
