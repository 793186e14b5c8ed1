# A member of the abandoned chain stopped validators that held no matching approval

**Found by** a language-model tester, on real processes.

A member that was down during "After a fork" started with its old `data/`. After one more ordinary restart all others exited with `the chain has forked`. So did one whose
operator had approved after the quorum, since that approval is refused.

**Cause.** That a restart had abandoned the other chains was known only to its approvers, and only until the next restart.

**Fix.** It is now a lasting property of the chain. The stored height selects the restart block among the transitions, each `Status` names that block, and a validator that holds it
adopts the claim of a third of the stake. That covers late approvers, wiped disks and later members. Only the epochs before that restart, and rosters that the chain
lacks, count as abandoned, so a conflict among the later transitions is a fork again.

**Failed first.** On real processes the late member answered the late approver's first probe, which had been queued before the restart, and made it abstain. The nonce now
changes with the resumed chain.

**Options.** Letting every restart abandon other chains would hide the fork that restored approvers cause. A flag in the restart block would split the votes of approvers who
disagree on it, and change the format.

**Cost.** 33 to 40 B in each `Status` and `Probe` of a resumed chain.

**Tests.** `TestLateMemberOfAnAbandonedChainStopsNobodyAfterASecondRestart`, `TestLateMemberOfAnAbandonedChainStopsNoValidatorWithoutAnApproval`,
`TestClaimOfLessThanAThirdAbandonsNoChain`, `TestForkAfterAResumedChainStillStopsAValidator`.
