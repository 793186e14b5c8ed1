# A wallet of 0.3.0 and its updated backup paid one sale twice

**Found by** a language-model tester of the fixes.

**How it showed.** The old wallet paid by code. Its backup, opened by the new version, sent the same request directly, at a sequence number that the original had left unused.

**Cause.** A sale's tag now follows from its ID, and 0.3.0 derives it from the account's key. The ledger sees two orders.

**Fix.** A store of an earlier release sends no sale before a new proof, after which the order is compared with both tags. A code that is already signed is first voided
by a cancellation of its sequence number, as is one whose comparison is pending or has found a match.

**Cost.** One transaction and a few slots for a direct payment of a sale, once after the update.

**Tests.** `TestUpgradedBackupDoesNotSendASaleThatVersion3Paid`.

**What remains.** An old copy's transaction that executes after the new copy's proof is not recognised (`TestKnownIssueCodeOfVersion3PaysASaleAfterAnUpgradedCopy`).
No tag serves both versions. Two complete fixes were judged by reasoning, and not built: a request that 0.3.0 cannot read would stop offline buyers from paying,
and keeping the old tags for old keys would leave the direct payments of every existing account without a sale.

**Still open.** An upgraded backup cancels, before its first proof, a sale that 0.3.0 paid. It shows Cancelled, although the sale is paid (`TestKnownIssueUpgradedBackupCancelsASaleThatVersion3Paid`).
