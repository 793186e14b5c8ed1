# A queued payout row gets no cancellation code

**Found by** a language-model tester, on real processes.

**How it showed.** A phone without signal queued a payout's list of one row. `cancel ID --carry` failed, and asked for a balance check. After another phone had carried that check, it gave the code.

**Cause.** This is a regression of [the check before a payout's list](payout-on-stale-copy.md). `needsCheck` also holds for an order with `CancelRequested`, although a cancellation pays nothing, so `SignCode` signs no transaction.

**Fix.** A cancellation of a payout waits for no check.

**Test.** `TestQueuedPayoutRowGetsACancelCode`.
