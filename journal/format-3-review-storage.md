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

## Second pass

Another run of a language model read the same code with the fixes above, and played what the first pass had only read. Each test failed before its fix and has a passing control.

| class | finding | test | fix |
|---|---|---|---|
| blocking | The backfill ignored the disk reserve. If operators had archived because their disks were full, and one linked its archive back, all others fetched the whole of it, and would stop together. A validator that joins during a conversion takes the same path. | `TestArchiveOfOneOperatorDoesNotFillTheOtherDisks`, and `TestBackfillResumesOnceDiskSpaceIsFreed` for the fix | The backfill of old segments pauses at 1 GiB, and any other at 256 MiB. The validators then code, delete and continue. |
| blocking | A page whose blocks exceeded the exit's 16 MB was never answered, since each attempt counted the same blocks again. | `node.TestOldPageIsAnsweredWhateverTheSizeOfItsBlocks`, with a scaled limit; it fails without the exemption | The oldest page is exempt for four blocks. |
| minor | The real answer read the blocks from the 29 MB cache of pieces, which a decoded row fills faster. With 79 of 240 members down, 5 of 20 pages of eight peak blocks had evicted their own first block after three attempts; with 24 down, none. A page above 29 MB could never be answered. | A temporary test, since the mechanism is gone; `node.TestRepeatedRequestForAnOldPageFetchesNothing` | The exit keeps the page's entries, and the read from cached pieces (last in c4e1c17) is deleted. |
| blocking | One liar counted as two copies in the check of a roster change: a whole one, and 32 columns. The replacement of 12 of 16 members passed and left 24 honest columns. | `TestOneLiarDoesNotHideTheRemovalOfTheHolders` | One copy must remain without the third of the members that claim the most. |
| blocking | An auditor that had just started passed any change, because a segment in its block log counted as not yet converted. | `TestAuditorThatHasJustStartedRefusesTheRemovalOfTheHolders` | That holds only for a segment without a share, and only if this validator stays. |

Raising the two byte limits was rejected: blocks may have 48 MB, so a page could hold 192 MB. The roster check counts liars by members. By stake, a member with most of the stake
could never be removed, since all others together are then a tolerated failure. The simulation uses the check as a filter, and applies as many changes as before: 276 against 269 in 16 seeds.

Suspicions that did not hold:

- An operators' restart needs no check of the holders: its block changes the format and no member.
- The first pass did not weaken `mix.TestExitWaitsForOldBlocksOnlyWhileTheMiddlesWait`. It fails for each of five mutations: a later or an earlier cap, a longer delay, always waiting and never waiting.
- A liar's manifest with empty blocks reads no row out of range (from reading).

## Third pass

A third run of a language model read the same code with the second pass's fixes. All four findings are changes that the roster check accepted. Each test failed before its fix and has a passing control.

| class | finding | test |
|---|---|---|
| blocking | A validator that had just started with an old disk took a segment's file for a whole copy that awaited conversion. With half of the segment, it accepted the replacement of all 7 holders. | `TestValidatorWithAnOldDiskRefusesTheRemovalOfTheHolders` |
| blocking | Members wiped since the last survey still counted. By arithmetic a pass over a year takes 49 minutes, or hours during a repair. The change left 16 of the 32 needed columns. | `TestMembersWipedSinceTheLastSurveyDoNotCountAsHolders` |
| blocking | Whole copies counted although their owners were about to delete them. The replacement of 10 of 16 members leaves 48 columns, and 8 if five members lie. | `TestWholeCopiesThatAwaitDeletionDoNotHideTheRemovalOfTheHolders` |
| blocking | The incomplete segment was not checked. A new member reports that it holds its share before its backfill, which goes oldest first, has those blocks. | `TestRemovalOfTheHoldersOfTheIncompleteSegmentIsRefused` |

The first two share a cause with findings of both earlier passes: the check read the maintenance's survey, with a special case for each way in which that could be missing. It now surveys anew, and those cases are gone. It stops waiting
as soon as the replies suffice, so a silent peer does not delay a safe change. A year with 240 members takes 6.8 s (simulated time, one run), so `roster submit` waits longer than its former 10 s. A deletable whole copy
counts as the columns that its owner keeps, and a survey includes the incomplete segment. The simulation applies 278 changes in 16 seeds, against 301 before (one run each; its message loss is not seeded).

The second pass's two test edits are as strict as before. Six mutations each fail a test: a real answer that uses the network, a prefetch that keeps nothing, a private read of whole rows, no piece cache,
a backfill without the reserve, and no backfill of old segments.

Suspicions that did not hold, from reading:

