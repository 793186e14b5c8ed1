# The simulator: check every vote, not only forks

## Problem

Multi-process fault tests give a few dozen schedules an hour and cannot be replayed. The bugs that matter need
two or three faults within milliseconds of a vote. The goal was 100,000 replayable runs of the production code.

## Design choices

- **Black box.** The simulator uses only the replica's public methods. A Byzantine validator is an unmodified
  replica whose messages are rewritten, and planted bugs are source edits applied with `go build -overlay`. The
  alternative, switches in production code, would ship a way to turn off the lock.
- **No BLS.** A verification costs about 0.9 ms and a whole run now costs about 30 ms of CPU. A sum of keyed hashes
  aggregates the same way. Ed25519 stays real, with four accounts.
- **Faults wait for a vote or a commit.** Three in four faults are armed at a random time and fire just after the
  target next votes or commits. The window between a prevote and a commit is about 1% of a slot. Not measured alone.
- **A random subset of fault kinds per run**, so that frequent crashes do not keep every run from reaching a deep
  partition. Not measured alone.

## What the checks of single votes gain

The first plan was to detect planted bugs by their consequence, a fork. `plant --forks-only` measures that plan.

| Planted bug | With vote and certificate checks, 2,000 seeds | Forks only, 10,000 seeds |
|---|---|---|
| No lock | 14 | 0 |
| Quorum of exactly two-thirds | 568 | 0 (2,889 fail the final check of stored certificates) |
| No fsync before a vote | 98, and 257 halts | 0, and 1,316 halts |
| No stale-disk guard | 52 | 0 |
| No sequence check | 1,873 | 9,324 (the ledger model is on in both) |

Two of the zeros are necessary. Two quorums of exactly two-thirds share a third of stake, and the simulator keeps the
faulty stake, stale disks included, below a third; so neither that bug nor a missing guard can fork here. The other
two are a weakness of the adversary. Without a lock, honest proposers still propose the highest prevote quorum again, and
a node that commits soon tells the rest. The state machine's own test, whose scheduler also invents
proposals, does fork without the lock, at its 15th seed. An adversary that hides a decision for several rounds is the obvious next step.

## Bugs found

No run of unmodified code has forked, double-signed or executed twice. Every finding was a halt, a delay or a lost block.

| First seen within | Bug | Fix |
|---|---|---|
| 500 seeds | After a failed fsync and a restart without power loss, the block log adopted a readable record that no later fsync would cover | Write it again on open |
| 10,000 | Halt: after a power loss on all, the only holder of the locked block was not a signer of its prevote quorum, and only signers were asked | Ask others too |
| 10,000 | Halt: a locked validator with a damaged copy of the block never repeated its votes, and the others had the block on disk but did not load it | Load every stored candidate |
| 10,000 | First block up to 32 s after healing: timeouts grew with the duration of past heights, so a partition slowed its own recovery | Derive them from local lag |
| 30,000 | Halt: a removed validator's buffered vote for round 19,537,220 was credited to the new member with the same ID | Drop buffered messages of a reassigned ID |
| 30,000 | Permanent censorship: partitions shrank the live set to one Byzantine validator with 1/14 of stake, which then proposed every block and left out the reports that restore the others | Use the live set for proposers only if it is a quorum |
| 20,000 (new scenarios) | Halt: the only stored certificate of a height had a flipped bit, and its owner had already signed at the next height | Keep it in the signing state too |
| 50,000 | The failed fsync also dropped the previous block's index entry, and a damaged record blocked the scan that rebuilds it | Write the index again on open |
| 50,000 | With the clock before genesis, each validator's slot phase followed its own commit time | Keep one grid |
| 150,000 | First block 15.4 s after healing: a change of the clock offset made the preceding idle time count as lag, adding 6 s to every timeout | Do not count it |

The last one needs no fault, only a refreshed offset on an idle node. It was visible only as a
0.4 s overrun of the 15 s bound in 2 of 100,000 seeds. The first one passed the store's own crash test, which never
treated a record found on open as acknowledged.

## Where the simulator was wrong

- It reported a halt when all clocks jumped to before genesis at height 0. Waiting for the genesis time is correct, so
  such jumps now go forward only.
- It could remove every honest genesis member, after which a node with an empty disk knows no honest peer. That is an
  assumption of the protocol, now stated and kept.
- One seed in 100,000 reported a stale vote: the only collector that could have witnessed the vote was itself down with a
  restored backup. The check had assumed that restores alone cannot erase a witness. It now excuses overlapping
  restores, which the protocol counts against the fault budget. The seed and the workload are unchanged.

After these changes, seeds 0 to 99,999 pass at commit ae3f8c8. The planted bugs were measured at abbaf51. Seed numbers
changed whenever a scenario choice was added, so the seeds that first showed the bugs above no longer do.

## Why those 100,000 seeds missed two forks

