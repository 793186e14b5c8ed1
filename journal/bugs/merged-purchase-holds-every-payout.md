# A purchase that shares a list's transaction holds every later payout

**Found by** a language-model tester, on real processes. It is open.

**How it showed.** An application of the Go library queued a list for two accounts and 11 purchases, which left in one transaction. One purchase paid 0.50 to a third account.
After a restore, both weekly payouts with that account were held until `pay-all`. Nobody was paid twice. Without the list, or before [the fix for a list's last row](last-row-taken-for-purchase.md), nothing is held.

**Cause.** `IsListPart` is set for every part of a transaction with a check, and `canMerge` lets a single payment share `CheckTags`. The command line, the page and `mobile` give their lists a stronger check, which a purchase does not share.

**Possible fix, not tried.** Count only `CheckRecipients` and `CheckListStart`. The last row of a list without `HasRandomKey` would then pass for a purchase again, and be paid twice, so the hold stays.

**Test.** `TestKnownIssuePurchaseMergedWithAListHoldsAPayout`.
