# An intact validator installed another chain's snapshot

**Found by** a language-model tester. After a fork, the only intact validator replaced its state, backfilled blocks of both chains into
one log, and reported nothing.

**Cause.** A certificate was the only check of a snapshot or an old block.

**Fix.** Before it installs a snapshot, a validator asks up to six holders for their block at its own last height. An old block is compared
with its stored neighbours, and headers and transitions with the stored roster epochs. A certified conflict stops the validator with
`ErrFork`. Following every parent hash would take a request per skipped block, which is what a snapshot avoids.

A language-model tester then showed two chains with equally many roster changes, which nobody noticed. A halted validator now compares
its transitions with those of the members that it cannot link to.

My first version restarted the comparison whenever another snapshot was complete too, so each reply caused more requests. Simulator seed
74386 showed it (`TestTwoCompleteSnapshotsCauseNoRequestStorm`).

**Limits.** After a week in a large network no holder has that block whole, and the snapshot was installed unchecked. Every validator
keeps the proofs of coded blocks, so it now answers with the proof alone (`TestArchivedProofExposesTheSnapshotOfAnotherChain`). If no
holder has even that, the messages of both chains are equal, and waiting would stall an honest validator for good. The snapshot is then
installed (`TestKnownIssueSnapshotOfAnotherChainIsInstalledIfNoHolderHasTheLastHeader`), after the old state is saved in a file that nothing
removes (`TestStateIsPreservedUnlessAPeerConfirmsTheLastBlock`). A backfill next to the stored blocks still reports the fork.

**Failed attempt.** I made the validator wait and ask again until a peer confirms its last block. `TestRandomDamageOfAllDisksResumesTheChain`, `TestSlowBlocksDoNotSuppressASinglePeersSnapshot` and
`TestSnapshotOfAHeldCandidateKeepsTheBlock` then failed, none of which has a fork. A header names only its parent, so without the headers in between a snapshot shows nothing about the last block:
any rule either installs it on both chains, or stalls on both.

**Cost.** One round trip per installed snapshot, and up to two block reads per backfilled block.

**Tests.** `TestValidatorKeepsItsChainWhenPeersServeAnother`, `TestBackfillDoesNotJoinTwoChains`, `TestTransitionBelowTheLastBlockIsAFork`.
The tester's script now ends early, since its restored validators no longer fork.
