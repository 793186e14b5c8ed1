# The most recently paid sale was deleted

**Found by** a language-model tester, with the commands (wallet 5).

**Symptom.** A sale that was paid after 50 later ones vanished at the next `sell`, and `collect` advised starting a new one.

**Cause.** Finished sales were pruned in the order of their creation.

**Fix.** They are pruned in the order of their outcomes, by a counter and not a clock. A late code or an accepted payment restarts it. The error
for an unknown sale says that it may have been paid.

**Cost.** One commit for the late code of a finished sale.

**Test.** `wallet.TestSalesArePrunedInTheOrderOfTheirOutcomes`.
