# Review of consensus in format 3

A language model that had not written the code read `internal/consensus` and `internal/chain`, and tried to break their
promises in the in-process test network. A finding counted only as a failing test with a passing control. Most of the effort
went to blocks from several builders. The guard, the restart rounds and the slot check were only read against their proofs.

## Findings

| finding | test | fix |
|---|---|---|
| A proposer that names a stripe which nobody holds makes every honest validator ask for pacing, for four times as long at each repetition. Paced validators did not build, so 3 faulty validators of 10 then built every range but the first. A payment that was resent before each of 30 blocks never executed. | `TestPacingOfHonestValidatorsDoesNotLeaveOnlyFaultyBuilders` | Fast validators are preferred only while they hold two-thirds of the participants' stake. |
| Builders were drawn without replacement and in order, so the last ranges always went to the smallest validators. Half of the members, with 0.1% of the stake, censored the last account in 30 of 30 blocks. | `TestValidatorsWithLittleStakeDoNotAlwaysBuildTheLastRange` | Evenly spaced draws over the stake, then a shuffle. Independent draws would be as fair, but often give one uplink two ranges. |
| A proposal with a missing stripe made a validator panic if it was not a member at that height, as one that is joining. | `TestProposalWithMissingStripesDoesNotStopANonMember` | `Bitmap.Clear` accepts any ID, as `Has` does. |
| A proposer declined if half of the stake claimed a faster uplink. With false claims, 30% of the stake proposed 60 of 100 blocks. | `TestFalseUplinkRatesDoNotWinProposals` | It takes a quorum. |
| A chunk is executed before its signatures are checked, so any proposer could have validators execute unsigned issues, whose cost is quadratic in their number. | `state.TestUnsignedOfficeTransactionIsRefusedBeforeItsExecution` | `ParseChunk` checks office signatures. |
| A buffered hand-off of one byte kept its 256 KiB message alive: 52 MB from 200 messages, of which the limit counted 0.1 MB. | `TestEarlyHandoffDoesNotKeepItsPaddingAlive` | The buffer holds a copy. |

## Left as it is

- Builders and relays that give the proposer alone enough shards force everybody into repairs. With 15 of 48 validators, all
  three builders among them, and a body of 1.45 MB at 5 Mbit/s, the first validator committed 8.4 s into the slot and the
  last after 12.8 s, against about 4.4 s. No round was lost (simulated time).
- Faulty proposers can still keep honest validators paced for up to a day.
- From the proof: with faulty validators, rule 4 of a restart can release a stale approver that has lost a later vote, since the
  intact third and the certificate may share only faulty members. Safety holds because such approvers count as faulty, and the
  claim in `chain.md` now says so.

## Suspicions that did not hold

- An exit votes for a block whose signatures it has not checked: `TestBlockWithAnInvalidSignatureGetsNoVote`.
- IDs, lanes, indexes or sizes out of range stop a validator: `TestAlteredPlansShardsAndHandoffsStopNoValidator`, 60 seeds.
  The mesh drops a message to an unknown ID.
- A certificate's round wraps to "no round" and avoids the slot check: decoding bounds it.
- A lane that the proposer admits fails in the block: both apply the same order and key rules.
- A dealer makes honest relays exceed their memory share: at worst they use about three quarters of it.

## Second pass

Another language model read the guard, the restart rounds, the slot check and the builders' path, and followed a message from
the mesh to the signer. The first two findings lie where a proof takes something for granted: who sent a message, and that a
median is honest.

| finding | test | fix |
|---|---|---|
| **Fork.** The mesh names a sender by ID, and the replica ignored an ID for 2 s after it changed owner. The mesh lags for up to 5 s during an address lookup, and a queue for as long as a pause. An honest removed validator's horizon then counted for its successor and released a wiped validator, with 1 of 4 faulty. `second-reading.md` had dismissed this, but a removed validator need not know that it was removed. | `TestRemovedValidatorDoesNotAnswerForItsSuccessor` | Each message carries the link key that authenticated it, and the replica compares that with its roster. Signed probe replies would also do, at a pairing for each peer at every start. |
| **Stall.** The relay rate was a median by count, and the proposer's wait for a lane was a size divided by it. 7 of 12 members with 0.1% of the stake claimed 1 bit/s, and no block followed in an hour (98 rounds, simulated time). | `TestFalseUplinkRatesOfLittleStakeDoNotStallTheBuilders` | Every time that follows from the rate is at most the longest upload, which alone ends the stall. The median is at least a rate that a third of the stake does not exceed, which keeps the block budget. |
| **No payment executes.** A builder whose plan awaits no exit built at once in a late round, before even its own hand-off. With the only exit excluded and three different clocks, every round was late: a payment missed ten minutes of blocks (simulator seed 5449). | `TestLateRoundWithoutAnExitIncludesPayments` | Such a builder waits 0.35 s from the plan. |
| One faulty proposer's range ends put 159,985 of 160,000 accounts in one range of the next block. From the code, full ranges then keep that split almost unchanged. | `TestEarlierBlockCannotPutAllAccountsInOneRange` | A sixth of the weight is spread evenly over the accounts. Checking the ends would not help, since valid payments from a few accounts do the same. |

