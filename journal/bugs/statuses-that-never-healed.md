# Wrong statuses in the console never healed

A language model found this on release 0.5.0, with real processes and in a browser. An executed payout was "withdrawn". A household's page omitted the payouts of commands, missed a reversal, and omitted declined payouts.
A restore lost later payouts. A row of an unknown account stayed payable, and the API called a paid payout `draft`.

**Cause.** Each job read only what its own request concerned, and never a closed payout or a paid row.

**Fix.** One job compares the records with the ledger, at each start, after each request and at each "Read the ledger again". The proof of any payout already lists the digests of all, so a payout is read again exactly if its digest differs from the copy's.
Records of 0.5.0 have no digests, and so are all read once. The same response has the freezes. The new method `/v6/log` gives the office log with a proof of completeness, and a request with one of its transactions is read, whatever its stored state.
A row that the ledger left out is `removed`, with its reason.

A language model then found that the API called the rows of such a recovered payout "not submitted". It now also compares them with the approved rows (`TestAPICallsOfAPayoutThatARestoreHasLostCanBeRepeated`).

Reading every open payout on a timer was dropped: it costs seconds for each national payout, and misses closed ones.

**Cost.** The payer's key can read the office log, which has the amounts of issues and redemptions. If the ledger has deleted the rows of a closed payout before the console read them, they stay unknown.

**Tests.** Those in `web/reconciliation_test.go`, and `TestBackupOfEachStepOfAWeekRestoresToTheLedgersState`.
