# A payout repeats own money that was paid after its check

**Found by** a language-model tester, on real processes. It is open.

**How it showed.** A second phone made a purchase. The first began a payout of 1,200 rows, and was killed. The second paid the last row from own money. The first restarted and paid that row again.

**Cause.** The ledger checks no recipients of a payout against own money. The wallet learns of the payment by a collision of sequence numbers, but `addUnread` requires a comparison only once per order (`HasSeenForeign`),
and the purchase had used that one. A payment that collides with nothing is not noticed at all.

**No fix exists without a ledger rule.** Take two runs that are equal until the wallet sends a row after its last proof. In one, another copy then pays that account from own money, with another sequence number, and that executes first.
The wallet sends the same bytes in both, and must send them in the run without that payment. No rule compares a payout's row with own money, so the ledger pays it in both.
Comparing after every collision, as a resolved payout does, would only narrow the case. That was not tried.

**Test.** `TestKnownIssuePayoutMissesOwnMoneyAfterItsCheck`.
