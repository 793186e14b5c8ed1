# Upgrade and recovery: a block that operators precommit

This design was [replaced](restart-rounds.md). Its last commit is f4269c2.

## Problem

A running network could change nothing. The parameters were in genesis, whose hash is the chain ID, and the new packet, block and
proof formats needed a switch at one height. Separately, a network whose third of the stake lost its disks halted for good: the
stale-disk guard releases a wiped validator only after another block is certified. Both need operators to decide something about a
halted chain that phones can verify from genesis.

The hard case is a block that a quorum precommitted and nobody saved. The old release shows a block to phones before it writes it, so
a phone can hold its receipt. Limiting the file size of four old validators has produced that state in every run
(`test/upgrade`, `failNextBlockWrite`).

## Options

Compared on paper; only the last was built.

| Option | Why not |
|---|---|
| New genesis from a state export | A new chain ID invalidates signed payments, proposals and receipts, and phones would have to trust a new file |
| An agreed halt height, reached with the old binary | The old binary has no such setting, and it does nothing for lost disks |
| The new binary runs format 1 consensus until a block holds the switch | It would have to propose, disseminate and select in both formats. For lost disks it does not help: a wiped validator must not vote |
| A new signed object beside the chain | The light client, block sync, receipts and `verify` would each need a second way to cross an epoch |
| Offline reports from stopped validators, merged into a plan | The first design. Reports must carry blocks, so ledger data travels by mail, and a restored backup looks intact when no peer is asked |
| **An ordinary block, precommitted in a reserved round by running validators that do not vote** | Operators need their validators up, which they need afterwards anyway |

With the last, the light client, block sync, the office and `verify` needed no change to follow a restart. Normal block sync brings
everyone to the same height, normal gossip spreads the locked block, and the normal probes expose old copies of a disk.

The format and the parameters went into the roster and not the header. A phone downloads each roster change once, so they cost no
byte per block. Their encoding is JSON, so that adding a parameter is one line.

## What each rule does alone

Each rule was disabled in turn, against `internal/consensus/replica/restart_test.go`.

| Without | Result |
|---|---|
| the lock check | A validator approves a plan that omits a block it helped to certify |
| the intact third | A restart is accepted where three wiped validators of four had certified a block, and where a restored backup is the second witness |
| the fence after an approval | The chain goes from height 2 to 8 although half of the stake has precommitted another block 3 |
| the fence in format 1 | The new binary casts 52 votes in format 1 |
| the release of wiped validators | The restart block is saved and the chain halts again |
| the rule for a second plan | Half of the stake signs two plans, each of which the other half can complete |

## Wrong guesses

- *Release a wiped validator when it sees a restart block.* One that is wiped again later sees the same block while it syncs. *Release
  it when it approves* fails too, if the plan is never certified because it was made behind a partition. It is released only when its
  own approved block is its last one.
- *One plan per halt is enough.* If two of four operators sign a plan with a mistake, the other two cannot finish any. Letting either
  side switch on the other's word certifies both, so plans carry attempt numbers, as in Paxos.
- *Checking the intact third at submission is enough.* The scripted tests passed, and a randomised one (message loss, a power cut at a
  random vote, a third to two-thirds of the disks wiped) then failed in 69 of 1,000 seeds, most with no restart possible. The wiped validators and
  one intact validator had signed a plan that a locked one refused: too few to submit it, too many to prove it dead. Those signatures
  were also a valid certificate for anyone who aggregated them by hand. A wiped validator now precommits only after the intact third,
  and until then signs a partial approval, which is Paxos's promise.
- *An approval ends when the chain passes its height.* In one seed of 5,000 the abandoned plan had a pending block and the certified one
  did not, so three of five validators stayed fenced at the next height. Any restart now ends all approvals of its halt. After both
  fixes 5,000 seeds pass, 447 of them with a certified block that nobody had saved (`-restart-seeds 5000`).
- *Fence by advancing the signing state.* That erases the lock, which a second plan must still respect. The fence has its own file.
- *The candidate log holds the block.* It holds the proposer's input. In the stored example 1,911 B with duplicates, conflicts and gaps
  give a body of 1,197 B, so format 1's selection must stay as it was. `testdata/format1-uncommitted` pins it.

## Cost

Wall time on a shared 32-core VM, three runs each, so noisy.

| Step | Small | Large |
|---|---|---|
| Plan or check with a pending block, which copies the ledger | 0.1 to 0.2 ms at 64 accounts | 0.29 to 0.42 s at 1,000,000 |
| The same without one (one run) | 0.09 ms | 0.13 ms |
| Verify and aggregate the approvals | 14 ms at 4 validators | 0.82 to 0.90 s at 240 |

## Limits

A [second reading](second-reading.md) found three more ways to certify conflicting blocks. Two are closed, and one is an assumption.

The intact third intersects a lost quorum in as little as one validator, so its honesty is assumed. No rule can do better: the others
have forgotten. With less than a third intact, or a third of the keys lost, there is no restart and no flag to force one. The
simulator does not draw restarts, so no test combines one with faulty validators.
