# Some outages did not delay their transactions

**Found by** a language-model tester of the phone's fixes (finds 1 and 3 to 5).

**How it showed.** A transaction left at the reconnection if it was a cancellation that was signed without a session, if the wallet had resumed from a suspension without signal, or if a
firewall had passed only small datagrams.

**Cause.** Any session counted as online time, and a lost link was noted only when a packet was built.

**Fix.** A packet counts as online only if an onion has been acknowledged since a recent previous one. A cancellation is unacknowledged from its signature.

A signed payment that waited after an outage was also shown as "It leaves in", although it may have executed. It now stays Unconfirmed
(`wallet.TestSignedPaymentThatWaitsAfterAnOutageMayHaveMoved`). Its outcome still waits, since asking would name the account at the reconnection.

**Cost.** A delay starts one slot later after a reconnection.

**The time before `Open`.** If nothing was queued when the app was closed, the outage counted from `Open`, so a payment in an app that was opened without signal left at the connection.
If the first session takes over 30 s, the outage now counts from the last stored online time. An idle wallet stores that once per session, so the bound can be too long, and the delay with it.
At first the bound also outlived a restart. That delayed a backup that was reopened 40 s later with a good link (`TestOlderCopyRecognisesWhatALaterOnePaid`), and was dropped.
Within 30 s the phone looks like one that is opened to pay, which is not delayed either.

**Tests.** `client.TestTransactionOfAnyOutageIsDelayed`, `TestOutageOfAWalletOpenedWithoutALinkIncludesTheTimeBeforeOpen`, `TestShortOutageAcrossAReopeningDelaysNothing`.
