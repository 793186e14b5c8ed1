# Replay filter without a disk

## Problem

A replayed onion takes the same next hop as the original, so a mix that forwards it twice reveals one link of its path. The filter must survive a restart and a power loss. Mix keys last an hour, and for as long as the chain is halted.

## Options

Sizes are computed for a middle at the design point, which sees 1,500 packets per slot. Only the last option was built.

| option | cost | problem |
|---|---|---|
| All tags of a key's lifetime, in memory and in a log | 540,000 tags per hour (8.6 MB; ten times that at 600,000 phones), and an fsync before each batch departs | The fsync is on the mix path, so a block's write would shift departures. It grows without bound during a halt, and an old copy of the disk brings replays back. |
| A Bloom filter on disk | The same fsync | It fills during a halt and then drops honest packets. |
| A fresh mix key at each start | A block, and a download on every phone | After a power loss on all validators, nobody can route until the chain runs. |
| **A slot number under each hop's MAC** | 4 B per hop, and 7,500 tags | The mix is deaf for 5 to 15 s after a start. It depends on network time. |

## Choice

Each hop accepts a window of slots and remembers only their tags. At start it refuses every slot that its previous life could have accepted. A wiped or restored disk changes nothing, because nothing is stored.

The deaf period costs little. A validator that was down for more than a slot is outside the live set until a block readmits it, which takes longer than the deaf period. It does show at start-up, as `slot_before_start` drops, and it is why the benchmark starts its load a slot after the last validator.

The slot number tells a hop nothing under `slotted`, where all payload packets of a slot carry the same one. Under `poisson` it tells a later hop on which side of a boundary a packet was sent.

## What it assumes

Network time must not step back by more than a slot. The first design kept a persistent high-water mark against that. It was dropped because it turns a clock that was wrong in the forward direction into a mix that refuses everything until that time arrives, which is the "clock jump halts the network" failure in another form. Network time is a stake-weighted median of monotonic clocks, so stepping it back takes validators with a third of the stake or more restarting with wrong clocks.

## Format 2: deaf for at most the slot in progress

The 5 to 15 s came from one fact: an entry received packets half a slot early, so every mix accepted the next slot from then
on, and had to refuse it after a restart. The entry no longer unwraps anything, and no honest hop sends a packet before its
slot starts. The margin is now 0.5 s, for the error of network time, and a restarted mix carries the next boundary's
payload. A durable high-water mark would have done the same with an fsync in every slot, and an old disk would defeat it.

Under `poisson` a restarted mix still refuses the rest of the current slot.