**The share of proposals.** Round 0 alone gives each live member its share, so faulty members get at most their own plus that of
the live members that are silent or decline. The bound is not twice their share, as the first pass thought, because turns pass along
a run of silent members: one member of 240 got 5.6 times its share beside 8 chosen ones, and 40 times beside 79
(`TestSilentProposersGiveAwayOnlyTheirOwnTurns`). The rule stayed until the fifth pass. Faulty members cannot choose who is slow, and whoever can silence
chosen members can do so under any public order. Independent draws would let a dead proposer have consecutive rounds.

**Upgrades.** `TestRandomUpgradesKeepEveryCertifiedBlock` certifies blocks and roster changes in format 2, and upgrades at a random
vote with lost messages, power losses, empty and old disks, and further changes. It has no Byzantine validator, and today's code
stands in for the previous release. 4,000 seeds pass: 2,756 changed the roster in format 2, and 1,505 decided a block of
it that nobody had committed.

**The simulator's adversaries** again vote for the block of every proposal that they can execute, deal stripes that verify and are not one
codeword, propose two slots when the first range is empty, and withhold all shards of a round. One of 12,000 seeds then failed, for the
reason in the table, and 10,000 pass since. `FuzzAddShard`
replaces `FuzzVerifyShard`.

Suspicions that did not hold, from the code alone:

- A body that executes chunk by chunk fails or differs when replayed whole: every rule is per transaction, or stricter per chunk.
- A successor that keeps its predecessor's link key answers for it at a lagging peer. That would break the release, but
  `init` creates both keys together, so it takes a key file that was edited by hand.
- Faulty members move a certified slot, or stop honest ones from accepting any: each bound needs a third of the stake.
- An offered action makes an honest proposer's block invalid: each is checked alone, and the change again with the rest.

## Third pass

A third language model read the replica, the signer, the mempool and the streams, and asked of each count what follows if most
members are faulty and hold almost no stake. Relays and exits are counted by member, and every finding lies there. Times are
simulated.

| finding | test | fix |
|---|---|---|
| **Censorship.** The proposer took the first version of a lane that it could restore, and nothing tied a stripe to its builder. 8 of 12 members with 0.02% of the stake gave it an empty lane for every range but the first, before the hand-off. A payment missed 30 of 30 blocks. | `TestRelaysCannotReplaceTheLaneOfAnHonestBuilder` | A builder names its lane to the proposer in `Lane`. That is one hop, beside the shards' two. Relays drawn by stake would also do, but would leave small members' uplinks unused. |
| **Stall.** Any new shard postponed a repair by 300 ms, also one of a stripe that no proposal named. 8 of 12 members withheld their shards and sent such a one every 200 ms: no block in an hour (98 rounds). With 7 of 12 the honest relays' shards sufficed. | `TestTrickledShardsDoNotPostponeRepairsForever` | The postponement is bounded. Counting only the proposal's stripes would not do, since a large block has enough true shards to trickle. |
| With that bound, a claimed hand-off delay of 4 s still put a paced validator's repair after the round's timeout. With 12 of 16 such members, one block took 177 s. | `TestFalseHandoffDelaysPostponeRepairsForFewRounds` | After two failed rounds, a validator that is served last waits one upload time. |
| Repair sources were drawn by count. With 4 honest members of 150, four blocks took 57 s and one lost a round, in a single run. | none of its own | Repeated requests draw by stake: 42 s, and no lost round. |
| Most exits can be faulty and set the median hand-off, below four times which a builder checks every signature: 12,000 invalid ones from 4 of 6 exits. | `mempool.TestFaultyMajorityOfExitsCannotRaiseTheBuildersWork` | The threshold is at most an honest exit's limit. |

**Upgrades.** One validator that signs every vote of every other, lies about its horizon and runs from old disks changed no
certified block in 600 seeds of `TestRandomUpgradesWithAByzantineValidatorKeepEveryCertifiedBlock`. It does not time its messages.

Suspicions that did not hold, from the code alone:

- A restart block carries a format 2 proposer's slot into format 3: the office takes the format from the height, and refuses it.
- A block with an untimely slot returns as a repeated proposal: that needs a prevote quorum for it.
- A faulty proposer shrinks the budget to nothing: it is at least a quarter of the relays' own, and at least 960 KiB.
- Holds or supplements keep a builder waiting: its deadline depends on neither beyond 0.8 s.

