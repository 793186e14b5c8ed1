# The code of a payout's correction repeats own money

**Found by** a language-model tester, on real processes. It is open.

**How it showed.** After a backup, the original signed a code that nobody carried, and paid a payout's mistyped row from own money. The backup signed the correction with `SignCode`. A shop carried it, and the account was paid twice.
The commands and the page offer no such code, so it needs the client library.

**Cause.** A code waits for no proof, since the phone may be offline. The uncarried code left its sequence number free, and the ledger checks no recipients of a payout against own money.

**No fix exists without a ledger rule,** as long as such a code can be signed. The offline backup has the same state whether or not the original has paid the row, so it signs the same code, which must pay if the original has not.
No rule compares a payout's row with own money, so it pays in both cases. A proof before signing leaves [the same gap](own-money-after-payout-check.md) until the code is carried.

**Test.** `TestKnownIssueCodeOfAPayoutCorrectionMissesOwnMoney`.
