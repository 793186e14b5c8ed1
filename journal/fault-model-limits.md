# Sorting the validators' known issues

## Problem

The README listed bugs beside things that no program can prevent, so a reader could not tell which rows to worry about, and each round added a heuristic to one of the latter.
A finding is now a *bug* if ordinary use, or faults in less than a third of the stake, cause it. It is a *limit* if it needs more faulty stake, a lying approver or information that nobody has.
A limit has a sentence in its guide, and a `TestLimit…` test that asserts what happens. Each plays the schedule of the `TestKnownIssue…` test that it replaces, mostly under the same name.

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
might be of another chain (bugs/retired-vote-key.md). That protected one key in a fork, which is beyond the model, and left keys on disk in ordinary use. It also protected little:
the members that followed the abandoned chain erased theirs anyway. A validator that knows of a fork still erases nothing. `TestTransitionAboveTheLastBlockErasesNoVoteKey` asserted
the old rule, and `TestValidatorThatIsRemovedWhileOfflineErasesItsVoteKey` plays its schedule.
`TestRemovalIsFinalOnlyFromFormat4AndWithoutAKnownFork` extends `TestRemovalIsFinalOnlyInTheCurrentFormat`.

**A false snapshot could get a validator killed for its memory.** A snapshot that only one peer offers is decoded before its roots can be compared. Measured live heap for each encoded byte,
with 8,192 of the smallest items: accounts 2.9 to 3.1, office records 5.1 to 6.6, payouts 6.8 to 32. The known issue had measured only the first.

| option | result |
|---|---|
| Wait for a third's hash while a quorum is ahead | Not built: `TestSlowBlocksDoNotSuppressASinglePeersSnapshot` and one intact copy both need a single peer's snapshot then |
| A first pass that streams both roots | Not built: a second implementation of the account tree, the order records and every payout digest, for five formats |
| Open the counts from the header | Not built: it bounds accounts and office records, but not a payout's pages and drafts |
| A budget that doubles after each failure | Not built: the faulty peer causes the failures |
| **Reserve an upper bound before each part, against the host's available memory** | The six false snapshots are refused after 74 kB, in place of 1.8 to 4.0 MB |

A true snapshot that does not fit could not be run anyway, but the bound is up to twice the real size for accounts, and more for payouts. So it applies only to a single peer's offer, and the refusal is logged.
A false snapshot can still take the free memory of a large host for the time of its decoding. `TestFalseSnapshotIsRefusedBeforeItExceedsTheMemoryLimit` replaces the known issue's test, whose bound was a constant.

**A key that 0.1.0 replaced can get an account again** if every validator that answers the registrar hides the replacement. Only that release's data causes it, and no fix exists:

| option | why not |
|---|---|
| The ledger refuses the key | Format 1 kept no replaced keys in its state. A validator that started from a snapshot lacks the blocks, so execution would differ |
| The upgrade's restart block lists them | The same: it must follow from the state alone |
| The validator proves its answer complete | A record of format 1 has no kind, so the proof is every office transaction, and a registrar must not learn amounts |

**A validator that moves during a halt** can make the chain need every member. It loses time and no data, and stays a known issue.