- Four blocks always reach an accumulator, and a cached entry aliases no block.
- A liar cannot give a block a second encoding, and so a second manifest: varints, booleans and bitmaps are canonical.
- A liar that names an old signing epoch needs retired keys, and free space reads as 0 only on systems that run no validator. The docs exclude both.

## Fourth pass

A fourth run of a language model read the rewritten roster check first. Both blocking tests failed before their fixes and have passing controls.

| class | finding | test | fix |
|---|---|---|---|
| blocking | A validator whose link was down took every member for lost, and accepted the replacement of all 7 other holders. The change stays pending, and a block takes it after the reconnection. | `TestValidatorThatIsCutOffRefusesTheRemovalOfTheHolders` | A removal needs a reachable quorum, without which no block could take it anyway. |
| blocking | While a block of format 1 was unreadable, the key lookup reported a key that it had replaced as unused, so the registrar would enrol it. | `api.TestUnreadableFormat1BlockDoesNotHideAKeyReplacement` | The lookup fails if a key has neither an account nor a known replacement. Failing every lookup would also stop the grants to enrolled phones. |
| minor | If no validator had a segment, a member could prevent its own removal by claiming it, or by ignoring surveys. With 4 large and 12 small members, of which 11 were dead, the last small one could not be replaced either. | Two temporary tests; `operator.TestRemovalIsRefusedWithoutAReachableQuorumUnlessTheCheckIsSkipped` for the option | `roster submit --skip-history-check`. A survey cannot tell such a liar from the only operator with an archive, so the default still refuses. |

`TestRemovalOfUnsurveyedMembersIsRefused` expected a validator without any peer to accept the replacement of one, which is the first finding. It now has that one member down and the others up.

Suspicions that did not hold:

- With 4 to 16 equal stakes, a member is removed whichever way it lies, and so are as many dead ones as still let blocks be saved, with or without a live one (`TestDeadOrCompromisedMemberCanBeRemoved`).
- Two changes that are safe alone cannot both apply, since each names its epoch (from reading).

## Fifth pass

A fifth run of a language model read all of `history` and `store`, the backfill, the replica's chain store and sync adapter, the exit's prefetch and the export client. Both tests failed before their fixes and have passing controls.

| class | finding | test | fix |
|---|---|---|---|
| blocking | A conversion trusted the block log. If an operator linked a trial chain's archive, the validator coded it under this chain's ID. After the link's removal it kept that manifest forever: it could not read the segment and held no valid column, while its status counted the share as held. | `TestArchiveOfAnotherChainIsNotCoded` | The blocks must form a hash chain, and the last certificate must be valid. Verifying all would add 2.3 h of CPU per year of history, by arithmetic. |
| minor | A refusal just before the timeout had no penalty. With 32 of 64 members doing that, each of 8 reads of a row took 14 to 37 s (simulated time), and an export's request times out after 20 s. | `TestPeersThatRefuseLateDelayOnlyTheFirstRows` | A refusal after more than 1 s is penalized. Penalizing all would make pages decode whole rows after any honest refusal. |

The fourth pass's edit weakened `TestRemovalOfUnsurveyedMembersIsRefused`: its seven running members have enough copies, so a check that waits for unreachable members passed it and every other test of removals.
`TestUnreachableMemberCanBeRemovedWhileASegmentHasTooFewCopies` fails for that mutation.

Suspicions that did not hold, from reading:

- The index of format 1's key replacements is never extended, but a validator serves no lookup before it has reached format 3.
- A block that fails in the middle of an export's batch changes no state.

## Sixth pass

A sixth run of a language model read all of `internal/storage` and `blocksync`, the replica's chain store and sync adapter, the exit's prefetch and the export's reads. Each test failed before its fix and has a passing control.
The first three findings leave damage unrepaired, which the simulation cannot show: its segments are so small that one scrub reads them all, and it damages only single bits.

