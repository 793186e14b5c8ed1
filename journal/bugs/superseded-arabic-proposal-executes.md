# A superseded proposal of 0.1.0 starts a second payout

**Found by** a language-model tester, on four validators.

**Symptom.** A proposal of 0.1.0 for 10.00, with an Arabic comma in its name, was not submitted before the upgrade. The office then approved and paid 11.00 under the same name. `office submit` of the old proposal exits 0, and `payout run` with `NAME (0.1.0)`, as the guide writes it for wallets, pays it. The recipient has 21.00.

**Cause.** `checkFormat1Name` refuses today's ID if that of 0.1.0 is approved, but not the reverse. A proposal of 0.1.0 has no expiry, and gives the ledger no name to compare.

**Control.** With an ASCII comma the recipient has 11.00. `payout run` with the plain name pays nothing more.

**Fix.** The office starts no payout under the ID of 0.1.0. Such a proposal is accepted only if it has executed, and any other approval with that ID, such as one that `--replaces` it, only if the ledger has that payout. The ledger itself does not check this.

**Cost.** An unexecuted proposal is signed again, as under 0.2.0 and 0.3.0, which could not read it.

**Test.** `TestSupersededFormat1ProposalWithAnArabicCommaDoesNotExecute`, `TestFormat1ProposalWithAnArabicCommaIsAcceptedOnlyIfExecuted`. `TestKnownIssueLedgerApprovesANameWithAnArabicCommaUnderBothIDs` shows that the ledger accepts such a proposal if the office's check is skipped.
