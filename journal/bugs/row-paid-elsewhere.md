# A rejected row was paid under another ID, and again by its list

**Problem.** A row of a list is rejected, the user pays that person with `pay`, and later repeats the list, as the guide says to. The ledger sees two order IDs and pays both.

**Bug or limit.** It is ordinary use, and the wallet has both payments in its history, so it is a bug. Only the user knows whether they are one debt.

**Rule.** A retry asks before it pays an unpaid row whose account another payment has paid, or may still pay, since the order's first attempt. The amount is not compared, since a user may have paid a part.
It counts from the first attempt, because a file without the row may have been paid in between. Two payouts do not count against each other: their approvals decide.

`--repeat` could not be the answer, since the repeated command often has it already. Cash, another phone's payment and one that has left the history remain a limit.

**Test.** `TestRepeatedListAsksBeforeItPaysAnAccountThatAnotherPaymentHasPaidSince`.

## Two running copies, one list, two names

This stayed a limit until [format 6](stale-copy-pays-a-list.md). A new proof before each list would cost it two slots, and both copies could still sign in the same slot. The ledger could refuse
a list whose signer had not seen the account's last entry, but that refuses every list beside a carried code, and shows what the signer knew. Nobody but the user knows that two names mean one list.
