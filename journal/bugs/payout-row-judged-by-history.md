# The wallet judged a payout's row from its own history

**Found by** language-model testers on real processes.

**How it showed.** After last week's payout name, the right one said "Already paid" and paid nobody. A reversed and corrected row could not be paid, and a corrected amount stayed Dismissed. A removed worker was told that paid rows were
Rejected. Without `--payout`, also after a restore, own money paid rows that the payout then paid again.

**Cause.** The wallet and the ledger's order log both counted a payout's answer as a payment under the list's ID. Nothing guarded a funded payout against its payers' own money.

**Fix.** From format 6 on, the log marks a row that a payout paid, and leaves another payout's row that overlaps it to that payout. The wallet sends such rows (client/orderbook/payout.go). The ledger refuses a payer's own money for an open payout's rows,
unless the part says that the user was asked. A list keeps its payout across a restore, and every rejected row of a payout warns against cash.

**Tried and dropped.** Treating any retry as that consent: a row that was rejected for another reason would then pass unasked. Refusing a single payment that equals a *paid* row: that is a worker's purchase, which a test of the office requires.

**Cost.** A list's name no longer bounds what two different payouts pay one recipient; their approvals do. Rows that the log recorded before format 6 still block their ID, so those need a new name.

**Tests.** `TestPayoutDecidesARowThatAnotherPayoutHasPaid`, `TestOwnMoneyPaysARowOfAnOpenPayoutOnlyWithAnOverride`, `TestPayoutDecidesARowWithAnotherAmount`, `TestRightPayoutPaysAfterAWrongOneHasAnswered`, `TestRestoredListKeepsItsPayout`, `TestRejectedRowOfAPayoutWarnsAgainstCash`.
