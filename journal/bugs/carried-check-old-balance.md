# A carried balance check returned the balance of an earlier one

**Found by** a language-model tester, with the commands on real validators.

**Symptom.** After a check whose history was left incomplete, later checks printed 400.00 for an account that held 10.00.

**Cause.** A new check continued the old one's pages, which hold no statement. Their cursor expires by a count of packets, and an offline wallet sends none.

**Fix.** A check of an offline wallet restarts the incoming payments from a statement. `scan` prints the code that continues a check, as the page
already showed it, and says when an answer holds no later balance.

**Also examined.** A carrier cannot verify a query's answer, so it can pass on one from a block that was not committed. The owner refuses that
answer, and the same code then gets a new one. No wrong balance results.

**Cost.** Repeating `balance --carry` no longer advances the list of incoming payments.

**Test.** `wallet.TestCarriedQueryGivesANewBalanceAfterAnUnfinishedOne`.