The [first stale-disk guard](stale-disk-guard.md) could fork in two ways. More seeds would never have shown either.

| Gap | Effect |
|---|---|
| Stale and Byzantine validators together stayed below a third | A wiped validator that votes again was then just one more tolerated fault. The section above says that a missing guard "cannot fork here", and that was taken for a property of the protocol. It was a hole in the test: the documents promise safety with any number of stale disks |
| A restored backup was exempt from the vote checks unless restores were the only fault | Restores never met a wipe or a roster change under a check |
| Partitions blocked everything, or only the messages of a round | No probe could cross a link that blocks could not |
| A faulty validator was one replica on one side, and hid witnesses only while it also lied about its height | No second quorum could form in ignorance of the first |

The checker now decides afterwards whether a rollback was faulty: it is only if the validator trusts the disk without having been shown a later height. About 8% of runs end there,
because a third of the stake is then faulty.

Lifting the budget was not enough. Forks with `--forks-only`, as each part was added:

| Generator | No guard | Unchecked horizon | Dropped witness |
|---|---|---|---|
| Quorum shifts at random times, links that pass classes of message, the echo adversary | 165 of 2,000 | 0 of 2,000 | 0 of 2,000 |
| The echo adversary reveals missed blocks one at a time | | 0 of 8,000 | 0 of 8,000 |
| Shifts after 1 to 4 blocks, mostly four equal validators, and replaced disks are returned after a halt | | 1 of 3,000 | 0 of 3,000 |
| One roster change per shift | | 4 of 6,000 | 0 of 6,000 |
| The new quorum may be one of the roster before the last shift | | | 1 of 8,000 |

The wrong guess was that the right ingredients would combine by chance. Multiplying the probabilities of the ten or so choices that the first fork needs gave about 1 in 100,000 seeds, and traces showed that most runs
halted at their first shift and idled. Each later row removes waste; none scripts a fork. The checks of single votes first showed these two at seeds 218 and 436, and forks at 1,062 and 7,449.

The final generator was then run against the old code itself (8338c1c with its packages moved, and the disk state added to its status): **88 of 20,000 seeds fork.** Of the first 20, 14 follow a release of a stale validator, and 6 follow a roster change
and no release. That is more than the mutations give, probably because the old guard also left a witness unexamined until its check ended.

| First seen within | Finding | Fix |
|---|---|---|
| 20,000 seeds | A witness was discarded, because its sender's ID had just changed keys | Read the witnesses of an ignored sender |
| 3,000 | Checker: restoring a backup that lacked no vote kept the ban of an earlier rollback | A backup carries its own ban |
| 50,000 | Generator: four roster changes removed every genesis member, against a stated assumption | Keep one |

The backlog check passed at once on the new dissemination, so a mutation shows that it can fail.
Seeds 0 to 99,999 then showed no violation at commit 76dbf50.

## One pause counted as a slow machine

Of 100,000 seeds at commit cf396d6, seed 32,307 failed: the first block came 15.64 s after healing. A validator was paused for 4.7 s just after a vote.
The vote had set a timer, so the next call was due at once, and the clock recorded the whole pause as computation lag. That added the maximum of 6 s to
its timeouts. Another validator was abstaining, so every quorum needed the paused one, and it had missed the round's proposal. It waited 7.3 s to prevote nil
and 8 s to precommit. Dissemination and execution were not involved.

A replica has no clock of its own and cannot distinguish such a pause from a long fsync. Repetition can.

| Option | Result |
|---|---|
| Count at most 2 s of lag per call | Chosen. One pause adds at most 3 s, and repeated slow calls still add 6 s. The seed recovers in 9.64 s |
| Lower the 6 s maximum | Not measured. It also shortens the timeouts of machines that are always slow |
| Ignore the longest call of each window | Not measured. A machine with one slow call per block would get no extension |

The two traces are identical until that nil prevote, which comes exactly 3 s earlier, so the gain is not from different random draws.
`TestPauseAfterVoteDoesNotDelayRoundChangePast15Seconds` reproduces the delay without the simulator, and took 16.3 s before the change. Seeds 0 to 3,999 pass with it; the 100,000 were not repeated.

A machine with a single call of more than 2 s in each 10 s now gets 3 s, where it got up to 6 s.

## Two pauses

The cap only limited the damage: two pauses within 10 s still added 6 s. `TestPausesDoNotLengthenTimeouts` pauses a needed validator for 2.1 s while a call is due, and then fails a round.

| Pauses | Commit after the slot boundary, with the cap alone | With detection |
|---|---|---|
| 1 | 10.3 s | 5.4 s, as without a pause |
| 2 or 3 | 16.3 s | 5.4 s |

The replica cannot tell a pause from a long call, but the process can: a long call delays one goroutine, and a pause delays all.

