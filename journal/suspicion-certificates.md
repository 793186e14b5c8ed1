# Routing around dead mixes without a block

## Problem

A mix that dies after one block's liveness reports were collected is dropped only by the next block, which reaches phones
after they have routed a second packet. With a quarter of a layer dead, 6% of a slot's payments lose two slots, and that
sets the p99. A halted chain never drops the mix.

## Options

| option | cost | verdict |
|---|---|---|
| Two paths for every packet (`redundant_paths`) | 40% more data, always | over the budget |
| A second next hop in the onion, for the previous mix to choose | 96 B always. A malicious entry picks the malicious one of two middles: 51% and not 30%. | rejected on paper |
| The entry tells its phones whom it suspects | It could steer them through its own middles. | breaks invariant 18 |
| **A third of the stake signs the suspects within the slot** | One frame of about 170 B, in slots with a failure | built |

Each entry aggregates for itself. A collector would save 80 small messages per validator and add a point of failure.
Signatures are checked one by one only after an aggregate fails.

Heartbeats moved from 7.5 s to 5 s into the slot. Replies have passed by then at the design point, so a mix that dies later
has lost nothing of this slot, and the certificate leaves the entries by 7.3 s, before a 2G phone routes at 9 s.

## Measured alone

`go test ./internal/node -run QuarterOfALayer -v -fault-step 1s`: 24 whole validators and 120 phones on a simulated clock and
lossless 10 ms links, two of a layer's eight killed, 600 payments for each instant. The p99 without a fault is 12 s there.

| kill at | 0.1 s | 1 s | 2 to 5 s | 6 to 9 s |
|---|---|---|---|---|
| middles, certificates off | 22.3 | 28.3 | 21.5 to 21.7 | 27.1 to 28.1 |
| exits, certificates off | 29.0 | 22.0 | 21.2 to 21.6 | 25.3 to 28.9 |
| middles | 20.7 | 20.8 | 12.0 to 12.1 | 21.5 to 21.9 |
| exits | 19.8 | 20.4 | 12.0 to 12.1 | 20.6 to 21.7 |

I expected one slot saved in the first two seconds only. It is saved at every instant, and a death between the replies and
the heartbeats costs nothing.

## Limits

Statements must be equal to aggregate. If mixes die one by one during the 2 s of probing, validators can split into
groups that each hold less than a third, and phones then wait for the block as before. The view is certified, but an entry
can withhold it, so its phones lose a slot.

Three of 36 validators could cause that split on purpose. [liveness.md](liveness.md) describes the requests that end it.