Left as it is: a successor that keeps its predecessor's link key, while both run, is one key in two processes. Format 1
parameters were only read, and no schedule of format 1 was run.

## Fourth pass

A fourth language model read the builders, the collector, the repairs, the error locator, the slot check, the budget and the
node's inbox, again with most members faulty and almost no stake among them. Times are simulated.

| finding | test | fix |
|---|---|---|
| **Stall.** Every repeated request reset its source's decoder, and trickled shards keep the interval at 300 ms. A repair that took longer never finished. At 31 kB/s for each pair, an 80th of an uplink, a block of about 150 kB did not commit in ten minutes. The test sets that rate, and does not play the competing requests. | `TestSlowRepairsKeepTheirProgress` | Shards with proofs, which every round after a failed one has, go to the stripe's own decoder: that alone commits the block 21 s into its slot. A source also sends a peer each such shard once. |
| In a takeover the proposer waited only for exits, so a slightly more distant holder that was no exit missed the block. Faulty relays can force a takeover of every range. | `TestTakeoverAwaitsAHolderThatIsNotAnExit` | Such a holder sends the proposer its empty first range too, and the proposer awaits those senders. |
| An oversized hand-off kept its first bytes, which are the lowest accounts'. Shown on the collector alone: in the test network, jitter reorders the fragments, and the payment executed. | `mempool.TestOversizedHandoffSharesItsLimitAmongAccounts` | Accounts get equal bytes. |
| Twenty peers could fill the inbox, which then dropped every other peer's messages. | `node.TestFloodFromManyPeersLeavesRoomForOthers` | Each peer has a reserve. |

**Fixed in the fifth pass.** At the same 31 kB/s, a backlog of 1.16 MB still took 18 minutes to give a block: the repair outlasts the rounds, whose timeouts
grow by only 0.5 s each. The cause is that a source gives *each member* its whole uplink for repairs and candidate chunks. Under
contention it should divide the uplink by stake. With the requests played, by 20 of 24 members at 20 Mbit/s, two blocks took 29 and 21 s.

Suspicions that did not hold, from the code alone:

- A faulty proposer makes honest validators ignore each other: no plan makes an honest hand-off, report or action invalid.
- Less than a third moves a supported clock offset beyond the honest ones: each third includes an honest claim.
- An exit votes before its signature checks when its parts change: the executed parts are reset, and a block is returned last.

## Fifth pass

A fifth language model read every non-test file of both packages at commit b6cb523. It found no fork. Times are simulated.

| finding | test | fix |
|---|---|---|
| **Stall.** A download drew its sources by count, and had no timeout while they agreed. 20 of 24 members with 0.05% of the stake claimed that a block had 100 MiB and sent it slowly, to a validator that the quorum needed. Six seeds took 95 s, 10 minutes twice, and over 20 minutes three times, against 0.4 s. | `TestFalseSizeOfManySourcesDoesNotDelayTheNextBlock`, `TestSourcesThatAgreeOnAFalseSizeAreAbandoned` | Sources are drawn by stake. An attempt at the next block has a timeout, for the case that only faulty sources were drawn. After a failure the candidate is fetched too, since its holders include a third that is honest. |
| **Stall,** known. With the requests of 80 of 84 members played, through uplinks that serve their peers in turn, a block of 0.6 MB did not commit in 20 minutes (48 rounds). | `TestRequestsOfLittleStakeDoNotTakeTheUplinkFromRepairs` | A fair queue, below. The block commits in round 0, about 7 s into its slot, with or without the flood (four seeds each). |
| **Proposer share,** known: 5.6 and 40 times. | `TestSilentProposersGiveAwayOnlyTheirOwnTurns` | One sequence of draws for each height, without replacement: 1.06 and 1.45 times, against an expected 1.03 and 1.49. |

**The fair queue.** Repairs and chunks wait in `blocksync`, which sends at 75% of the uplink, so that the mesh's queues stay short.

| option | result |
|---|---|
| Self-clocked fair queueing, with one chunk as the estimate of a request | The flood took 16 s, but the control took 32 s and lost a round in all four seeds. The 80 small members fell due together, and their repairs of 290 kB each preceded a large member's next request. |
| WF2Q+, with the largest response as the estimate | 15.6 s in all eight runs, of which 8.4 s precede the slot. Chosen. |
| Weights by stake alone | Not run. A faulty member with much stake would starve a small honest one that is catching up, so the weight adds the mean stake. |

