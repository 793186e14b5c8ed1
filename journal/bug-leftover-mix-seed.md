# A crash left a file that yields every later mix key (E5)

**Found** by a language-model tester of the core, on real processes (core 4): SIGKILL between the write and the rename of
`keys/mix.json` left the temporary file for good, and the keys form a hash chain.

**Cause.** The temporary name is random, so no later save replaced it.

**Fix.** A start removes such files, also those of earlier releases. It costs nothing.

**Test.** `TestStartRemovesTheMixSeedOfAnInterruptedSave`.

**Open.** A removed validator keeps its vote key until its operator erases it (`TestKnownIssueRemovedValidatorErasesItsVoteKey`). No fix
was tried yet: the same keys can be readmitted today, so an automatic erasure also needs a rule that refuses them.
