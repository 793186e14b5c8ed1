# A restore let a shop be paid twice, or never

A language model found this on release 0.5.0, with real processes. After a restore, a reference was settled again at another amount, and a settlement that had executed since the backup had no bank file.
Neither had one with a single shop whose second signature was lost. Without any fault, a true claim was rejected because its amount equalled that of another in the last six days.

**Cause.** Only the records knew references and bank accounts, and the ledger guessed repetitions from amounts.

**Fix.** From format 6, each row carries a digest of its reference, and the ledger compares those. The key derives from the records' key, so it survives a restore, and no validator can test guesses of a text that may hold a name.
Two of the eight bytes identify the key. Between different keys the rule on amounts still applies, so new records lose no protection. The record's unused payout ID holds the digest, so snapshots keep their encoding.

Each approver's inbox stores the settlement before its signature leaves, and returns it to a console that lacks it, but only if the ledger has executed it. A lost second signature can also be repeated, even after the expiry.

A language model then found that recovered settlements took the order of their recovery, which hid the change of a bank account. They now keep their time (`TestRecoveredSettlementsKeepTheirOrder`).

At first only the second approver kept a copy, and the same model found that replacing that approver's key lost the file. The first approver's copy now returns as a request, which any current approver signs again (`TestFirstApproversCopyRestoresASettlement`).

An unkeyed digest was dropped because it discloses the text. Building a bank file from a repeated upload was dropped because it would be the second payment if the first file had been sent.

**Cost.** Each row is 8 bytes longer. Two of one shop's references collide with a probability of 2^-48, which rejects the later one. If the records are lost, and so are both signers' copies or keys, the page Settlements lists the redemptions, and the office must write the bank's file itself.

**Tests.** `TestRedemptionIsIdentifiedByItsReference`, `TestLedgerRejectsAReferenceThatTheRestoredRecordsLack`, `TestLostSecondSignatureOfASettlementCanBeRepeated`, `TestInboxDoesNotReturnASettlementThatNeverExecuted` and `TestBackupOfEachStepOfAWeekRestoresToTheLedgersState`.

The tester's script for the replaced key expected a file without any further step. It was rerun with the second signature added, and with a check of the shop's balance.