**The order of proposers.** Round 0 is unchanged, and no block's validity depends on the order, so old formats replay. A seed from the
parent's hash could be ground. So could a separate seed for each round: a proposer chooses among the liveness reports, and would get one
outcome with a silent member live and another with it excluded. One sequence gives the same proposer either way
(`TestLivenessOfSilentMembersDoesNotSelectTheProposer`). `TestProposerSelectionFollowsStakeAndLiveSet` now expects the fourth round of four
members to go to the one that has had none.

**Restart rounds below a witness.** Peers can always withhold a witness, so every vote that commit 2563205 permits was possible before it.
`TestRandomRestartsBelowAWitnessKeepTheLostBlock` passes 600 seeds. In 57 of the first 100 an approver was below its witness. My first
version also passed without the rule of the intact third, because every validator learnt the lock; the present one forks in 4 of 100 seeds without it.

**Format 1.** Both tests of random upgrades now also start from format 1: 500 seeds of each pass, of which 341 changed the roster in
format 1 and 183 decided an unsaved block of it. Those blocks hold no payments, since today's builders cannot write that format's bodies.
`TestUpgradeKeepsAFormat1BlockThatNobodySaved` has payments, in one schedule. 2,000 simulator seeds pass after all changes.

Suspicions that did not hold, from the code alone:

- A snapshot's certificate commits a candidate that was not saved: the header is verified, and its hash selects the candidate.
- A format 1 transition with a later proof gives the guard a wrong signing roster: its signers must be a quorum of both rosters.
- Valid format 1 parameters make the restart block invalid: the two releases' rules differ only in the times that it rescales.

## Sixth pass

A sixth language model read every non-test file of `internal/consensus`, its wiring in the node, and the rosters, directory and
headers of `internal/chain`. It found no fork. All findings are in downloads, whose hostile tests had used blocks of one chunk. The
new tests use seven, and the quorum needs the validator that downloads. Times are simulated, from one seed each.

| finding | test | before | after |
|---|---|---|---|
| **Stall.** Three peers that contradicted a size ended an attempt. With fewer than six honest holders, every attempt drew them. They held 0.01% of the stake. | `TestFaultySourcesCannotContradictEveryAttempt` | over 20 minutes | 3.1 s (control 2.4 s) |
| **Stall.** With single sources, a partition of 10 s excluded the honest holders until every faulty member had had an attempt, each half as long again as the last. | `TestSlowSourcesDoNotExcludeHonestOnesAfterAPartition` | over 30 minutes | 0.8 s after healing |
| A flood left a small member a share of the uplink that was too small for the chunk timeout. | `TestDownloadFinishesAtASmallShareOfTheUplink` | 152 s | 18 s (control 3.1 s) |
| The same, with every chunk delayed by 25 s, for a block and for a single peer's snapshot. | `TestDownloadOutlastsEveryChunkTimeout` | 186 s, 335 s | 71 s, 39 s |
| The fair queue let a small member's request expire before its turn. | `blocksync.TestEveryRepairRequestOfASmallMemberIsAnswered` | 8 of 20 answered | 20 |

One timeout had two purposes: to leave a faulty source soon, and to let a slow honest one finish. The ordinary download now has
fixed timeouts, and a persistent one with a growing timeout runs beside it. The count of disagreements is gone.

| option | result |
|---|---|
| Abandon the size that less stake supports | Not run. The only holder can have less stake than the faulty members. |
| A Merkle path in each chunk | Not run. No header commits to the root, so sources could contradict each other as before. |
| Readmit every source that timed out | From the code, faulty sources that send chunk 0 readmit each other, and a small holder is almost never drawn. Such a source now stays excluded until all have been tried. `TestSourcesThatFallSilentDoNotExcludeTheOnlyHolder` takes 100 s, against 31 s before this pass, since single sources time out one after another. |

A wrong guess: one flooding member with 30% of the stake starves the small ones. WF2Q+ makes it ineligible after each response, so
the test needed twelve.

The fifth pass's other open items, from the code alone:

- A holder that is no exit has 40 ms of head start in a late round. Phones' payments are at exits, and an office resubmits
  elsewhere. Promise 4 permits the delay.
- A download of an old block has no timeout while all its sources agree on a false size. One honest source now ends that, and the
  size limit and the chunk timeout bound it otherwise. No vote waits for it.
- An attacker who silences the public proposers disconnects honest validators, which assumption 4 excludes. Safety does not depend on it.

## Seventh pass

A seventh language model read every non-test file of `internal/consensus` and its wiring in the node. It found no fork, by reading
and by the simulator; it wrote no new schedule for the signer or for restarts. The findings are again in downloads, and include
both of the sixth pass's suspicions about snapshots. Times are simulated, from one seed each.

