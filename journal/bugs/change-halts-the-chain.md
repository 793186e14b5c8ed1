# An approved change halted the chain

**Found** by a language-model tester, on real processes of 0.5.0.

**How it showed.** With two of seven validators down, the removal of a running one applied, and no block followed. So did the addition of one that had not started. If the dead members' keys were gone, the chain had ended.
Three validators that added seven halted while one of the seven was down, because the old members were no trusted third. By reading, a change could also leave a layer with only dead members.

**Cause.** Nothing compared the resulting roster with the members that ran. The proposal's text counted every member as running.

**Fix.** [Every validator checks a change](../checks-at-application.md) before it prevotes the block: a running quorum, a third of the stake that holds the chain and confirms the newcomers' disks, and a mix in each layer. The proposal waits and says why.

Another language-model tester then added a running candidate with an empty `data/`. It abstains until a further block, so the chain halted. A candidate's answer now includes the state of its disk.

A third found that a removal waited for good if the layer's other member was on standby, which is not live until it is needed. It now counts as a mix (`TestMemberOnStandbyCountsAsAMixAndAsAVoter`).

**Cost.** A member that the quorum or a layer needs must run before its proposal applies, and a growth beyond three times the stake takes several proposals.

**Tests.** `TestChangeWaitsUntilTheResultingRosterHasARunningQuorum`, `TestGrowthWaitsUntilAThirdOfTheNewStakeHoldsTheChain`, `TestChangeWaitsUntilEachLayerKeepsARunningMix`, `TestCandidateWithoutASigningStateIsAddedOnlyBesideAQuorum`, `TestProposerCannotSkipTheChecksOfAChange`, and the simulator's departures.
