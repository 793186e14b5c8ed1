# Review of storage in format 3

A language model that had not written the code read `storage/history`, the block log, the backfill and the readers of old blocks, and then wrote
schedules for the in-process network of `history`. Each finding is a test that failed before its fix.

## Findings

| class | finding | test | fix |
|---|---|---|---|
| blocking | The check of a roster change multiplied the holders by the columns that the *present* roster assigns. After a shrink from 16 to 10 members it first counted double. After the next survey it counted nothing, so no change seemed to lower the redundancy, and one that left 8 of the 32 needed columns passed. | `TestChangeAfterAShrinkIsCheckedAgainstTheHeldColumns` | A survey records how many columns each member holds, which needs no plan. The status uses the same counts. |
| blocking | The same check passed any change on a validator that had just started, or had surveyed while its peers were down. | `TestRemovalOfUnsurveyedMembersIsRefused` | A reachable member that has not been surveyed may hold something. Unreachable members can always be replaced. |
| blocking | A conversion wrote shares, the recent segments' first, before it deleted anything: half of the log again with 8 members, 3% with 240. Operators upgrade when their disks are nearly full, and a full disk stops a validator. | `TestConversionLeavesSpaceForNewBlocks` | 256 MiB are reserved, and 1 GiB against recent segments. Its control is the same test without `GetFreeBytes`. |
| blocking | `rm data/*` leaves `data/history`. On a new chain the validators confirmed the old chain's manifest to each other, deleted the real blocks, and then returned the old chain's. | `TestShareOfAnotherChainIsReplaced` | Manifests and proofs carry the chain ID. |
| minor | One phone could delay all replies by 0.95 s in each slot. | `mix.TestExitWaitsForOldBlocksOnlyWhileTheMiddlesWait` | See below. |
| minor | With up to 7 members, only one random block in four slots was scrubbed, which is slower than the chain grows. | `TestSmallNetworkFindsADamagedBlockWithoutAReader` | Whole copies are scrubbed in order. |
| minor | One peer could keep each helper's queue of two rebuilds full, so a new validator would download the whole history. | `TestPeerThatFloodsAQueueDoesNotExcludeOthers` | A full queue refuses the peer that it has served most. |

The first version of the conversion test passed without the fix: it sampled the disks once a slot, and in simulated time the whole conversion fits in one. It now measures at each deletion.

## The delay for old pages

A limit of 0.45 s alone would have made pages of peak blocks fail, since their four reads took 1.52 s and a small block is executed about 0.9 s after the fetch starts. A peak block has 18 or 19 pieces, of which
16 were requested at once, and about half of them span two rows, which were read in turn. With 20 pieces and both rows at once the four reads take 1.16 s, and 0.62 s in place of 0.67 s at the normal load (`TestMeasureYear`, simulated
time; the two changes were measured only together). Starting fetches at more times in a slot was rejected, because it would show when a packet arrived.

## Tests

`TestArchiveSegment`'s replacements lacked two of its assertions: that a removal survives a power loss, and that a removed segment is not fetched again. Both are back. The process test now also resends a payment whose block is coded.

## Suspicions that did not hold

- Certificates of old segments are checked against the same roster as in the backfill, also across a restart.
- A liar's manifest is saved only after the segment has been decoded and encoded again, and its block sizes are bounded.
- A dead member's columns need no rebuild before its removal: with 240 equal stakes, blocks stop at 80 dead members and a segment is at risk from 89. With 16 members it is at risk from 5 and blocks stop at 6; the status says so.

## Left open

- A tenth of the validators identify the account of a page with probability 32%. Reading whole rows would show them nearly every row of the page. Only private information retrieval would help.
- From reading the code, not from a test: while a tenth of the holders are down, most peak blocks need a decoded row, so such a page succeeds only at an exit that was asked before.
- From reading the code: an exit prefetches 16 MB at a time, so a page of four blocks above about 5 MB each is not answered.
- The check of a roster change trusts the peers' claims, and an operators' restart does not pass through it.
