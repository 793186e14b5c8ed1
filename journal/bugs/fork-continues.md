# After a fork, the other chain went on confirming payments

**Found** by a language-model tester: the validator that met the conflict stopped, and told nobody.

**Fix.** It broadcasts both proofs, and keeps its links open for 3 s. A recipient verifies them with a stored roster alone, so it reads no
block and may be at any height. It then abstains instead of exiting: it can repeat the evidence, show it in its status and take its operator's
approval of a restart. That restart starts a new roster epoch, so no file has to be deleted and the evidence cannot be replayed.

**Recovery.** Another language-model tester followed the guide, and could resume only the chain that lacked the payments: a quorum had certified
it, so the first chain always had under a third intact. To the protocol that is a loss of disks which may hide a block, and here the operators
want to drop those blocks. Only they can say so, with `--abandon-other-chain`. Requiring evidence for that flag would exclude the forks below.
`TestOperatorsResumeTheChainOfOneValidatorAfterAFork`.

**Earlier rosters.** Evidence of an earlier roster was ignored, so a roster change hid the fork. It is now verified with the roster that it names, if no restart has followed
that. `TestForkBeforeARosterChangeHaltsTheOtherChainUntilARestart`. Checking old precommits against the current stakes would be unsound: those of two rounds can both become
quorums after a change of stake. **Cost:** a quorum of a past roster's keys, if they were not erased, can halt the chain until one restart.

**Open.** Evidence from before a restart is ignored (`TestKnownIssueForkBeforeARestartHaltsNoOtherValidator`). A restart block does not say why it was approved, so to a wiped or new validator
a restart that has ended a halt equals one that came before the evidence. Accepting it would let anybody halt a recovered network again. A validator that first meets a
transition below its last block stops without evidence, since the two headers name different rosters.

**Failed attempts.** I accepted evidence from before a restart, and then only evidence since the last restart with `--abandon-other-chain`. Both halted the other chain in that test. But with both, the operators' plain restart no longer ended a halt:
`TestForkEvidenceHaltsTheOtherChainUntilARestart` and `TestForkBeforeARosterChangeHaltsTheOtherChainUntilARestart` failed with every validator abstaining. Two headers that name different rosters need another kind of evidence, and so a new message; that was not attempted.

**Cost.** A fork halts the chain until a restart, even if the operators keep the chain that ran.

**Tests.** `TestForkEvidenceHaltsTheOtherChainUntilARestart`, `TestFalseForkEvidenceHaltsNobody`.
