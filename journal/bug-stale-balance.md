# A balance check ended with the old balance

**Problem.** A statement takes two slots, and an own payment can be confirmed between its parts. The wallet then ended the request and discarded the statement.
A sealed balance hid that, except in blocks of over about 20,000 payments ([find 4](fault-check-scale.md#finds)), and after a statement of height 0, which the wallet took for none.

**Cause.** The wallet could subtract a payment from a balance, but forgot that it had. So statements, sealed balances and arrivals each had their own condition for "nothing was sent since", and each was useless once a payment had overtaken it.

| option | verdict |
|---|---|
| Keep the request open until a statement is current | That was find 3: a wallet that pays in every third slot never gets one. |
| Pause payments for a check | It delays payments by two slots, for a balance. |
| Sealed balances in deeper trees | They displace the accumulator at depth 16, and do not fit at 17. |
| **Record the subtracted payments** | Chosen. The latest 64 are stored, at about 30 B each, and a newer proof removes them. |

**Rule.** The amount is the ledger's balance at `Balance.Height`, less the own payments that are proven to follow it. Any proof of a greater height is adopted, and the recorded later payments are subtracted again.
A statement ends a request only if the balance is then at least as recent. Arrivals advance the balance if the record has every sent entry up to their count, so a seller who also pays needs no statement after each payment.
A view key of unknown height counts as one of height 0, which is the safe side: the wallet then opens sealed balances only until the account's first rotation.

**Tests.** `TestRandomBalances` compares the amount with the ledger every second, and the height of each completed request, while the wallet pays, signs codes, is paid, loses answers and restarts.
Half of its seeds end in blocks of 23,500 payments. The old code failed 3 of its first 8 seeds, and the new code passed 120. `TestStatementOfHeightZeroOpensSealedBalances` has the second trigger.
