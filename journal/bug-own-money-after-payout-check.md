# A payout repeats own money that was paid after its check

**Found by** a language-model tester, on real processes. It is open.

**How it showed.** A second phone made a purchase. The first began a payout of 1,200 rows, and was killed. The second paid the last row from own money. The first restarted and paid that row again.

**Cause.** The ledger checks no recipients of a payout against own money. The wallet learns of the payment by a collision of sequence numbers, but `addUnread` requires a comparison only once per order (`HasSeenForeign`),
and the purchase had used that one. A payment that collides with nothing is not noticed at all.

**Test.** `TestKnownIssuePayoutMissesOwnMoneyAfterItsCheck`.
