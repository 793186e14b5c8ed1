# A chain export could not be resumed

**Found by** language-model testers. Two exports appended the same blocks after the cache was deleted. A zero-filled tail, as after a power loss, failed every repetition.

**Cause.** The only lock was inside the cache, and only a short frame counted as an interruption.

**Fix.** Commands lock the chain file itself, and an export checks its size before appending. A bad frame that overlaps a sector of zeros is removed with all later ones, once a validator offers that block. Truncating at any bad frame was rejected, since it would erase evidence of tampering.

**Cost.** The removed blocks are downloaded again.

**Tests.** `reconcile.TestSecondExportWaitsAfterTheCacheIsDeleted`, `TestExportReplacesOnlyUnwrittenSectors`.