| finding | test | before | after |
|---|---|---|---|
| **Stall.** Two honest peers had different snapshots, and 1 faulty member of 4 decided with each `Status` which one a third offered. Each change discarded the download, and no block was fetched meanwhile. | `TestAlternatingOffersDoNotCancelEveryDownload` | over an hour | 2.4 s |
| **Stall.** The persistent download drew by stake and grew its timeout at each attempt, so a silent member took exponentially long turns before a small, slow holder had one. | `TestSilentSourceDoesNotStarveASlowHolder` | over an hour | 59 s (control 15 s) |
| One failure of a transition ended the turn of the only snapshot, and discarded the record of who had failed. | `TestFailedTransitionDoesNotCancelTheOnlySnapshot` | 993 s | 2.7 s |
| Faulty members sent a snapshot slowly after its honest holder had stopped, and no block was fetched. | `TestSlowSnapshotDoesNotExcludeBlocks` | 107 s | 9.2 s |

Three of them have one cause: the ways to catch up excluded each other, and peers' claims selected among them. Blocks, transitions,
the common snapshot and a single peer's snapshot now run beside each other, each with requests of its own. The common offer never decreases.

| option | result |
|---|---|
| A Merkle root of the chunks in the header | Not built. It would make single sources unnecessary for new blocks, which is the second finding's cause. It would not cover the other three, snapshots, transitions or blocks of formats 1 and 2. |
| Persistent draws without replacement | Not run. Many small faulty members would each get an attempt between two of an honest one. |
| Luby timeouts, with the mean stake added to every draw | `TestDownloadFinishesAtASmallShareOfTheUplink` drew stopped small members: 16 s to over 60 s in five seeds, against 15 to 20 s. Adding it to every second draw left the second finding at 59 s to over 10 minutes. Every second draw is now uniform. |
| A turn that survives a new block, and doubles at every expiry | A silent member lengthened its turns while the chain ran: 362 s in `TestSilentOfferDoesNotLengthenItsTurns`. Doubling now needs a certified first chunk: 30 s. |
| A head start of 10 s for a snapshot | 16 s in the fourth test. It is 5 s. |

`guarantees.md` now states when the first block follows within 15 s of healing.

## Eighth pass

An eighth language model read every non-test file of `internal/consensus` and its wiring in the node. It found no fork. Both findings
come from 100,000 simulator seeds, of which 27 failed. Times are simulated.

| finding | test | fix |
|---|---|---|
| **Stall.** A validator replayed its log only at its start, up to the first corrupt block. It fetched that one, and then waited forever for the next, of which it held the only honest copy (seed 50793). | `TestIntactBlockAfterACorruptOneResumesTheChain` | Every height looks in the local log. |
| Ascending slots delayed the first block by up to 24.9 s after clocks were set back. The waiver lapsed while the height waited, and the schedule and the prevote applied it at different times, which cost up to 13 rounds. 25 seeds exceeded 15 s; the 20 that the report lists pass now. | `TestClocksThatAreSetBackDelayTheNextBlockByUnder15Seconds` | The waiver depends on when the height began, and a long wait ends once the next slot is timely. |

The waiver's threshold fell from 10 to 7.5 s, since at 10 s no greater slot is timely for 15 s. Slots thus ascend while honest clocks agree
within 2.5 s, and no longer 5 s. After a faulty proposer's early slot, a few heights hand off early; that cost is not measured.

`TestRandomFaultySourcesDelayACatchUpByABoundedTime` mixes silence, slowness, refusals, false sizes, data and proofs, and alternating offers.
It found nothing: the longest of 132 catch-ups took 16.8 s. Its two honest holders are fast and have every block.

## Ninth pass

A ninth language model found a regression of commit 488673d. The waiver of ascending slots applied a peer's clock offset to the start of the
height, and the delay of a `Status` lowers that offset. With right clocks and a delay of 12 s, one faulty proposer of four repeated a slot
(`TestDelayedStatusDoesNotLetAProposerRepeatASlot`). Commit 5776dbd dates no peer before its earliest claim at that height.

The tenth pass reviewed that fix and found no fault. An honest peer makes a claim of a height only after it has committed the parent, so
the claim bounds that commit from above, whatever its delay. Every third includes such a peer. A clock that is set back lowers its earliest claim,
so the waiver still applies to it. A randomized test of delays, pauses and restarts passed 300 seeds, but also did without the fix, and was discarded.

## Tenth pass

A tenth language model read every non-test file of `internal/consensus` and `internal/chain`, the node's loop and its restart requests. It found no
fork. Each finding is a recovery that never ends although the data exists. Times are simulated.

