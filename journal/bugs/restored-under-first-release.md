# A wallet that 0.1.0 had restored paid its predecessor's ID again

**Found by** a language-model tester, on real processes.

**How it showed.** After the upgrade, such a wallet paid `--id invoice-7`, which the lost phone had paid.

**Cause.** Only 0.2.0 recorded a restore, so the whole history of a 0.1.0 store counted as its own.

**Fix.** The conversion counts the store's own transactions, and reads the history as foreign if it is longer.

**Limits.** The count is exact unless the store has pruned or cancelled payments, which are taken for one transaction each. A pruned list of several transactions thus makes the wallet hold
every ID, as a restored one does. As many payments that were merged and pruned, or cancelled unsigned, as the lost phone made transactions hide the restore. A store that 0.2.0 or 0.3.0 has rewritten is not counted.

**Tests.** `TestStoreOfTheFirstReleaseHoldsAKeyOnlyIfItWasRestored`. `TestKnownIssueRestoreUnderTheFirstReleaseIsEstimated` shows both errors, which stay open.

**No exact fix exists.** 0.1.0 writes the same store, and the ledger discloses the same, in two histories that need opposite answers:

| the store has | not restored | restored after one transaction |
|---|---|---|
| one sent entry, and one cancelled payment | It was signed, and its cancellation executed. `releaseRows` clears its transaction ID and stores no receipt | It was cancelled unsigned |
| two sent entries, and one pruned payment, of which only the number remains | It was a list of two transactions | It was one transaction |

`Credentials.Restored` does not separate them, because 0.1.0's `wallet accept` sets it in every wallet. An entry of format 1 has only an ID with a random salt, and its outcomes, and both phones had one key.
Always assuming a restore would hold every ID, for good, on each wallet of 0.1.0 that has pruned a payment or cancelled a signed one.
