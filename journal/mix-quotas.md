# Quotas by peer, by pair and by phone

## Problem

A mix kept 30% of its uplink for consensus with one counter per slot, and allowed each peer 20,000 packets, more than the
counter. One validator that sent 12,000 onions a slot therefore used up the middles' capacity, and payments took 75 s.

## Choice

Each peer gets the capacity divided by the live members of its layer: about 190 packets at the design point, where an honest
entry sends 9, or 47 at five times the phones, and twice that while it is a backup. Fair queuing would use idle shares
better, but a mix cannot hold packets back to schedule them fairly without changing their delays.

That alone is not enough. A faulty entry can stay within its quota at all 80 middles and address every packet to one exit.
Each honest middle then exceeds its own quota there, and the exit drops other entries' packets. So a middle also limits each
pair of previous and next hop to four equal shares, and at least 10. An honest pair has a Poisson mean of 0.1 to 1.2, so it
reaches 10 about once in ten million slots.

A phone has one payload packet and four loops per slot. Payload arrives first in a slot, so loops cannot displace it.

`TestFloodDisplacesOnlyItsSendersPackets` sends twice a middle's capacity ahead of an honest packet.

## The fixed pair quota was an oracle

The second reading found that an entry could send a phone's packet and then exactly ten of its own to one exit. Nine replies
meant that the phone had chosen that exit. Its quota allowed 19 such tests per middle and slot, so it learned the exit of a
quarter of its packets, unseen by any loop. Any fixed limit on a hidden attribute has this fault.

The quota is now drawn for each pair and slot: the floor times one plus two exponentials. One packet shifts that distribution
by 3.7% in total variation, and a test costs 30 packets, so an entry gains about a hundredth of what it did. A flood at one
exit can now be 2,400 packets and not 800, which adds 0.5 s to that exit's bundles and is within the middles' timeout.

The flood test then failed at times. In a layer of eight, the drawn quota can exceed an entry's whole peer quota, which equalled
the middle's own quota at the exit, so the flood displaced the honest packet one hop later. A middle's quota is now double.

# Format 3: four ways around the quotas

| fault | cause | rule now |
|---|---|---|
| One token sent 15,000 packets in a slot | A close deleted the session and its limiters. | The state outlives the limiters' refill. |
| One token's 320 loops displaced a bundle | A peer had one count for all messages. | One count for each type, and loops take a fifth of the capacity at most. |
| Faulty middles spent an honest entry's quota, and any validator could feed an exit | Unbatched packets could take any path, and nobody checked the sender's layer. | A packet crosses a middle, from one outer layer to the other. |
| Junk initiations kept phones out | One limiter for all sources. | Requests are served in turn by host and port, with a cookie from 1,024 waiting hosts on. |

A limit for each address would have been shorter, but carriers put thousands of phones behind one. Taking turns limits nobody until there is a queue.

One token's delays raised an exit's hand-off from 1.15 to 3.5 s, with 2 to 300 honest packets beside its 16. A bound from the lower quantiles held it to 1.31 s (6097e8a), but
a faulty entry can send the majority of an exit's packets, so a bound from the exit's own probes replaced it.
