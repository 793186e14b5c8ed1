# An ID that had paid own money was paid again under a payout

**Found by** a language-model tester, by reading.

**How it showed.** The original wallet refuses that ID with `--payout`. A restored one sent it, since a payout is not compared with other copies' transactions.

**Fix.** A payout with a caller's key waits for the unread entries like any other order, and is held if one has paid under its key without a payout, or if there are over 256.

**What failed first.** It was held only by entries that the wallet had already read, which just after a restore are none.

**A later find,** from the code: `resolve pay` sent such a payout whole, and without reading if over 256 entries were unread. It now reads them all, and skips the rows that the key has paid, as in any other list
(`TestResolvedPayoutSkipsTheRowsThatItsKeyHasPaid`). `pay-all` is the former decision, so the first test below now uses it.

**Cost.** `resolve pay` waits for the whole history. On a restored wallet, a payout with an ID waits two slots per part of an earlier list: at most 85 minutes (calculated). One without an ID does not wait, and the ledger still pays its rows once.

**Tests.** `TestPayoutIsHeldIfItsKeyHasPaidOwnMoney`, `TestPayoutWaitsForTheUnreadPaymentOfItsKey`, `TestPayoutWithAnUnusedKeyIsSentOnceTheHistoryIsRead`.
