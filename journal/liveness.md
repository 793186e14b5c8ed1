# Liveness from deliveries

## Problem

A validator was live while its heartbeat said "ready". One that could not receive, or had 1.5 s of bufferbloat or a hung disk,
went on saying so. Phones kept routing through it, and every reply batch waited for it. Loop packets blamed such mixes, but only on
the status page. Four mechanisms had four opinions: readiness, loop suspects, reports and certificates.

There is now one verdict (`peerwatch.Verdict`). Reports in blocks and certificates within a slot remain as its two carriers. Loop
suspects and the entry's payload loop are gone; their last commit is f4269c2. No block format changed, so old blocks need no rule of their own.

I considered putting the certificate in the block and deleting reports. A certificate names one set that a third shares, while
reports tally each member separately and also vouch for a return. Droppers, whom different validators find at different times, need that tally.

## Who can see a fault

Exclusion needs first-hand evidence from a third of the stake. That decided most of the design.

| evidence | why it is not enough |
|---|---|
| Late bundles and missing acknowledgements | Only one adjacent layer sees them, which is a third at best. |
| Endorsing what most of a layer says | A sixth of the stake could then exclude a mix by lying alone. |
| One heartbeat per slot, and more after a miss | On paper, a stall of 1 s in 3.3 s spoils 18% of them, so only 45% of the observers have a first hint after three slots. |
| Frequent probes of every peer | 8 per slot are 15,000 datagrams for each of 960 validators. |
| **Heartbeats with an echo, a test of the own link, block progress, and payload probes** | Chosen |

A sick validator is usually honest, and 240 pings per slot tell it more about its link than any peer can learn. Its own word only
ever excludes it. One that lies fails the echo or the probes.

The link test must not let faulty peers make a validator exclude itself. A third of the peers dropping pings looks like 33% loss,
more than the 30% to be found. So a sample is four pings of one peer: real loss spoils 75% of the samples, and faulty peers at most their
third. The threshold is 60%. A panel of the best peers was rejected on paper, because patient faulty peers would fill it.

## Droppers

This was the first design. Droppers are now [bypassed and not excluded](dropper-bypass.md), with the same score.

Probes must be payload packets, since a mix can tell loops apart. The sender is the hop of its own layer, so each target has one
second mix that could frame it, not two: 33% failures at worst and not 56%. The score rises only above two-thirds, which lets a mix that drops
half go free. A lower threshold would let a faulty third frame honest mixes.

With 240 real mixers on a simulated clock and 24 droppers, a third named 15 of them after six slots and all after eight, and nobody named an
honest mix (one run). A middle sent 16 probes per slot before and up to 108 meanwhile. With 30 whole validators, three droppers left the
live set after 61 to 82 s (five runs); on f4269c2 not in five minutes.

An excluded mix is not waited for, so probes cannot show that it has healed. It returns by time, and a persistent dropper costs a few slots
at doubling intervals.

## Late bundles

| option | result |
|---|---|
| A timeout of 0.45 s | On paper, a slow link needs 0.6 s longer for 750 replies, so a lone slow mix would lose a third of them. |
| A second, late batch | Shows the entry which phones used the late exit. Not built. |
| A timeout that grows with the batch | No gain at the design point. Not built. |
| **An average of 0.42 s for the last few, saved up to the timeout** | Chosen |

I first applied it to exits only. Two faulty exits can make an honest middle late in every slot, and entries that then cut it off would have
it excluded as a dropper. The release request closes that: an honest middle can always obey it.

| added to each slot, 12 mixers, simulated time | f4269c2 | now |
|---|---|---|
| an exit withholds its bundles | 1.51 s | under 0.5 s |
| a middle does | 2.27 s | under 0.5 s |
| an exit sends just before the timeout | 1.46 s | under 0.5 s |

The bound is an average: the first such slot still costs the whole timeout. More than a sixteenth of a layer, acting together, can use it in every slot.
With 3 of 24 validators on slow links and 750 packets per mix, real processes lost 3 replies in 200 s, against 2 before, and certified nobody.

## Drain time

A faulty entry can send an exit more packets than all phones do, so no quantile of the arrivals is safe. A fence from the quartiles was built
first, and holds only against one token. The exit's own probes have known delays, which leaves their transit time. A flood of 80 packets per slot raised
the drain time to 3.1 s before; the test now bounds it at 1.65 s.

## Proposers

