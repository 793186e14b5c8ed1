# An offline proposal paid a name of 0.1.0 again

**Found by** a language-model tester, on four validators.

**Symptom.** 0.1.0 paid and closed a payout with an Arabic comma in its name. After the upgrade, an offline first and an online second approver signed the same file and name, and `payout run` paid it again. An open payout is paid again if every amount differs.

**Cause.** Offline, the name gives today's ID. `ResolveName` then finds that ID in the proposal, and never asks the ledger for that of 0.1.0.

**Control.** With an ASCII comma, or two online approvers, nothing is paid again.

**Fix.** An online approver, and every submission, refuse an approval whose name is on the ledger only under the ID of 0.1.0. A validator that gets the transactions from another program does not check that.

**Cost.** On a network that began with 0.1.0, up to two more reads for a name with an Arabic comma, so its submitter needs a key that can read payouts.

**Test.** `TestOfflineProposalDoesNotPayAFormat1NameWithAnArabicCommaAgain`.
