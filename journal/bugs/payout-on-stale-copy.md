# A second phone paid a payout after the first had paid its rows from own money

**Found by** a language-model tester, on real processes.

**How it showed.** The first phone signed a code that nobody carried, and paid a list from own money. The second phone repeated that command with `--payout`. Every row was paid twice, and it exited 0.

**Cause.** A payout needed no new proof. Only a collision of sequence numbers revealed the other copy, and the code had left that number free.

**Fix.** A payout's list waits for a new proof before its first transaction, as any other list does (`needsCheck`). The entries that it reveals are then [compared](payout-correction-after-own-money.md).

**Cost.** Two slots and one query of the account per list, retry or correction under a payout.

**Limit.** A code waits for no proof, and another copy can pay after the check. Only an execution rule could refuse those: the ledger checks no recipients of a payout against own money.

**Tests.** `TestPayoutChecksTheAccountForAnotherCopysOwnMoney`, `TestStaleCopyHoldsAPayoutWhoseKeyPaidOwnMoney`.
