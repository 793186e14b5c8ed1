# `storage verify` called an emptied signing state intact

**Found** by a language-model tester: with `signing.1` emptied it exited 0, and the validator then counted as a lost disk.

**Cause.** It checked each file alone, and skipped empty ones.

**Fix.** A state file after its second save needs its other half, as at a start. Any other empty file is shown as `empty`, not `intact`, and
is no error: a new or wiped validator has such files too.

**Test.** `TestVerifyFilesReportsALostHalfOfAStateFile`.

**Both halves lost** still passed (read by another language-model tester). The command now requires one of them, so it also fails for a wiped validator until that
has saved a signing state. `TestVerifyStateExistsRequiresASavedValue`.

**A validator without blocks** (seen by a language-model tester). `storage verify` exited 1 for one that waited to join, or for the network's start. A block log is now required only
if the signing state is above height 1. `TestStorageVerifyRequiresBlocksOnlyAfterTheFirstOne`.
