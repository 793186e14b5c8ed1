# A signed payment left before its `leaves_at`

**Found by** a language-model tester, on real processes.

**How it showed.** Two payments were signed before an outage. The second had `leaves_at` 127 s ahead, and was confirmed after 19 s, with the first.

**Cause.** Each order drew its own delay, but a signed transaction joins the first order that leaves.

**Fix.** The signed orders of an outage share one draw, and take the delay of any order that leaves earlier.

A second language-model tester saw that one which had left with a new payment kept its `leaves_at`. A final payment now has none (`TestDelayedTransactionDoesNotJoinAnAcknowledgedPayment`).

**Cost.** The queued rows of a partly signed list leave at that time too.

**Test.** `client.TestSignedPaymentsLeaveAtTheirAnnouncedTime`.
