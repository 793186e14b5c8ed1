# Validators join a partly approved restart

## Problem

After a blackout of 24 real validators, one was late, and 12 operators approved a restart. The last member returned, every disk was confirmed, and the chain stayed halted:
the approvers had saved a restart round, the others abstained for them, and neither side was a quorum.

## Options

Compared on paper; only the last was built.

| option | why not |
|---|---|
| Approvers return to the ordinary rounds | A signing state never moves back. They may have voted in a restart round, and a lock is only safe in ascending rounds |
| Everybody follows a third of claims | A third of wiped validators would complete a restart alone, under the assumption that nobody lies, which only their own operators had accepted. It also misses 20% of approvers beside 15% of missing members |
| Join whenever a height with any claim is slow | One faulty member turns each slow height into a restart block |
| **Join if the trusted validators are a quorum, and those left in the ordinary rounds are none** | |

The last is exactly the condition under which the chain would run without the approvals. Its quorum needs no stale or attested disk. It costs one flag in `Status`,
which counts only at its own height: right after a restart block, every peer's last claim is that it is diverted. Joining gives the approval that a saved restart round already gave.

The 5 s before it let concurrent approvals finish, and let a growing set of confirmed validators pass two-thirds without a needless restart block.

## Wrong guess: joining adds no assumption

The first version argued only about the joiners' own votes. But they also formed the intact third that lets a *stale* approver repeat a vote, which is safe only if nobody lies.
Of four validators, F, S and H certify a block and T lags. S loses its disk and its operator approves. F is faulty and claims to be diverted, and H's messages are delayed.
T joins, F and T support S, and the three certify another block. So one operator's approval dropped the tolerance of a faulty member, which had taken a quorum of them.
A review by reading found that, and `TestJoinedValidatorGivesAStaleApproverNoSupport` replaced a saved block. The release of a stale approver at a joined restart block had the same gap.

| option | result |
|---|---|
| Nobody joins while a stale validator has approved | Not built: that approval can come later, or be hidden by the network |
| Joiners do not count in the intact third | Not enough: a faulty third and one approver would still suffice |
| **A stale validator signs, or is released by the restart block, only after a quorum has claimed its operators' approval** | The condition of 0.4.0. It costs a flag in `Status`, and one in the signing state, where a saved restart round would otherwise pass for an approval |

If joiners need a stale approver's stake after all, their operators must approve too. The simulator has no check of this: it does not combine a lying member with a stale approver that only its own operator backs.

## Small networks

Until 0.5.0, an approval that was read from the disk recruited nobody below 20 members, because a test required that halt. [It was a bug](bugs/saved-approvals-not-joined.md).

A faulty member that claims to vote and does not can keep the others from joining, if they need its stake. The operators then complete the approval, as before.

## What it changed in the simulator

The mutation "claims lead into a restart round" was no longer detected, in about ten minutes of seeds: joining now ends the halt that it caused. What remains of that bug is a restart block that nobody
wants, so the simulator has a new property, `restart`. It finds the mutation at seed 128.