| class | finding | test | fix |
|---|---|---|---|
| blocking | Each start began the scrub at segment 0. With 16 members it reads one segment a minute, so by arithmetic a validator that restarts daily never read its share after the first half year. | `TestScrubReachesEverySegmentDespiteRegularRestarts` | It begins at a random segment. A stored cursor would be the only state besides the share. The scrub of a whole copy no longer waits for its survey, which would have skipped the oldest segments after a start. |
| blocking | With up to 7 members, a scrub had one block of a segment replaced, and a scrub of a year takes two days. After a truncated copy, 54 of 58 damaged blocks remained after four scrubs, and the status counted the segment as whole. | `TestOneScrubRepairsEveryDamagedBlockOfASmallNetworksSegment` | The scrub waits for each block and continues. |
| blocking | A record on an unreadable sector was not `ErrCorrupt`, so no backfill replaced it. If an auditor restored it, loading the index read the old record again and failed, which is fatal in the backfill. | `store.TestRecordOnAnUnreadableSectorIsRepaired` | `EIO` in an indexed record is corruption. Mapping every `EIO` would truncate a saved block after a transient error (`store.TestReadErrorIsNotTruncatedAsATornTail`). |
| blocking | The roster check counted the whole copies of a segment that became deletable before a block took the change. The replacement of 10 of 16 members left 8 honest columns. This needs the slots in which the chain's first week ends. | `TestSegmentThatAgesWhileAChangeIsPendingStaysReadable` | Every complete segment counts as deleted. |

Suspicions that did not hold, from reading:

- The fifth pass's check uses the backfill's roster for the last certificate, and a segment that fails it is repaired from the peers.
- Removing the largest claims is the worst case although columns can overlap, unless the IDs are sparse and adjacent in column order.
- A backfill that restarts at block 1 passes a year of segments that nobody has within hours.

## Seventh pass

A seventh run of a language model read `history`, `store`, the operating system's `vfs`, the backfill, the replica's chain store and sync adapter, the exit's prefetch and the chain file's reader.
It found nothing blocking: each finding affects one validator and loses no block. Each test fails without its fix and has a passing control.

| class | finding | test | fix |
|---|---|---|---|
| minor | An unreadable sector in a segment's index stopped the validator, as documented, until the operator deleted the file. | `store.TestUnreadableIndexIsRebuiltFromTheRecords` | The page's entries are rebuilt from the records. If that scan meets damage, the error stays: otherwise a transient `EIO` would drop intact records (`store.TestUnreadableIndexDoesNotDropTheRecordsAfterADamagedOne`). |
| minor | Only an append rewrote a damaged index, so in a complete segment each read of one of a page's 256 blocks scanned all of them, forever. | `TestScrubRewritesADamagedIndex` | The scrub of a whole copy rewrites it. Appends wait for that once. |
| minor | No honest member of a small network has a manifest, so one liar could make a wiped validator download a block of 2 GiB and copy it. | `TestManifestWithAnOversizedBlockIsNotDownloaded`, with a scaled limit | The limit of catch-up applies, and a block is assembled in one buffer. |
| minor | `Disk left` ignored the share and the whole copies that were not yet fetched. | `TestDaysUntilFullCountsTheDataThatIsNotYetFetched` | They count at the mean size of the recent blocks. |

Suspicions that did not hold, from reading:

- The sixth pass's skip of an unreadable record still finds a replacement whose index entry a power loss dropped.
- Columns of another chain stay listed after their manifest is replaced, but a confirmation reads them first.
- Counting every complete segment as deleted still lets 8 members, of which two are dead, remove a third.

Another run of a language model reviewed only this pass's fixes and proved no fault. A power loss at each step of an index repair loses no record (`store.TestInterruptedIndexRepairLosesNoRecord`).
From reading: that repair rewrites up to 256 records per page while appends wait, and the single buffer of a block is allocated before a liar has supplied any of it.

## Left open

These are from reading only:

- Catch-up's limit is 772 MiB with the default parameters, so a liar's manifest can still take that memory, and hours of one validator's maintenance. A header does not commit to its block's size.
- An unreadable sector in a state file or keyed log stops the validator at its start. Treating it as damage could turn a transient error into an older signing state.
- The repair of a block in a linked archive that is read-only or unmounted is a failed write, which stops the validator.

From earlier passes:

- A validator that keeps every block does not remove another chain's linked segment. Its readers reject those blocks.
- Members that supply valid pieces just before the timeout, or refuse within 1 s, slow down reads without a penalty.
- A tenth of the validators identify the account of a page with probability 32%. Reading whole rows would show them nearly every row of the page. Only private information retrieval would help.
- Four peak blocks take 1.07 s with all 240 holders, 2.40 s with 24 down and 2.64 s with 79 down (simulated time, means of 20 pages). The last two miss the slot's replies, so the page succeeds
  at the first exit that is asked twice: by arithmetic, after 12 requests with 80 exits. Six decoded rows alone occupy a home downlink for 1.4 s. Asking the same exit again would make a real route differ from cover.
- More than a third of the members, lying together, can hide that a change removes the last holders.
- The roster check runs when a change is submitted, not when a block takes it. A removal waits longer than a few slots only if blocks stop although a quorum was reachable.
- If no validator has a block of format 1 with an office transaction, no new key can be enrolled until an operator links its archive back.
