# Proposals in the chain

## Problem

A roster change needed the signatures of over two-thirds of the stake on one `RosterChange`, which names a roster epoch and replaces all parameters.
At 240 members that is 161 files for a new host name. Any other change ends the epoch and voids them all. Nothing removed members that had left, and the
80th departure halts the chain for good. This follows from the code and the guide; no operator was observed.

## Where approvals live

| option | for | against |
|---|---|---|
| Gossip outside the chain. A validator signs the change of each epoch for as long as its operator's approval stands. | No change of the format. | A signature that has left cannot be withdrawn. Approvals are lost with a disk. Each epoch needs 161 new signatures for each proposal, and a protocol of its own for anti-entropy and bounds. Validators can disagree on who is absent. |
| Transactions in the ledger | Reuses the mempool. | Validators have no accounts, and the roster is outside the ledger's state. |
| **Actions in blocks, and state in the directory** | One order for approvals, withdrawals and changes. Snapshots, catch-up and the auditors' replay carry it with no new code. | No proposal passes in a halt, as no change did before. |

Only the third was built. The first fails on withdrawal, whatever its speed.

The block that applies a proposal still holds an explicit `RosterChange`, now without a signature. Applying it implicitly at the quorum was the first idea. But the readers of blocks
derive the transition from `Actions.Change`, and a removal must wait for the check of the history, which is not a function of the chain. With the explicit change, phones,
receipts and codes get the same transitions as before, and the header stays as it was.

Changes signed by a quorum remain valid: blocks of formats 1 to 4 hold them, and no command makes one any more.

## An approval means one effect

A proposal holds only what it changes: parameter keys, and single fields of members. A whole `Parameters` would silently undo a change that passed meanwhile.

| rule for a proposal after another change | result |
|---|---|
| Void it | The old behaviour. One member's move could void 160 approvals. |
| Always keep it | "Remove north" would remove a north with new keys. Two removals could together give one member a third. |
| Void it if the total stake has moved by a tenth | A guess. In a network of four, every change of stake voids everything. |
| **Void it if something that it names has changed, or it now gives a further member a third** | Chosen. Addresses do not count, or a member could void its own removal. |

Coalitions are unknown to the chain, so several removals can still add up for a group. The effect is always shown against the current roster, and an approval can be withdrawn.

A proposal that no longer fits, such as one whose address a member has taken, stays open and says why. Closing it would let one move void its approvals.

Replay needs no sequence number. A motion names its signer's height, and is void once a later block holds a motion of that member, or after 60 blocks. So one field gives order, replay protection and expiry,
and a validator with an empty disk needs no counter. A withdrawal is valid without an approval, since it must void one that a proposer holds back.

An author that could always cancel could waste the work of 160 operators, and one that never could would keep its typing errors for two weeks. So it can until others with a third have approved.

## Bounds and costs

`go test ./internal/chain -run XXX -bench Governance`: `Directory.Apply` and its hash at 240 members, on one core of a busy machine, three runs.

| block | one small proposal open | 80 faulty members at their limit |
|---|---|---|
| stored state | 8.7 kB | 1.56 MB |
| empty | 41 to 50 µs | 202 to 231 µs |
| 32 approvals, 2.8 kB | 55 to 62 ms | 58 to 63 ms |
| a roster change | 3.3 to 4.0 ms | 102 to 114 ms |

The directory's hash covers each proposal by its hash, or every block would hash 1.5 MB. The 161 approvals of a change take 14 kB in blocks. A limit on open proposals alone does not bound the blocks:
opening and cancelling 20 kB in turn would add 86 MB a day. So each member has a budget of 35 kB a day.

**A wrong first version** verified the proofs of possession when a proposal was opened. A faulty member could then cost each proposer 64 pairings with a last proof that fails, and 80 of them about 8 s, by the 1.7 ms above.
Approvers now verify them, and the block that applies the change.

**Two proposals with one effect.** The block closed the first that matched, and called the other superseded, although it was the one whose approvals had counted. Both are now applied.

## Who checks the history

