# `export payout` called a row of a closed payout `rejected`

**Found by** a language-model tester, as a lead. The guide says that a rejected row can still be paid.

**Cause.** The export showed a row's last rejection, whether or not the payout was closed.

**Fix.** If the payout is closed at the report's last block, the status is `unpaid`. The reason and the transaction remain. There is no cost.

**Test.** `TestRejectedRowOfAClosedPayoutIsUnpaid`.
