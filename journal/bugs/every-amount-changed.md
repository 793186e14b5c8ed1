# A paid file with every amount changed was approved without a question

A language model found this on release 0.5.0, with real processes. A file at a new rate, under a new name, paid each household a second time.

**Cause.** Two payouts counted as versions of one file only if they had an equal row.

**Fix.** From format 6 they also count if they share over three quarters of the accounts of each, and at least ten. A lower share was dropped, because programmes that each cover two thirds of one register share about two thirds of their accounts.

**Cost.** Two programmes for the same households must name each other's latest payout. A small part of a file, or a file of under ten rows, is still not recognised if every amount differs.

**Test.** `TestApprovalMustAcknowledgeAPayoutToTheSameAccountsAtOtherAmounts`.
