# A transaction that 0.3.0 signed was never delayed

**Found by** a language-model tester, in a real upgrade.

**How it showed.** 0.3.0 signed a cancellation offline, or a code that the new release was told offline to send. After 200 s, 3 of 3 of each left at the reconnection.

**Cause.** The store lists the unacknowledged transactions, and 0.3.0 wrote no such list. So all of its transactions counted as acknowledged.

**Fix.** Until a wallet has had a session in this release, all its transactions are unacknowledged.

**Cost.** A payment that 0.3.0 sent without getting its outcome can wait up to an hour for it after the upgrade. `send` ends that.

**Test.** `client.TestTransactionOfAnEarlierReleaseIsDelayed`.