| finding | test | fix |
|---|---|---|
| **Stall of the backfill.** Any download of a transition cancelled those of old blocks. One faulty member of four caused one at every height, with a false height and a snapshot of a false roster epoch. An old block that took 1.5 s never arrived in ten minutes. | `TestFalseRosterEpochDoesNotCancelTheBackfill` | The backfill waits only for the rosters up to the current one. |
| **Stall.** A trusted peer's probe reply was final, and counted only once the prober had reached its height. The only validator with that block then returned to a backup that covered its votes. With one of four down, the prober stayed unchecked until its next start. | `TestProbeReplyAboveAPeersRestoredHeightDoesNotHaltTheChain` | A `Status` of a lower height discards such a reply. The proofs use each reply alone, so they are unchanged. Probing until the height is reached would also do, but repeats large witnesses throughout a catch-up. |
| **Stall,** suspected in the eighth pass. The only intact copy of a certified block was a candidate on a validator without a signing state, which did not load it. | `TestCandidateWithoutASigningStateResumesTheChain` | Every height loads its candidate log if there is one. |
| **Stall.** Chunks of a snapshot are served without a checksum. The only holder of the chain kept offering one that had become corrupt, although its older snapshot was intact. | `TestCorruptOfferedSnapshotIsReplaced` | A validator checks its newest snapshot after each minute without a block. A check at each request would let any peer cause whole reads. |
| The blocks that were replayed after a corrupt one were appended again, which cost only disk space. | `TestReplayAfterACorruptBlockAppendsNoOtherBlock` | They are not. |

The third and fourth need damage on three or four disks at once, which assumption 5 admits.

