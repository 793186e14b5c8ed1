# "After a fork" could not resume every chain

**Found** by a language-model tester, on real processes.

| it showed | cause | fix |
|---|---|---|
| Every approval was refused for a chain of format 3. | The guide leaves over two-thirds stale, for which an upgrade is refused. | `--abandon-other-chain` skips that check. |
| All validators said `catching up with roster epoch 1` for good. | The chosen chain's holder had stored and passed on a transition of the other. | The flag deletes the transitions above the last block, and the process refuses them. |
| A member that returned with the abandoned chain stopped all others. | Its blocks, transitions and witnesses verify under the same keys. | The approval is stored, and objects with other rosters are false data. The approving process ignores witnesses in probe replies. |
| No payment was confirmed until the chosen chain was as long as the other. | The mix keys of its epochs were erased, and a ring announced no later one. | It announces the key after its last published one, so keys still rotate. |

**What failed first.** Dropping only the late member's blocks and snapshots passed on a simulated network. On real processes it answered a queued probe with
a witness, the chain halted, and the halted validators compared transitions with it.

**Open.**

- A process that starts later still believes those witnesses. A vote does not name its roster, and ignoring witnesses for good would let a restored disk vote twice.
  `TestKnownIssueWitnessesOfAnAbandonedChainHaltTheChosenOne`.
- A transition of the next height has already decided that height in memory, so deleting it is not enough, and peers repeat its certificate. All processes must
  stop once. `TestKnownIssueAbandonedTransitionOfTheNextHeightNeedsASecondApproval`.
- The active and next tables hold erased keys, and the pending one may, so mixing resumes after up to three rotations. `TestKnownIssueRingThatIsAheadOfTheChainLacksItsPublishedKeys`.

**Cost.** Until another restart, an approver does not stop at a later fork whose rosters differ from its own.

**Tests.** `TestOperatorsResumeAChainOfAnEarlierFormatAfterAFork`, `TestOperatorsResumeAChainWhoseHolderStoresTransitionsOfTheOther`,
`TestLateMemberOfAnAbandonedChainStopsNobody`, `TestTransitionOfAnAbandonedChainStopsNobody`, `TestLateWitnessOfAnAbandonedChainLeavesTheDiskTrusted`,
`TestRingThatIsAheadOfTheChainAnnouncesANewKeyInEachEpoch`.
