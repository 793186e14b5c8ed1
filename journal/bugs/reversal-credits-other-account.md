# A reversal credited an account that had not funded the row

**Found by** a language-model tester, with payouts of all three releases.

**Symptom.** Worker A paid a row of an old payout, and a correction replaced A by B. `reverse-payout` needed no `--to`, and credited B. In a payout of 0.3.0, a correction's `--from` did the same.

**Cause.** The default was the only present payer, or the present source. Before format 4, the ledger kept no source per row.

**Fix.** The default applies only where the state proves it (`FindRowFunder`): the first approval is of format 4, or an unfunded payout has only ever had one payer. Otherwise the command asks for `--to`.

**Cost.** Every payout of 0.3.0 needs `--to`, since its state does not show whether it was corrected.

**Tests.** `TestReversalNeedsARefundAccountOnceAnUnfundedPayoutHadAnotherPayer`, `TestRowFunderIsUnknownIfTheFirstApprovalPrecedesFormat4`.
