# An abandoned restart kept the chain halted

**Found by** a language-model tester. Two of four validators approved a restart on empty disks, and then got their disks back. No block followed.

**Cause.** A third's claims led the other machines into a restart round, from which there is no return.

**Fix.** Such claims no longer reach the machine of a validator without an approval. It abstains only while they last.

A language-model review had also shown that a faulty validator can split the prevotes of every restart round. From the third round on, the
others now follow a leader's prevote. Any proposal is safe, so this needs no new message. Those rounds take twice as long to start.

**Still open.** A stale approver that starts again after the others have locked the restart block is not released by it. Their horizons
cannot tell that case from a disk that was lost after the block, so a second restart is needed.

**Tests.** `TestChainResumesAfterAnAbandonedRestart`, `TestLateQuorumsDoNotDelayARestartWithoutBound`, `TestKnownIssueInterruptedRecoveryNeedsASecondRestart`.
