# The status said more than the validator knew

**Found by** language-model testers, on real processes.

| it showed | cause | fix |
|---|---|---|
| A removed validator with the only certificate of its removal was "safe to stop". Erasing it halted the chain for good. | Every non-member was. | It waits until a third of the new roster serves the transition. |
| "Safe to stop" beside a broken link between two peers, or the other entry's closed port | Only its own links counted. | Validators report both, and the status counts a pairwise connected set. |
| An entry with a closed port was ready, and the others counted it as abstaining. | Readiness ignored the port and the live set, and a suspect was no voter. | Both are checked, and a reachable member's claim to vote counts. |
| `Equivocations` was 0 on most validators, and never cleared on the witness. | It counted a local file. | It names the members that the chain marks. |
| `status` of a directory showed another validator. | Only the address was used. | The vote key is compared. |

**Cost.** A message of about 40 B to each peer every three slots, while there is a fault to report.

**Tests.** `TestRemovedValidatorLearnsOfItsRemovalAndWaitsForTheHandover`, `TestSafeToStopUsesThePeersLinksAndPorts`,
`TestEntryBehindAClosedPortWarnsAndLeavesTheDirectory`, `TestStatusOfAValidatorWithOtherKeysIsRefused`, and the equivocation test in `replica/voting_test.go`.

**A wiped member that joined after genesis** was "not a member" until it had replayed its admission (read by a language-model tester). It is now not safe to stop once it
knows a roster that holds it. `TestMemberThatHasNotReachedItsAdmissionIsNotSafeToStop`.

**The handover checked the transition, and not its block** (found by a language-model tester). Successors that had only looked up the certificate let the holders of the
block stop. A removed validator now sends the phones' status request, and waits until a third of the latest roster claims a height above the transition. One of them is
honest, so a quorum of that roster has voted there, and has stored the block. A claim of the transition's own height would not do, since a validator reports a block before
it writes it. **Cost:** while the new roster is halted right after the change, no outsider is safe to stop. `TestRemovedValidatorWaitsUntilItsSuccessorsHoldTheBlock`.

**A removed validator said `waiting to join`** until its key was erased (seen by a language-model tester). Any key that an earlier roster held now says `removed`. `TestRemovedValidatorErasesItsVoteKey`.
