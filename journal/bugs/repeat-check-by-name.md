# A renamed list, a restored phone or an upgrade paid a debt twice

**Found by** language-model testers on real processes, and by a language model that read the code.

**How it showed.** A file was paid again under a new name once another list had followed it. A restored wallet offered another list's name, repeated a payment without an ID, and paid a row that had been paid separately.
After `confirm-new-ids` an old ID paid again. After the upgrade from 0.4.0, a retry passed for a whole list or for the latest one, and a cancelled retry or another phone's was paid.

**Cause.** Only one "latest list" was compared, and the wallet guessed which that was. Other payments were compared only while the history displayed them.

**Fix.** [Each row is compared by recipient](../ask-by-recipient.md) with the last 35 days, from any wallet or release. It needs no new conversion, so it also protects wallets that 0.5.0 has converted. That entry has the options and the cost.

**Found in the first version of that fix,** by a language-model tester and by the random model of debts. A row that a later attempt had inherited lost its date, so each now records its attempt. A corrected amount was not compared again.
A restored wallet dated another phone's order by its own first attempt, and missed what that phone paid before the takeover, so a typed payment now waits for that too. A payment that the ledger had left to a payout passed under a
new ID once a colleague had paid the row. An attempt of 0.5.0 counted as the user's answer although nothing had been shown, so each attempt now records whether it was compared. `pay --pay-again` was ignored without `--id`.
A second tester found that an abandoned row hid another copy's payment of it, that an edited amount escaped the comparison, and that the consent to pay a payout's row covered other rows, or none without an ID. That consent is now a field of the row.

**Tests.** client/earlier_test.go, and `TestKeyThatMayBeForgottenIsRefusedUntilTheUserConfirms`.
