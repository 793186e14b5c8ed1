# An abandoned restart kept the chain halted

**Found by** a language-model tester. Two of four validators approved a restart on empty disks, and then got their disks back. No block followed.

**Cause.** A third's claims led the other machines into a restart round, from which there is no return.

**Fix.** Such claims no longer reach the machine of a validator without an approval. It abstains only while they last.

A language-model review had also shown that a faulty validator can split the prevotes of every restart round. From the third round on, the
others now follow a leader's prevote. Any proposal is safe, so this needs no new message. Those rounds take twice as long to start.

**Interrupted recovery.** A stale approver that starts again after the others have locked the restart block is not released by it. Their horizons
cannot tell that case from a disk that was lost after the block, and its lost votes may be above the block. So it needs a second restart
block, and the chain halted until the operators approved one. The first approval now covers it: an approver that is still stale enters the
restart rounds again, and the others follow once a third claims to have. That is a second approval in every respect, within the same three
heights, so the safety argument is unchanged. `TestOldApprovalsDoNotReleaseLostDisks` required the halt in that state; it now requires that
no wiped validator is released before the second restart block.

**Tests.** `TestChainResumesAfterAnAbandonedRestart`, `TestLateQuorumsDoNotDelayARestartWithoutBound`, `TestInterruptedRecoveryNeedsNoSecondApproval`.

**With a member missing,** a stale quarter was too little to be followed, and the remaining half was no quorum (a language-model tester, on real processes). The others
now also follow claimants without whom they reach no quorum. The guide again says what to do if the chain halts all the same.
`TestInterruptedRecoveryResumesWithAMissingMember`.
