# A backup from before a roster change called a genuine receipt damaged

**Found by** a language-model tester, on real processes.

**How it showed.** The original wallet paid a request after the change. Its backup, offline, scanned the seller's receipt for that request, and said "damaged or incomplete; scan or copy it again" each time.

**Cause.** A receipt omits the roster changes that the code's signer has. The backup lacked one, and reported that as a decoding error.

**Fix.** It now returns `ErrNotSynchronized`, which asks for a balance check. That answer brings the change, also through the seller's phone, and the receipt then verifies.

**Cost.** The buyer has one more code carried. The seller does not rebuild a stored receipt, so the tester's script, which scans only once, still fails.

**Test.** `client.TestBackupFromBeforeARosterChangeAcceptsAReceiptAfterABalanceQuery`.
