# Two copies of a wallet paid twice

**Found by** language-model testers and a model's reading, in the round before; each case had an expected-failure test.

**How it showed.** A copy that signed at a sequence number which the other had left unused paid a key or a request again at another amount. A list paid a row that another copy had paid
after its check, or that the user had released on another copy. A code of 0.3.0 paid a sale after an updated copy. A 24-bit tag made a new order pass for another copy's.

**Cause.** The ledger recognised only a part with an equal tag and equal rows, and checked only a list's first part, only against other list starts. Everything else relied on what a
wallet had read, and a wallet cannot read what executes after it signs.

**Fix.** The ledger refuses a payment that conflicts with one that its signer cannot have accounted for ([rules](../../docs/protocol/ledger-v4.md#order-ids)).

- A single payment has a 7-byte order ID, under which the ledger pays one row. Another row gets outcome 44 and is held. If the user releases it, it is signed as forced.
- Every part of a list signs its known count, and is refused if an unknown entry paid one of its recipients, or paid under its tag.
- The 3-byte tag is again what 0.3.0 derives, also for a sale, so each version's payment stops the other's. The wait and the cancellation after an update are deleted.

| option | why not |
|---|---|
| A known count in every transaction | It lags in a code that was signed offline, so the ledger would tell carried payments from direct ones |
| Refuse after any unknown entry | Own payments and codes would starve a list |
| A random identifier of the copy | A snapshot has the same one, and one per session shows when a phone restarts |
| An ID in the parts of a list | A full part of 0.3.0 already fills a packet, and other parts would have other fingerprints |
| A longer tag alone | Stored transactions and codes of 0.3.0 would not match it |

**What failed first.** Checking recipients against all unknown entries refused a list that has one account in several parts (`TestLostAnswersCauseNoFurtherQueryForAList`). Parts whose signers knew
the latest list start are now exempt from each other, and a released list starts again. A language-model tester then starved a list with a stream of the same wallet's payments to one of its
accounts. Those now wait for a list that was refused (`TestOwnPaymentsDoNotStarveAList`). The same tester paid rows twice through the library, with a later part of an edited
list whose first row had no tag in the original. The later parts of a list with a caller's key now wait for the first (`TestBackupPaysNoLaterPartOfAnEditedList`).

**Cost.** 7 B per single payment in a block, about 47 B in place of 40 B: the sections of `buildPeakBlock`'s 30,000 payments take 1,397,358 B, of a limit of 48 MB. A packet holds 25 merged payments in place of 41.
Order records double for single payments, and take 9 B in place of 1 B per row of a list outside a payout. They are on disk, and a validator's memory per account is unchanged: idle validators
with 60,000 aged accounts peaked at 164 to 165 MB, with a snapshot of 276 MB in place of 142 MB. A list
is refused and signed again, about four slots later, if its own wallet pays one of its accounts meanwhile. Releasing a started list takes two more slots.

**A list's key for another account.** A single payment has no known count, and a list has no order ID, so the two conflicted only at one of the list's accounts. A list's first part now
records its tag, which a single payment under that key also has. Only first parts do, so a chance match holds one payment in 2^24 per recent list; for a library's lists without
`HasRandomKey`, whose parts all have one first byte, per part. That costs 8 B per such part, and one hash per single payment (`TestCopyWithoutACollisionDoesNotPayAListsKeyToAnotherAccount`).

**Tests.** client/conflicts_test.go, internal/ledger/state/conflicts_test.go, `TestRequestIsPaidOnceThroughAnotherCarrier`.