**Seed 23579** is outside the tolerance of old blocks. Block 3, which removes the fourth member, was locked while the others still held
blocks 1 and 2. All three were then wiped, the last one just after it had committed block 3. No order of catch-up prevents that, and the removed validator's disk
still has the blocks. The check was wrong: see [replaced-tests.md](replaced-tests.md#blocks-lost-beyond-the-tolerance). Seeds 22,000 to 24,999 pass after all changes.

## Eleventh pass

An eleventh language model read every non-test file of `internal/consensus`, `internal/chain` and `internal/node/operator`, the ledger's chunks, and the simulator's
checks of lost disks. It found no fork. The first two findings block; the others are delays. Times are simulated.

| finding | test | fix |
|---|---|---|
| **False time,** suspected in the tenth pass. One proposer with a valid or an invalid block started the chain an hour before the genesis time, and 361 blocks had slot 0. That breaks both bounds of `chain.md`, by which wallets date payments. No false payment status was shown. | `TestProposerCannotStartTheChainBeforeTheGenesisTime` | No proposal of block 1 is judged until 5 s before that time, and block 2 must then ascend. From the code, prevoting nil instead would run through rounds until then, and lengthen the timeouts. |
| **Stall.** The check of the tenth pass replaced only a corrupt snapshot. The only holder of the chain kept offering a deleted one. It needs damage on four disks, and a restart of the holder would end it. | `TestCorruptOfferedSnapshotIsReplaced/deleted` | Any read error counts. |
| A regression of commit 2221eec. A delayed `Status` discarded a peer's later probe reply together with its first one, whose horizon releases a stale approver. The chain then halted after the restart block; `operator.md` says to approve another restart. | `TestDelayedStatusDoesNotKeepAnApproverStale` | The first reply stays unless it is itself above the peer's height. |
| The backfill excluded from the next block every source that had been rejected for the last. A faulty member of four had each honest one rejected by contradicting its size, and as the only source sent a false block slowly. 24 blocks did not arrive in five minutes; from the code, one such download can take three hours. | `TestFaultySourceCannotExcludeHonestOnesFromTheBackfill` | Only a peer's own refusal carries over. |
| Suspected in the tenth pass: a false next block took all pending requests, and a withdrawn claim renewed its 20 s. The backfill ran only between two such downloads. | `TestFalseNextBlockDoesNotSuspendTheBackfill` | The backfill has its own limits of requests and bytes. |

Two new randomized tests found nothing:

- `TestRandomLanesCostNoRound`, 1,000 seeds. Builders named 11,954 lanes with foreign accounts, repeated or distant sequence numbers, mixed sections, flipped bits and
  truncations, and some dealt two. The proposer refused 4,028. Every block was of round 0, and replayed whole. The lanes hold only plain payments.
- `TestRandomRestartsWithDelayedDuplicatesKeepEveryCertifiedBlock`, 1,500 seeds, with a pending change of address, candidates without a signing state, process restarts and
  duplicates up to 30 s late. It has no Byzantine validator, and its operators approve as often as needed.

Simulator seeds 22,000 to 24,999 and 400,000 to 411,999 pass after all changes. The exemption of lost blocks was [too wide](replaced-tests.md#blocks-lost-beyond-the-tolerance).

## Twelfth pass

A twelfth language model read every non-test file of `internal/consensus`, `internal/chain` and `internal/node/operator`, and the simulator's faults and checks of lost disks.
It found no fork, and no fault in commit ade3e8f. All three findings block. Times are simulated.

The first two have one cause. From round 2 on, a prevoted block is not stored, so a power loss on all can leave a prevote quorum whose block nobody has. The algorithm's proof of
progress assumes that this cannot happen.

| finding | test | fix |
|---|---|---|
| **Stall.** One `Status` with two certificates made a validator lock a block and leave the round before its precommit. As the next proposer it saved that lock, without the block. After a power loss on all, with the faulty member of four down, it prevoted no other block: none in an hour. | `TestLockThatAProposerSavesSurvivesAPowerLoss` | One function saves the signing state, and it stores the locked block first. |
| **Stall.** Only the highest prevote quorum was sent and fetched. Once a faulty member had revealed one of a lost block, a lower lock was known only to its owner, which had 0.03% of the stake and so did not propose: no block in an hour (89 rounds). | `TestCertificateOfALostBlockDoesNotHideALowerLock` | Restart rounds had a rule for this, which now applies to all rounds. `Status` carries the highest quorum whose block is held. Other quorums' blocks are fetched beside a download that keeps failing, and the highest held one is kept. |
| **Stall,** which the eleventh pass had put into assumption 5. The only copy of a transition was in an intact block above a corrupt one. No peer could verify the only snapshot: no block in ten minutes. | `TestLostTransitionIsRestoredFromItsBlock` | A binary search of the block log finds the block, and the transition is verified like a download. After a failure, validators at height 0 are asked for transitions too. |

The rest of that assumption is inherent: without any copy of a transition, nothing links a snapshot's roster to genesis.

| option | result |
|---|---|
| Store every prevoted block | Not run. A long halt would store one for each round, and the power can still fail between a prevote and its write. |
| Take the quorums in turn with one download, as restart rounds did | Not run. Each round would cancel a slow download of the highest one. |
| Rebuild `transitions.log` in `Open`, with gaps | Not built. A transition after a gap cannot be verified, so another chain's block files would leave false ones. |

| new randomized test | before the fixes | after |
|---|---|---|
| `TestRandomLocksAndPowerLossesDoNotHaltTheChain` | 5 of 200 seeds stall | 1,000 pass |
| `TestRandomDamageOfAllDisksResumesTheChain` | 10 of 20 stall | 600 pass |
| `TestRandomRestartsWithByzantineValidatorsKeepEveryCertifiedBlock` | 200 pass | 1,000 pass |

In the last, Byzantine validators equivocate, lie in probe replies and reveal certificates late to single peers, beside wipes, power losses and partial approvals. A third of its seeds have a
prevote quorum for a block that is not decided. If restart rounds ignore locks and earlier quorums, 22 of 100 seeds fork. Simulator seeds 22,000 to 24,999 and 500,000 to 502,999 pass after all changes.

## Thirteenth pass

A thirteenth language model read every non-test file of `internal/consensus`, `internal/chain`, `internal/node/operator` and `internal/lab/sim`. It found no fork. The first two
findings block, and the others are delays. Times are simulated, except in the last row.

| finding | test | fix |
|---|---|---|
| **Stall.** The machine remembered a block as valid after the replica had discarded it. A faulty proposer repeated that block and revealed its new prevote quorum to one validator, which locked it. The others discarded their copies two rounds later. With the faulty member of four down, no block came in an hour. No power loss is needed. | `TestValidatorDoesNotLockADiscardedBlock` | The machine forgets a discarded block, which is as safe as never having received it. |
| **Stall,** left by commit 2a09ae3. With two lost blocks above a lock, the rounds took the alternatives in turn, and each round cancelled the download of the locked block. That download took longer than any round: no block in four hours, against 32 minutes with one lost block. | `TestRoundsDoNotCancelTheDownloadOfALockedBlock` | All blocks of quorums above the highest held one are fetched at once, and no round or proposal cancels one: 32 minutes. |
| Clocks were set back, and a validator that the quorum needed restarted. It required a greater slot, while the proposers had waived that rule and repeated the parent's. The first block came 15.2 s after healing, against the promised 15 s (seed 601186). | `sim.TestPartialWaiverOfAscendingSlotsKeepsTheRecoveryDelay` | A proposer takes the greater slot as soon as it is timely: 5.6 s. |
| With a lost `transitions.log`, the search of commit eec275e tried to open a file for each height that a snapshot had skipped. Three million heights blocked the event loop for 13 s, for each epoch. | measured once, without a test | It reads only existing segments: 0.08 s. |

A wrong guess: my first schedule for the first finding passed, although nobody held the locked block. The locked validator's repeated requests had kept it in a peer's cache of served
objects. The test now drops the requests and not the replies.

**The extra certificate in `Status`** cannot affect safety: it is verified like any other, once for each round and vote type, and a faulty peer could always send it. It is sent only
while the highest prevote quorum is not also the highest held one of an earlier round, so never in round 0.

| validators | one certificate | largest `Status`, with two votes and four certificates |
|---|---|---|
| 240 | 120 bytes | 689 bytes |
| 960 | 210 bytes | 1,049 bytes |

Both fit one datagram of 1,452 bytes. At about 96 broadcast messages a second in a halt, the certificate adds at most 12 and 20 kB/s to a validator's uplink.

**The proposer's writes,** from the code: a proposer has no lock in round 0, so it writes only its signing state, as before. In a later round it first stores a locked block that it has
not stored yet, which its prevote would have required anyway.

Simulator seeds 600,000 to 605,999 pass with the first three fixes, and the last 3,000 of them ran with all four. So do 300 seeds of the random locks, 200 of the random restarts and 100 of the random damage.

## Fourteenth pass

A fourteenth language model read every non-test file of `internal/consensus`, `internal/chain`, `internal/node/operator` and `internal/lab/sim`. It found no blocking fault,
and changed no product code. Times are simulated.

**Safety of commit 65294ef.** Forgetting a block only disables lines 36 and 49 of the algorithm, as if the block had not arrived, and the locked block is never discarded.
The new downloads are verified by hash and execution, and prevoters judge slots as before.

The new `TestRandomRepeatedBlocksDoNotForkOrHalt` has a Byzantine proposer that repeats old blocks and reveals prevote quorums of any age, beside failing downloads and power losses.

| code | result |
|---|---|
| unchanged | 1,500 seeds pass |
| prevotes ignore locks | 31 of 300 seeds fork |
| `ForgetValue` does nothing | 10 of 500 seeds lock a block that is not held. A first version found none in 300, since it revealed quorums only at random times. |

The unchanged code also passes 600 seeds of the random locks, 200 of the random damage, 400 of the Byzantine restarts and 200 of the Byzantine upgrades.

Three minor findings remain. Each was measured once, with four validators, by a test that was not kept.

1. **Downloads of lost blocks have no common limit.** Each has an ordinary and a persistent download, with six requests each, so more than 2 MB can be in flight. The downlink and
   the attempts' timeouts limit the false data, which did not grow with the count. Below, a faulty source sent false chunks at 20 Mbit/s for five minutes; a faster one costs more.
   Each lost block needs a hidden prevote quorum in an undecided height.

   | lost blocks above the lock | downloads | pending requests | false data held | block after the holder answers |
   |---|---|---|---|---|
   | 1 | 4 | 24 | 96 MiB | 28 s |
   | 10 | 22 | 82 | 122 MiB | 58 s |
   | 40 | 82 | 334 | 116 MiB | 28 s |

2. **Stored candidates stay in memory until the commit.** With all votes and repeated proposals lost, and each prevote quorum revealed one round late, a validator held 46 blocks
   after 60 rounds (34 minutes). That needs assumption 4 to fail for the whole time. From the code, a restart loads them all again.
3. **Unequal setbacks of clocks exceed the 15 s of `guarantees.md`,** which now says so. All clocks went back by up to 40 s, a third of the processes restarted, and in half of the seeds
   one validator stopped. Every late block was of round 1 or later. In a similar test, commit 65294ef lowered the longest delay at a spread of 2.5 s from 25.7 to 17.2 s.

   | spread of the clocks | seeds over 15 s, of 800 | longest |
   |---|---|---|
   | 1 s | 1 | 15.2 s |
   | 2.5 s | 10 | 16.7 s |
   | 5 s | 9 | 18.1 s |

## Open

- From the code: a transition is not restored from the [coded](../docs/protocol/storage.md#old-blocks) old blocks. That matters only if every `transitions.log` lacks it.
- From the code: a stale approver that votes twice in a restart round is ignored for 30 s by a peer that holds both votes.
- From the code: validators that a third has led into a restart round abstain, even after those approvals have ended, until they approve too or their processes restart.
- From the code: honest peers that once lacked an old block are not asked again while another peer delivers, however slowly.
- From the code: each faulty member that offers a smaller snapshot delays a single honest peer's by a minute or more.
- From the code: if only faulty members hold the next blocks, they can deliver one every 20 s, and no single peer's snapshot is tried meanwhile.
- The cost of fetching blocks beside a large snapshot is not measured.
- The simulator has no adversary that repeats an old block, and no rate limit on downloads. It found neither of the two stalls of the thirteenth pass.
- The three minor findings of the fourteenth pass.
