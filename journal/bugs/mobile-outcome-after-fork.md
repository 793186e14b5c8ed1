# `mobile` stated outcomes after a fork

**Found by** a language-model tester, by reading; the test reproduced it.

**How it showed.** `GetPayment`, `GetCarried`, `ListSales` and `CloseSale` answered as usual in a wallet that had met a fork.

**Cause.** The check was in the dispatcher of the commands, which `mobile` does not use.

**Fix.** They and `Scan` fail with `ledger_forked`. The balance and the lists of payments stay readable, as in `status`, so that an app can export the receipts.

**Cost.** None before a fork.

**Test.** `mobile.TestForkedWalletStatesNoOutcome`.
