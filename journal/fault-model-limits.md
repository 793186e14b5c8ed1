# Sorting the validators' known issues

## Problem

The README listed bugs beside things that no program can prevent, so a reader could not tell which rows to worry about, and each round added a heuristic to one of the latter.
A finding is now a *bug* if ordinary use, or faults in less than a third of the stake, cause it. It is a *limit* if it needs more faulty stake, a lying approver or information that nobody has.
A limit has a sentence in its guide, and a `TestLimit…` test that asserts what happens.

## Limits

| finding | what it needs |
|---|---|
| Volume snapshots of every signer revert a block | Rollbacks without a trace in two-thirds of the stake |
| A false `--disk-is-current` reverts a block | A lying approver |
| A power loss on all erases the witness of a rollback | Nothing is reverted: that validator counts among the faulty third |
| Another chain's snapshot is installed; a phone misses a fork; a fork halts only one validator; abandoned votes halt the chosen chain; mix keys or vote keys were erased on the abandoned chain | A fork, and so a faulty third |
| A rollback within a height halts three of four validators | One is down and one has lost a vote, which is half of the stake |
| Copies that start after the genesis time need a restart | They equal restored backups |
| A revoked registrar's period file issues tokens | A member of staff who keeps a secret; revoking its authority ends that |
| A false time of 0.2.0 moves a period's end; a receipt of 0.1.0 for a grown roster is refused | The block or the receipt does not hold the information |
| A lost block of 0.1.0 stops enrolment | Every copy of a block is lost |

## Bugs

**A validator that was offline at its removal kept its vote key.** Fixed: a certified transition erases it. The earlier rule waited for the validator's own block, since the transition
might be of another chain (bug-retired-vote-key.md). That protected one key in a fork, which is beyond the model, and left keys on disk in ordinary use. It also protected little:
the members that followed the abandoned chain erased theirs anyway. A validator that knows of a fork still erases nothing. `TestTransitionAboveTheLastBlockErasesNoVoteKey` asserted
the old rule, and `TestValidatorThatIsRemovedWhileOfflineErasesItsVoteKey` plays its schedule.

**A key that 0.1.0 replaced can get an account again** if every validator that answers the registrar hides the replacement. Only that release's data causes it, and no fix exists:

| option | why not |
|---|---|
| The ledger refuses the key | Format 1 kept no replaced keys in its state. A validator that started from a snapshot lacks the blocks, so execution would differ |
| The upgrade's restart block lists them | The same: it must follow from the state alone |
| The validator proves its answer complete | A record of format 1 has no kind, so the proof is every office transaction, and a registrar must not learn amounts |

**A validator that moves during a halt** can make the chain need every member. It loses time and no data, and stays a known issue.
