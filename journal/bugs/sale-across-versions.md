# A wallet of 0.3.0 and its updated backup paid one sale twice

**Found by** a language-model tester of the fixes.

**How it showed.** The old wallet paid by code. Its backup, opened by the new version, sent the same request directly, at a sequence number that the original had left unused.

**Cause.** A sale's tag was made to follow from its ID, and 0.3.0 derives it from the account's key. The ledger saw two orders.

**What failed first.** An updated store waited for a proof before it sent a sale, and compared it with both tags. That missed a code of 0.3.0 that executed after the proof, and a cancellation before it.

**Fix.** A payment has both the tag of 0.3.0 and an [order ID](copies-pay-twice.md), which names the sale. The wait is deleted.

**Tests.** `TestUpgradedBackupDoesNotPayASaleThatVersion3Paid`, `TestUpgradedBackupDoesNotCancelASaleThatVersion3Paid`, `TestCodeOfVersion3DoesNotPayASaleAfterAnUpgradedCopy`.
