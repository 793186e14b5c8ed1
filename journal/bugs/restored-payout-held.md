# A restored wallet held the end of a long payout

**Found by** a language-model tester, on real processes.

**How it showed.** After a restore, `pay-list --payout` with 7,000 rows confirmed 6,038 and held the rest, with no other copy running.

**Cause.** An order that is entered soon after a foreign entry may use only 64 sequence numbers. Only the comparison with those entries lifted that limit, and a payout is not compared.

**Fix.** An order with a new key does not get the limit. Any other that is not compared loses it once every foreign entry is read and none has its key. With unread entries it is still held, since
one of them may have cancelled it.

**Cost.** None. **Test.** `TestPayoutIsNotHeldForAForeignEntryThatCannotHaveExecutedIt`.
