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

**Open.** The handover checks the transition, and not its block. A lookup reply, which is all that a removed validator gets, has no height, so a fix needs a new
message. None was tried. `TestKnownIssueRemovedValidatorMayStopBeforeItsSuccessorsHoldTheBlock`.
