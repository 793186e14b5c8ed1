# Roster changes made receipts and invitations unreadable

**Found by** language-model testers, who changed real rosters up to 420 times (aging 2, 3 and 7; operator 5 and 8).

**Symptom.** An offline buyer's receipts grew by every change, until the wallet called them damaged. After three changes an invitation had no picture.
After a view key rotation, a genuine answer "proves nothing".

**Cause.** The wallet verified a receipt's transitions and discarded them. An invitation was one image. A general message replaced the advice to repeat.

**Fix.** The wallet stores those transitions, and its codes count them. Any long code is split, up to 9,999 images. An unreadable answer has its own message.

**Rejected.** Giving the transitions to the light client. The phone would then contact, and ask for, what it learned from its payments.

**Cost.** About 0.5 kB of storage per change. A wallet's first receipt, and an invitation, still hold every change since genesis.

**Tests.** `client.TestBuyerVerifiesAReceiptCodeAfterValidatorChanges`, `wallet.TestCodeWithAThousandRosterChangesIsRead`,
`wallet.TestCarriedQueryGivesANewBalanceAfterAnUnfinishedOne`, `TestLongInvitationIsPrintedAndReadAsSeveralPictures`.

The tester's `view-key-rotation.sh` ends in a set-up error, by its own assumption: its driver calls the internal `Snapshots.Write` with the arguments from before snapshots were streamed, and does not compile. A copy with that call adapted passes.
