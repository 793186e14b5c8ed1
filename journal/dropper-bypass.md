# Droppers are bypassed, not excluded

## Problem

Less than a third of the stake must not be able to remove an honest mix. With droppers certified from lost probes, it could, in two ways
([the review](format-3-review-mix.md#bounding-what-probes-can-remove)): most of one layer dropped selectively, or three entries of ten flooded one exit
within their quotas, which removed it in five slots. A lost probe does not show who lost it, so no tally of probes can meet the invariant. The exchange of lists and
the four-ninths rule only bounded the damage to a third of a layer. Their last commit is b6cb523.

## Design

Nobody reports a dropper. The mix before it sends its packets to its [alternative](alternative-mixes.md), which can already open them.

| question | options | choice |
|---|---|---|
| How the packets travel | As a resend and a wave; or singly with a wrap | Singly, after their usual delays, and they mix with the alternative's other packets. A wave needs most entries to agree, and each entry now decides alone. |
| How a middle tests an exit | Through an entry, as before; or directly | Directly. With no second mix on the path, no faulty entry can spoil the test, and it saves two messages. |
| How an entry tests a middle | | Through an exit, since a middle could tell any shorter path from payload. So two-thirds of the exits can still make it bypass honest middles. |
| When a mix returns | By time; by probes; or both | Both. By time alone, a sick mix costs slots at every return. By probes alone, a faulty one answers them, since it gets nothing else. |
| Order of screening | A fresh shuffle for each pass; or least recently tested first | The latter. Every upstream mix must find the dropper, not four ninths of them, and two shuffles can leave a gap of nine slots. |
| A dropping entry | Leave it to the phones' probes; let it exclude itself; or let it tell its phones | It tells its phones. Their own probes need up to 36 slots, and an exclusion could be forced again. |

### What steering gains

On paper, with a share *f* of a layer faulty. Framing removed a third of the layer, which raised their share of its packets to 1.5 *f*. Each entry now
redirects at most a third, to the first alternative that it does not bypass. The alternatives rotate with the slot, so the share is at most
*f* + (*f* + *f*/3)/3 = 1.44 *f*. It would be 2 *f* if a bypass could be timed for the slots with a faulty alternative, which the minimum of 18 slots prevents.
The audit already lets a holder show a parcel to any of its three recipients, so its figures stand; it was not run again.

A faulty entry can now pass one packet through all three of its middles, which marks it for a colluding exit. It could already mark it with a delay.

### The entry's self-test

My first rule was a run of lost probes, which nine faulty middles of ten produce a third of the time. The test is now one probe through each
middle, each with another exit. The paths are disjoint, so fewer faulty mixes than a layer has members leave one path wholly honest.
Certificates never caught more than this does of an entry that drops everything, since a faulty entry can tell probes from phones' packets.
**An entry that loses from two-thirds to nearly all of its packets was certified before, and is now left to its phones' probes.** Faulty middles can cause exactly that loss.

## The flood

A bypass alone would only move a flood to the alternative, together with the honest packets.

| option, on paper unless chosen | result |
|---|---|
| Send a link's surplus to the alternatives | No oracle, but the same entries can fill those links too. |
| A small random quota for each pair, once the link is congested | A mean of 3 gives a test for a phone's exit an advantage of about a third. |
| Shed by an entry's total, which it knows anyway | At five times the load, eight entries fill a link with honest totals. |
| **Mark entries that exceed a pair's share over several slots, and shed only theirs** | Chosen |

Both limits are sums with random bounds. One packet shifts them by 3.9% and 1.1% in total variation, against 3.7% for the pair quota
(`TestMarkingAndCongestionHideOnePacket`). The threshold first had an exponential tail, like the pair quota. It then exceeded the exit's quota on one link
in 2,000, and one of eight runs of the flood test lost an honest packet. Both limits are now triangular.

Exits could also flood a pair through honest entries, with their probes. They need no follow-ups now, so an entry relays one for each exit and not eight.

## Results

Real mixers or whole validators on a simulated clock, one run each unless stated.

| | before | now |
|---|---|---|
| 3 entries of 10 flood an exit | Removed after 5 slots | Nobody bypasses it (45 runs) |
| Honest packets for that exit that are lost, of 10 in each slot | 9 or 10 in every slot, with the bypass alone | 4 to 8 in the first slot, then none (3 runs) |
| 9 middles of 10 drop selectively, or everything | Up to 3 entries removed | No honest mix is avoided |
| 30 validators, three droppers | Excluded after 71 to 81 s | 0 of 240 payments lose a slot from the tenth slot on, with packets or replies dropped |
| Messages between 240 healthy mixes in a slot, without phones | 25,600 | 21,760 |

With 240 mixers, 24 droppers and 1,500 phones on honest entries, the first ten slots lost 303, 311, 281, 259, 208, 156, 87, 44, 0 and 0 requests. The eight dropping entries
told their phones to leave after the third. An entry whose first phone sends over a second before the boundary starts a bypass one slot later.

## Left open

By reading or arithmetic, not tested:

- Each entry's flood passes until it is marked, and again after an hour. About 25 of 80 entries can fill one link for one slot in 18 without being marked, and about 45
  for good, by staying at a pair's share. The exit is then at worst bypassed.
- Faulty phones or exits can get an honest entry marked. That costs its packets only on a link that others congest.
- A middle takes its own quota for the one that an exit applies, so an exit with a much slower uplink can still be flooded.
- A bypassed packet is not resent if its alternative fails in that slot, and an alternative knows that such a packet is no probe.
