# A partly approved restart halted a small network

**Found** by the language model that built [joining](../joining-restarts.md), in a test.

**How it showed.** Below 20 members, a third approved a restart and then lost power. Every member returned, and no block followed until they approved again.

**Cause.** An approval from the disk recruited nobody in a small roster, only because an older test required that halt.

**Fix.** The exception is deleted. Joining needs a quorum of trusted disks at every size, so no rule against rolled-back disks changes.

**Tests.** `TestSavedApprovalsOfASmallRosterAreJoined`. `TestApprovalSurvivesPowerLossAndStopsVotes` still requires that the approvals survive and that nobody votes in an ordinary round, and now expects the restart to complete.
