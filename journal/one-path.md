# One path for each packet

## Problem

`alternative_mixes` and `redundant_paths` were both off by default, because both weaken privacy: a tenth of the mixes find an
account's entry after 15 or 20 payments in place of 50 (alternative-mixes.md, redundant-paths.md). The first still cost every
network: each packet carried 64 B of unused wraps, each envelope did six key agreements in place of two, and every entry and middle
pinged its whole next layer every 0.3 to 0.6 s to find silent hops that it could not replace.

## Options

| option | result |
|---|---|
| Keep both, and send wraps only if the parameter is set | Two packet sizes, and 1,000 lines that no default network runs. Every later change of the mix, such as cohorts, would be built twice. |
| Delete both | Chosen. Commit 17eaafae is the last that holds them. |

## What it saves alone

| | before | after |
|---|---|---|
| A phone's frame | 592 B | 528 B |
| A packet from an entry | 537 B | 505 B |
| Key agreements for an envelope | 6 | 2 |
| Pings of a mix in a healthy slot | its whole next layer, about 7 times | none but for the last bundles |

The 64 B are 0.023 MB an hour on the frame alone, and about 0.029 with 2G's shards and the retransmissions (derived).

Consensus loses the holds, announcements and supplements of hand-offs. The announcement made builders wait 0.8 s in place of 0.45 s
after several exits had died, for supplements that a default network never sent.

## What stays

- The two JSON fields, since the hashes of stored rosters cover them. They have no effect, and no command sets them any more.
- Probes and scores, for the status row `Droppers`. A hop is named from a score of 10 until 0. The minimum length of a bypass is gone.
- The shorter wait for a lone straggler that answers no ping. Only stragglers are pinged now.

## Tests

Deleted with the mechanism: five tests of resends and waves, those of a wave and of a hold under a roster change, the doubling of a
bypass, three tests of wraps, three of holds and supplements, the row of the capacity test that only resends, and the audit's failover experiments.

| test | same schedule, now |
|---|---|
| `TestQuarterOfALayerFailsWithoutALostSlot` | `...WithAtMostOneLostSlot`: the default path's p99 of 24 s. It includes the former test without alternatives. |
| `TestTenthOfTheMixesDroppingPayloadCostsNoPaymentAfterTenSlots` | `...IsReportedAfterTenSlots`: the droppers are named, nobody is excluded, and at most 35% lose a slot. |
| `TestDropperCannotAvoidItsBypassByClaimingAFault` | `...ItsReport...`: it is named in the tenth slot. |
| `TestMixesThatDropPayloadAreFoundWithinEightSlotsAndReturn` | No request is lost after the recovery, in place of during the fault. |
| The two floods of an exit's queue | The same 100,000 copies, as packets. |
| `TestRedundantPathsPayOnceAndEitherReplyConfirms` | `TestNetworkWithRetiredParametersPaysOnOnePath` |
| The tests of framing, capacity and churn | Unchanged limits, with the parameter off. |
