# A payout with no ID or another ID repeats a lost phone's own money

**Found by** a language-model tester, on real processes.

A phone paid a list without `--payout`, and was lost. The restored phone had read the history, and ran `pay-list --payout` without an ID. Every row was paid again, without a hold, and the command exited 0.
So did `retry --payout` of a list whose payout name was mistyped, after the lost phone had paid those rows from its own money. The original phone refuses both commands.

**Cause.** `classifyRows` sees only this wallet's payments. Under a payout, `needsComparison` was false for an order with `IsKeyNew`, and [any other order](payout-after-own-money.md) was compared only by its key.

**Fix.** A payout's list is compared with other copies' own money [by its accounts](payout-correction-after-own-money.md), whatever its key.

**Tests.** `TestPayoutWithAnotherKeyDoesNotRepeatOwnMoneyOfALostPhone`, `TestPayoutOfAnotherKeyHoldsTheAccountsThatOwnMoneyPaid`.
