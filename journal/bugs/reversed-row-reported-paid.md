# `payout run` reported a reversed row as paid

A language model found this on release 0.5.0, with real processes. The approvers reversed and corrected a row while the run paid later ones.

**Cause.** The run replaced its own outcome only if the ledger's row still had the flag `Paid`, which the correction clears.

**Fix.** A row stays `paid` only if the final block says so.

**Test.** `TestRunDoesNotReportAReversedAndCorrectedRowAsPaid`.
