# After a fork, the other chain went on confirming payments

**Found** by a language-model tester: the validator that met the conflict stopped, and told nobody.

**Fix.** It broadcasts both proofs, and keeps its links open for 3 s. A recipient verifies them with its current roster alone, so it reads no
block and may be at any height. It then abstains instead of exiting: it can repeat the evidence, show it in its status and take its operator's
approval of a restart. That restart starts a new roster epoch, so no file has to be deleted and the evidence cannot be replayed.

**Recovery.** Another language-model tester followed the guide, and could resume only the chain that lacked the payments: a quorum had certified
it, so the first chain always had under a third intact. To the protocol that is a loss of disks which may hide a block, and here the operators
want to drop those blocks. Only they can say so, with `--abandon-other-chain`. Requiring evidence for that flag would exclude the forks below.
`TestOperatorsResumeTheChainOfOneValidatorAfterAFork`.

**Open.** Evidence of an earlier roster is ignored (`TestKnownIssueForkBeforeARosterChangeHaltsNoOtherValidator`). Retired keys could forge
it, and anybody could halt a recovered network again with the old evidence. Checking old precommits against the current stakes is unsound:
those of two rounds can both become quorums after a change of stake.

**Cost.** A fork halts the chain until a restart, even if the operators keep the chain that ran.

**Tests.** `TestForkEvidenceHaltsTheOtherChainUntilARestart`, `TestFalseForkEvidenceHaltsNobody`.
