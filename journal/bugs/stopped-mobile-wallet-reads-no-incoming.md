# A `mobile` wallet that was not started could not read its incoming payments

**Found by** a language-model tester, as a lead. A language model reproduced it with `mobile` on validators in one process.

**How it showed.** The guide offers `signBalanceCode` and `signHistoryCode` for the history without signal. The balance rose, but `signHistoryCode` returned nothing, and `listIncoming` stayed empty.

**Cause.** History codes cover incoming payments only after `RequestIncoming`. The command and the page call it for an offline wallet. In `mobile` only `requestRefresh` did, which needs `start`.

**Fix.** `signBalanceCode` makes that request in a wallet that is not started. `start` opens a new session, so no query is pending at the connection.

**Cost.** A balance check that shows new payments offers further codes, and `query_pending` is set until they are carried.

**Test.** `mobile.TestStoppedWalletReadsIncomingPaymentsThroughAnotherPhone`.
