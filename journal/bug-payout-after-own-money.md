# An ID that had paid own money was paid again under a payout

**Found by** a language-model tester, by reading.

**How it showed.** The original wallet refuses that ID with `--payout`. A restored one sent it, since a payout is not compared with other copies' transactions.

**Fix.** It is held once the wallet has read a payment under its key. **Test.** `TestPayoutIsHeldIfItsKeyHasPaidOwnMoney`.

**Still open.** A payout does not wait for unread entries (`TestKnownIssuePayoutDoesNotWaitForTheUnreadPaymentOfItsKey`). Waiting was judged by reasoning: a restored field worker reads one part of a list
in two slots, so every payout would wait for up to an hour and a half, and be held beyond that.
