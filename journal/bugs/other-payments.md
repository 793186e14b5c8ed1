# The payments of other copies were listed wrongly

**Found by** language-model testers, on real processes.

**How it showed.** After an upgrade, a wallet that had ever seen another copy listed its own payments as that copy's too, and refused equal ones as repeats. A restored wallet booked the old phone's
payout rows as its own money, and made up the difference as "Not listed".

**Cause.** Version 0.3.0 stored only where the foreign entries end, so all earlier ones are read again, and nothing told the wallet's own apart. `OtherPayment` did not say that it was under a payout.

**Fix.** An entry is skipped if it is the transaction of a kept payment, or has only fingerprints of pruned ones. `OtherPayment.IsPayout` keeps a row out of the statement's sum, and labels it.

**Limit.** A payment that 0.2.0 or earlier made and pruned left no trace in the wallet, and is listed once, as another copy's.

**Tests.** `TestUpgradedWalletDoesNotTakeItsOwnPaymentsForAnotherCopys`, `TestPayoutRowOfAnotherCopyIsNotDebitedFromTheBalance`.
