# A balance check ended with the old balance

**Problem.** A statement takes two slots, and an own payment can be confirmed between its parts. The wallet then ended the request and discarded the statement.
A sealed balance hid that, except in blocks of over about 20,000 payments ([find 4](../fault-check-scale.md#finds)), and after a statement of height 0, which the wallet took for none.

**Cause.** The wallet could subtract a payment from a balance, but forgot that it had. So statements, sealed balances and arrivals each had their own condition for "nothing was sent since", and each was useless once a payment had overtaken it.

| option | verdict |
|---|---|
| Keep the request open until a statement is current | That was find 3: a wallet that pays in every third slot never gets one. |
| Pause payments for a check | It delays payments by two slots, for a balance. |
| Sealed balances in deeper trees | They displace the accumulator at depth 16, and do not fit at 17. |
| **Record the subtracted payments** | Chosen. The latest 64 are stored, at about 30 B each, and a newer proof removes them. |

**Rule.** The amount is the ledger's balance at `Balance.Height`, less the own payments that are proven to follow it. Any proof of a greater height is adopted, and the recorded later payments are subtracted again.
A statement ends a request only if the balance is then at least as recent.
A view key of unknown height counts as one of height 0, which is the safe side: the wallet then opens sealed balances only until the account's first rotation.

**Tests.** `TestRandomBalances` compares the amount with the ledger every second, and the height of each completed request, while the wallet pays, signs codes, is paid, loses answers and restarts.
Half of its seeds end in blocks of 23,500 payments. The old code failed 3 of its first 8 seeds, and the new code passed 120. `TestStatementOfHeightZeroOpensSealedBalances` has the second trigger.

## Arrivals hid the funding of a payout

The wallet added arrivals to its last balance if their item showed no further sent entry, for up to 60 blocks. That assumed that every change of a balance is in one of the account's two histories.
The funding and the refund of a payout are in neither, so the wallet of a funding account showed 1,000,100 where the ledger had 995,100. I found it while listing the writers of `Account.Balance`, in order to drop the limit of 60 blocks.

| option | verdict |
|---|---|
| A received entry for each transfer | Pages are rebuilt from blocks, and a refund's amount is not in its block. |
| **The received item holds the balance** | Chosen. It takes 3 to 5 B of an answer, and the wallet derives nothing. |

My first version hashed the balance with no secret. A review by a language model showed that a payer, whose path can have the payee's item as a sibling, then finds the balance by guessing, in 0.07 s.
I had taken the accumulator for a secret, but a recipient's earlier entries can be guessed too. The sent count had leaked in the same way. The item now holds a blinding that follows from the view key, and an answer carries it only for a wallet that lacks the key.
With the key itself in the item, such a wallet needed a statement first, and the idle sellers' p99 in `sellers.toml` rose to 20, 50 and 20 s. `TestPayerCannotGuessThePayeesItem` has the attack.

This was the second wrong balance from that derivation ([find 1](../fault-check-scale.md#finds) was the first), so the derivation is deleted, with the limit of 60 blocks. An item also proves that its account is not frozen, since it was credited after the block's freezes.
`TestArrivalsDoNotHideTheFundingOfAPayout` failed before. `TestSellerReadsTheNewestOfABacklogFirstAndCreditsEachOnce` now expects the whole balance with the first answer, in place of the old one.