| Option | Result |
|---|---|
| A goroutine ticks every 250 ms, and an interval with a gap of 1 s is not counted | Chosen (`base/suspension`). The replica asks for the latest gap and is not told of it, because after a pause it may run before the ticking goroutine |
| A lower cap per call | Not built. Some number of pauses always reaches the maximum |
| Count only the time inside calls | Not built. It would satisfy the simulator, whose pauses fall between calls, but a real pause also falls inside an fsync |
| Count CPU time | Not built. It misses slow disks and contended cores, for which the extension exists |

The cap stays, for a disk that stalls once. A disk that stalls twice for 2 s within 10 s, or a series of pauses below 1 s, still counts as a slow machine.
A host so overloaded that a runnable goroutine waits 0.75 s loses those measurements; that was not measured.

## A lock on a block that nobody had

Seed 88535 of 100,000 halted for good at 1a4494c. A validator locked in round 3, a bit flipped in its stored copy of the block, and then all validators lost power. The others had held the block and its prevote certificate,
but stored prevoted blocks only in rounds 0 and 1, which bounds their memory. The locked validator prevoted nil for every other block, and the faulty quarter of the stake did not make up for it.

| option | result |
|---|---|
| Store every prevoted block before the prevote | It closes the gap. But stored blocks stay in memory, so each failed round would add one, and the write would no longer overlap the votes. Not built |
| **After a vote, store the block of the highest prevote certificate** | At most one block for each certificate, as for locks. The seed and a new test pass |

What remains needs the same two faults before the others have heard of the certificate and voted again. It halts the chain only if the locked validator is needed for a quorum, and never forks it.

## Results of the first sweep of format 3

Seeds 0 to 21,682 show no violation at commit c23dccd. They take 28 CPU-minutes on a shared AMD EPYC VM, and cover 853 simulated hours, 11,878 snapshot installs,
25,881 detected rollbacks and 5,244 restart blocks. Of these runs, 2,143 end early with a third of faulty stake, and 3,666 halt with a third of stale stake.

| First block after healing, without a restart | Runs | p50 | p99 | Maximum |
|---|---|---|---|---|
| No lasting fault | 4,484 | 2.2 s | 9.5 s | 10.0 s |
| Adversary or disagreeing clocks | 7,129 | 2.2 s | 9.4 s | 14.0 s |

A mutation is a source edit that `go build -overlay` applies. `--forks-only` turns the checks of single votes and certificates off, so that only the consequence counts.
The seeds are those of commit 1c1925a.

| Mutation | First detection |
|---|---|
| No lock | `lock`, seed 7 |
| Quorum of more than half | `quorum`, seed 1 |
| Quorum of exactly two-thirds | `quorum`, seed 2 |
| No fsync before a vote | `lock`, seed 13 |
| No stale-disk guard | `stale-vote`, seed 34 |
| The horizon of an unchecked disk counts | `stale-vote`, seed 3,648 |
| A witness of an unknown roster is dropped | `stale-vote`, seed 320 |
| A rollback within a height is ignored | `stale-vote`, seed 23 |
| A restart ignores locks | `lock`, seed 32 |
| A stale validator needs no intact third | `fork`, seed 2,959 |
| A restart releases without horizons | `stale-vote`, seed 4,658 |
| No sequence check | `ledger`, seed 0 |
| Hand-offs too small to fill a block | `backlog`, seed 25 |

## Three liveness violations in 100,000 seeds

A sweep at commit e10e315 found no safety violation, and three liveness violations with two causes. All three runs are inside the assumptions.

**Seeds 49,827 and 81,747: a witness above a lost certificate.** A validator commits height `h`, votes at `h + 1`, and is then wiped (49,827) or restored from a backup (81,747).
No running validator holds the certificate of `h`, and a second one needs that validator's stake. `MayRestart` refused the restart rounds of `h`, because the witness of `h + 1` proved `h` decided, so the chain halted permanently.
The [proof](../docs/protocol/chain.md#restarts) does not use that condition: a stale validator only repeats a vote of an intact third, and its release still waits for the witnessed height. The condition is removed.
Test: `replica.TestRestartCertifiesABlockAgainBelowAWitness`.

**Seed 55,987: a snapshot deleted the last copies of its block.** Only the adversary committed block 9. It served the snapshot of height 9 and stopped. The honest signers installed the snapshot, which deleted
their candidate logs, so the chain continued but nobody could backfill block 9. A validator that holds the snapshot's block as a candidate now commits that block with the snapshot's certificate.
Test: `replica.TestSnapshotOfAHeldCandidateKeepsTheBlock`.

## A mutation that depended on one seed

"A restart releases without horizons" was detected first by seed 25,785, which took most of the CI's time. Changes to the probe's messages altered every run, and then
none of the 30,000 seeds detected it. The condition is still needed, so the simulator now has that schedule: one validator alone saves a restart block, votes
above it, and is wiped. All of 400 seeds then detect the mutation, and 1,000 pass without it. The other mutations keep their seeds and limits.
