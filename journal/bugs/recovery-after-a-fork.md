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

Two more had the same cause, state of the abandoned chain that outlived the approval:

| it showed | fix |
|---|---|
| A process that started later believed a late member's witnesses, and the chain halted. | The probe names the restart block, and a member of another chain answers as an empty disk (bugs/late-member-without-approval.md). That is what step 1 of the guide makes of it. |
| A transition of the next height had decided that height in memory, so all processes had to stop and approve again. | The approval enters the height anew, as a start does, and the process refuses certificates of that block. |

**Open.**

- A faulty member can still show those witnesses (`TestKnownIssueFaultyMemberHaltsTheChosenChainWithVotesOfTheAbandonedOne`). A vote signs only its type, height, round and block hash.
  So a vote of the abandoned chain, and one that a restored disk has lost on the chosen chain, give the validator the same input, and it must abstain in the second case. Only
  votes that sign their roster would differ, which is a new format for every verifier.
- The validator lacks its published mix keys for up to three rotations (`TestKnownIssueRingThatIsAheadOfTheChainLacksItsPublishedKeys`). The chosen chain's last block has fixed the
  active and next tables, and an announcement enters only the pending one. The private keys of those tables were erased when the abandoned chain passed their epochs, and until the
  operators decide, that chain is to the validator like any other. Keeping them would end the forward secrecy of every chain. So within this format only a roster change, which
  sets a mix key at once, can shorten the wait.

**Cost.** A validator of a resumed chain does not stop at a block that names a roster which its chain lacks. A later fork with other rosters is found by its transitions.

**Tests.** `TestOperatorsResumeAChainOfAnEarlierFormatAfterAFork`, `TestOperatorsResumeAChainWhoseHolderStoresTransitionsOfTheOther`,
`TestLateMemberOfAnAbandonedChainStopsNobody`, `TestTransitionOfAnAbandonedChainStopsNobody`, `TestLateWitnessOfAnAbandonedChainLeavesTheDiskTrusted`,
`TestRingThatIsAheadOfTheChainAnnouncesANewKeyInEachEpoch`, `TestMemberOfAnAbandonedChainShowsNoWitnessToTheChosenOne`, `TestMemberOfTheResumedChainStillShowsItsWitness`,
`TestOneApprovalAbandonsATransitionOfTheNextHeight`.
