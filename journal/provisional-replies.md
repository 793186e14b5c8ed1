# A late mix delays only its own replies

## Problem

On 240 separate machines the design point's p99 was 14.09 s against a target of 13.8 s. In two slots of fourteen some exits executed the block up to 0.6 s after the median one.
Every middle waited for them, and every entry for the middles, so all 60,000 frames left 0.8 and 1.1 s late ([where-the-time-goes.md](where-the-time-goes.md)).

## Options

| option | result |
|---|---|
| Stop waiting | The late exit's 1.25% of the payments lose a slot, which is worse for a p99. |
| A second batch with the late replies only | An entry, or an observer of its links, sees which 9 of its 750 phones used the late exit. An exit can be late at will and reads the accounts, so two payments would name a phone although the middle is honest. Not built. |
| The same, padded with some punctual replies | With a share 1/k of the phones in the second batch, each payment divides the candidates by k. Only k = 1 shows nothing. Not built. |
| The entry sends the phones of a late middle their frames later | The entry learns nothing, but a faulty middle and an observer learn the same 9 phones although the entry is honest. Not built. |
| Deal the few late replies among all circuits, as a guard deals its answers | Saves the middle's upload, but every phone still needs a second frame, and that is the larger cost. Not built. |
| **Two releases that both hold every circuit, under independent masks** | Chosen |

The first release is an addition: the batch's own release, its timeouts and the stragglers' allowances are as before. So no argument about faulty mixes that cost an honest one its replies changes.
The entry cannot tell a reply from a dummy, so it cannot merge the two bundles. The second one therefore repeats the punctual replies too, and replaces the first.

## What it costs, and the limits that follow

A second frame and its acknowledgement are about 430 B, where a slot takes 1,080 B. One faulty mix could cause that in every slot, and the target for a phone's data has 2.8% to spare. So an entry has a bucket of four such slots
that gains one in sixteen, which bounds the cost at 2.5%. With an empty bucket all phones wait, for 0.42 s a slot on average, as they did before.

A middle uploads its replies twice: 0.1 s more at the design point, and 1.6 s at a million phones, where the uplink is the limit. So there is no provisional release above 0.25 s of upload, which is 1,950 packets at 20 Mbit/s.

The middle's 0.45 s and the entry's 0.36 s are just above the spread of a healthy slot on the separate machines. A provisional bundle that the final one follows at once only delays it.
For the same reason there is none if the release is due within 0.2 s anyway, as it is when one mix answers no ping or has used up its allowance. Without that rule each failure of one exit cost all phones a frame, which `TestOneMixThatFakesAFailureAddsAtMostHalfASecond` found.

## Measured

| 12 mixers on a simulated clock; one mix's bundles are 1.2 s late | the other paths' answers, after the commit |
|---|---|
| before, a late exit or middle | 1.3 s |
| a late exit | 0.55 s |
| a late middle | 0.46 s |

On real processes (24 validators, 3,000 phones, ten slots, one run each on a loaded machine) two pauses of an exit for 1.1 s raised the phones' data from 413 to 427 kB an hour, and the p99 was 15.6 s before and 15.3 s after.
That run shows the cost and not the gain: a paused exit answers no ping, so its replies are given up after 0.5 s either way.

## Wrong guess

I first let a middle send an empty final bundle when no exit had delivered since its provisional one. That saved the second frames after an exit's death. But the mesh does not order messages, so the small final bundle could overtake
the provisional one, and the entry would then release without either. The saving was one frame for each failure, and I removed it.