The proposer was a point in the *live* stake, so faulty members moved every turn by choosing which of them were live: 24 of 240 could take
57% of the heights, and 7 of 22 took 312 of 360 blocks. The point is now in all stake, and is drawn again only if it hits an excluded member.
Their share is then their share of the live stake, at most 1.5 times their own, if every live member proposes
([otherwise](format-3-review-consensus.md#second-pass)).

## Certificates

Three of 36 validators gave each quarter of the others another set of suspects, and only equal sets aggregate. One signature per suspect would be
1.5 MB per validator and slot at 960 with a tenth sick. A common tally can be split again at its threshold. So the entry selects a common subset and
asks for it. It costs 0.1 s always, and a round trip when opinions differ. Heartbeats moved from 5 to 5.5 s; the evaluation stays at 7 s for 2G phones.
A faulty third that is itself suspected by a quarter of the stake can still crowd a dead mix out of the subset, and phones then wait for the block.

## Results

`test/faults/degrade-*.toml`: 30 real processes on home links, 1,500 phones, 75 tx/s, three validators sick for 70 s. One run each, on a machine with
a load of two to three times its cores. Every record passed its check. The first column includes the payments of the 10 s before the fault.

| p99 | first three slots | from the fourth |
|---|---|---|
| all inbound lost | 21.9 s | 13.2 s |
| all outbound lost | 19.8 s | 13.1 s |
| 30% loss both ways / outbound | 15.2 / 13.4 s | 13.2 / 13.1 s |
| 1.5 / 3 s of delay | 15.8 / 15.0 s | 13.3 / 13.1 s |
| hung disk / fsync of 0.5 s | 17.9 / 13.7 s | 12.9 / 13.4 s |
| 1 s stall in every 3.3 s | 13.2 s | 12.9 s |
| link down for 6 s in every 17 s | 19.0 s | 13.1 s |
| mixed, for 90 s | 13.5 s | 13.0 s |
| mixed, before this change (without the earlier 10 s) | 97.8 s | 67.3 s |

At 960 validators the watcher takes 3 ms of CPU per slot, without the transport (a profile of its traffic test). The gains of the four tests were not measured
separately; each kind of fault above is found by one of them.

## Wrong guesses

- A hung disk needed two late blocks, like a slow one. The p99 around the fault was 27.6 s. With a bit for "one step has run for 2 s" it is 17.9 s.
  The summary hid this at first, because its window began at the fault and left out the payments in flight.
- Pings timed out after 0.5 s. A full queue on a slow downlink brings the round trip to 0.44 to 0.5 s, by my calculation, so a large block would have
  looked like a stall. They now have 1 s, and a short outage is found by silence.
- The hold of a flapping peer doubled with each failure, and kept a healed one out for two minutes. It now lasts one gap.
- An entry that reaches one middle of eight is suspected by 7 of 24, less than a third. It has to tell its phones itself. One that reaches
  just over half of them keeps its phones.
- Reports were sent only when they differed from the live set. With 40% suspecting a member, the others would then have restored it in every second block.
- Degraded validators must still get shards. Treated as dead, they would lag, and so stay degraded.

## The hung disks' 21 s

On machines that carried two networks, hung disks gave a p99 of 21.0 s from the fourth slot. With 240 validators on one machine, 12,000 phones and 600 payments a second,
it was 14.1 s, and no kind exceeded 14.5 s then or 23.3 s before. Both checkers passed. So the mechanism works at 240 validators; whether the other network or the
fivefold load caused the 21 s remains unknown.

## Late blocks need a local cause

Faulty relays and proposers could [make an honest validator save its blocks late](format-3-review-mix.md), and so exclude it. Each way of delaying data needed a fix of its own
in consensus. The failure detector now asks why a block is late: it counts only if the validator's consensus was busier than the median member's by the tolerance, is blocked, or
loses 5% of the datagrams from a quorum. The heartbeat grew by 3 bytes, and so did the hand-built one in `TestOverheadOfAThirdOfThePeersFitsASlowUplink`.
A validator reports these of itself. That adds no trust, since it also reports when it saved its block.

13 whole validators on a simulated clock, with 20 phones, for 40 slots, one run each. Seven were faulty, with 14 of 43 stake. They dropped all datagrams of over 130 B to the victim, or released
those of a slot's first 2 s one validator after the other, 0.9 s apart. Each cell has the slots in which the victim was excluded, and in brackets those in which it lacked the block at *T* + 3 s.

| fault, victim | before | faster repair alone | local causes alone |
|---|---|---|---|
| released slowly, entry | 14 (16) | 0 (0) | 0 (34) |
| released slowly, exit | 14 (16) | 0 (0) | 0 (34) |
| dropped, entry | 6 (10) | 0 (9) | 0 (9) |
| dropped, exit | 0 (8) | 6 (13) | 0 (15) |
| p99 of the payments in those runs | 20.3 to 28.2 s | 20.3 to 21.5 s | 20.3 to 23.5 s |

The faster repair removes the delay by relays, and not that by proposers. It also costs up to 0.3 s in some honest networks, and changes consensus after its review. I reverted it.
It is still the way to make a victim faster, and its commit is kept.

Sick validators, 13 whole validators, one run each:

| fault | before | after |
|---|---|---|
| fsync of 0.3 s | never suspected | the same |
| fsync of 0.5, 0.7 or 1 s | suspected from the second slot | the same |
| fsync of 3 s, or hung | from the first slot | the same |
| all inbound datagrams are queued for up to 2.4 s in each slot | excluded in 39 of 40 slots, by the link test | 39 |
| 95% of the large ones are lost for 2.4 s, and 8% of all | 34 | 37 |
| only those large ones are lost | 37 | **4** |
| only the large ones are queued | 37 | **0** |

The last two rows are the cost: such a link looks like withholding. The p99 rose from 15.3 to 16.5 s, and from 17.3 to 19.5 s. These blocks have about one shard per relay.
By calculation, a block that overflows a downlink is most of a slot's datagrams, so its loss passes 5%. That was not run, and a slow CPU was tested only with given busy times.

| option, on paper | why not |
|---|---|
| Measure from when the validator holds the block | A slow disk also delays the handling of shards, and a slow downlink would never count. |
| A fixed limit on the busy time | Every validator exceeds it with large blocks. |
| Count only the time in disk calls | No flood could raise it much, but a slow CPU would stay in use. |
| Loss from half of the stake, not a quorum | A faulty third that skips counters would need only a quarter of the honest peers to lose one datagram in 20. |

What remains, by reading:

- A victim is still late, and now stays in use. An exit's replies can be lost, and middles can bypass it.
- A validator that is two blocks behind says that it is not ready. That takes a delay of about 14 s, until the next slot's heartbeat. Silent download sources cost 2 s each, and one
  with a false size can hold an attempt for 10 s. It did not occur in the 160 slots above, which had no false sizes. Requests to several sources at once would make it rarer.
- A flood that fills the downlink, or adds over a second of busy time in each slot, gives a local cause. What a third of the validators can add within their limits was not measured.

Wrong guess: my first three tests made no block late. A few payments travel in the proposal, without shards, so the test needs 24 phones.
