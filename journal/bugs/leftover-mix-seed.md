# A crash left a file that yields every later mix key (E5)

**Found** by a language-model tester of the core, on real processes (core 4): SIGKILL between the write and the rename of
`keys/mix.json` left the temporary file for good, and the keys form a hash chain.

**Cause.** The temporary name is random, so no later save replaced it.

**Fix.** A start removes such files, also those of earlier releases. It costs nothing.

**Test.** `TestStartRemovesTheMixSeedOfAnInterruptedSave`.

The tester's `mix-key-temporary.py` ends in a set-up error, by its own assumption: it reads `secret` from every JSON file in `keys/`, and `keys/origin` has none. A copy that skips such a file passes.
