# `--replaces` let an offline `--repeats` cover an unseen payout

**Found by** a language-model tester, on four validators.

**Symptom.** Offline approvers signed week 3 with `--repeats` of week 2, without `--known-block`, and with `--replaces` of a draft that never executed. Week 2 was then signed again with another of their rows. Both weeks paid that row. A proposal of 0.3.0 does the same.

**Cause.** `CheckRepeatsKnown` exempts a correction that adds or changes no row. The ledger accepts any base for a payout without an approval, so that correction is a first approval, and adds every row.

**Control.** Without `--replaces`, and before that exemption, the proposal is refused.

**Fix.** The exemption is removed.

**Cost.** An offline removal of 0.3.0 that inherited `--repeats` must be signed again, and its rows stay payable until then.

**Tests.** `TestReplacingAnUnexecutedProposalNeedsAKnownHeight`, `TestOfflineRemovalOfVersion3IsSubmittedOnceSignedWithoutRepeats`.