The submitter used to. With 240 validators checking at once, every member would answer 240 surveys. A fixed few could all be faulty or down. So the author starts, and the member of rank *r* joins after 2*r*² slots:
14 in the first hour of a removal that waits. Since any of them may now pass it, a checker that cannot reach a leaving member which the directory calls live does not count that member as lost.

## Moves

A member whose address has changed has no links, so a motion could not leave it, and it does not know the height. A move is therefore a roster change with one signature, bound to the roster epoch, which lookups
tell it. It travels in a plain datagram. Letting the mesh accept a handshake from any address was the alternative, but phones need the roster's address anyway.

Every transition is downloaded by every phone, and stays in invitations. Moves are the only ones that less than a quorum can cause. With two at once and one in 30 days, 80 faulty members can cause 160,
no faster than one in 10 minutes, and then 2.7 a day. A model-written review put those 160 at about 120,000 characters in every invitation. They can delay an honest move for that first day; a proposal is the way round. The limit of one, without the second, would lock out an operator who mistypes.

## Absent members

"Not live" was the first definition, and is wrong: an entry with a closed port is not live, and votes. Certificates are not part of the agreed state. But every running member announces a mix key in each epoch,
so silence is "not live, and no signed action". One proposal for each member would need 80 commands and 80 transitions, and hide the sum of the shares; so the members of one day share one.
If one returns, the proposal closes. Removing the rest would be another effect: a censor's own members could return at the last moment, and leave only the honest ones to be removed.
The price is that a faulty member can close the proposal by a week of silence and a return; a proposal of an operator is not affected.

## A candidate's keys

| option | against |
|---|---|
| The descriptor as text | About 400 characters. |
| The candidate pushes it to the members | Anybody could make them store applications. |
| **A code of its address and a 128-bit hash; the author's command fetches the rest by a lookup** | The candidate must run and be reachable, which it should before it joins. `--add` still takes the descriptor file otherwise. |

## Tests

In the simulator, odd seeds take their changes through proposals, with withdrawals, replayed motions and moves of the wrong member. Its checker counts approvals by vote key. The mutations
"motion can be replayed" and "withdrawal has no effect" must be detected.

3,000 seeds passed, with 1,094 applied proposals, 2,077 withdrawals and 764 moves.

`go test -tags e2e ./test/upgrade -run Govern -v -members 30 -payers 6` takes 30 processes with 2 s slots through the operators' tasks. It ran on four cores of an overloaded machine, so the times
are upper bounds, and the load was light: each wallet's command paid at most every 0.7 s. All 850 payments were confirmed, and the balances and the exported chain agreed; so were the 1,107 of a run with eight wallets.

| step | took |
|---|---|
| Two proposals, 45 approvals, and a replaced member that votes | 26 s |
| The rest of the parameter's approvals, whose first half preceded that change | 5 s |
| A member restarts at another port, moves, and votes | 6 s |
| Three members die, are proposed after 14 s, and are removed | 23 s |
| From the upgrade's last approval to a ready validator in the next format, without a tenth of the operators | 21 s |

| removed or changed test | replacement |
|---|---|
| `TestRemovalThatWasAcceptedInAHalt...` | `TestRemovalThatWasApprovedBeforeAHalt...`: the same damage. No approval is saved in a halt, so the removal is approved, checked and offered just before it. |
| `TestRemovalIsRefusedWithoutAReachableQuorumUnlessTheCheckIsSkipped` | `TestRemovalOfALastHolderWaitsUnlessTheCheckIsSkipped`, and `TestRequestsOfAHaltTakeEffectInTheirOrder` for the halt |
| `TestRepeatedSubmissionSucceedsOnlyIfTheRosterHoldsTheChange`, `TestRosterHoldsAChangeThatRemovesAndAddsOneName` | The chain now records each outcome, so nothing is inferred from the roster. `TestApprovalsSurviveLostDisksAndAnUnrelatedChange` repeats an approval. |
| Three tests that time a change within a slot | They complete the approvals one block earlier, so the change falls at the same point. One of them now ignores a certificate from before its fault, which the restart in its set-up can cause. |
