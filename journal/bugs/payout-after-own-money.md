# An ID that had paid own money was paid again under a payout

**Found by** a language-model tester, by reading.

**How it showed.** The original wallet refuses that ID with `--payout`. A restored one sent it, since a payout is not compared with other copies' transactions.

**Fix.** A payout with a caller's key waits for the unread entries like any other order, and is held if one has paid under its key without a payout, or if there are over 256.

**What failed first.** It was held only by entries that the wallet had already read, which just after a restore are none.

**A later find,** from the code: `resolve pay` sent such a payout whole, and without reading if over 256 entries were unread. It now reads them all, and skips the rows that the key has paid, as in any other list
(`TestResolvedPayoutSkipsTheRowsThatItsKeyHasPaid`). `pay-all` is the former decision, so the first test below now uses it.

**Further finds,** by a language-model tester on real processes. The payout was not held after a key replacement, if the ID's transaction was undisclosed, or if only a retry had paid, so every row was paid twice.
`resolve pay` paid a list of one row again, and dismissed a due row whose account a later payout had paid. The hold required a paid part with a derivable tag, and the resolution counted every later part as the ID's.

The payout is now held whenever the ID may have been used for own money (`mayRepeatOwnMoney`). `resolve pay` then confirms the proven rows, and holds every other account that own money has paid. It dismisses nothing, and ignores
other payouts. The command and the page offer `pay-all` for the rest.

**Cost.** `resolve pay` waits for the whole history. After a replaced key's own payment to one of its accounts, or an undisclosed transaction, every payout with an ID needs `pay-all`. On a restored wallet, a payout with an ID waits two slots per part of an earlier list: at most 85 minutes (calculated). [A later fix](payout-correction-after-own-money.md) extends that to lists without an ID, and exempts purchases.

**Tests.** `TestPayoutIsHeldIfItsKeyHasPaidOwnMoney`, `TestPayoutWaitsForTheUnreadPaymentOfItsKey`, `TestPayoutWithAnUnusedKeyIsSentOnceTheHistoryIsRead`, client/payout_own_money_test.go,
`TestResolvedPayoutIgnoresTheRowsOfAnotherPayout`, `TestHeldPayoutOffersPayAll`.
