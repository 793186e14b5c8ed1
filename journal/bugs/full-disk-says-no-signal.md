# After a full disk, a paid sale said "No signal"

**Found by** a language-model tester, on real processes.

**How it showed.** The seller's disk filled after a scan, and was freed. The money had moved, and the sale promised to send it "when it has signal" until the next restart. A buyer's `status` and `send` said the same.

**Cause.** A failed commit stops the client and clears `Health.Ready`, which every message read as no signal.

**Fix.** `Health.HasStorageFailure` names that state. Open sales, codes and payments then read Unconfirmed, with the advice to free space and restart, and every page has it as a banner.

**Test.** `wallet.TestStorageFailureIsNotReportedAsNoSignal`.
