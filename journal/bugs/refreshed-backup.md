# A refreshed backup of an earlier release counted as the original

**Found by** a language-model tester, on real processes.

**How it showed.** `cp -r` wrote the same backup twice, the second time just before the upgrade. A quorum later moved those backups into place. They were `trusted`, and plain approvals reverted an issue of 100.00.

**Cause.** The signing files had the birth time of the first copy, and the change time of the second, which is that of a last vote.

**Fix.** No validator rewrites `keys/identity.json`. It marks a copy if it was written after the start of the last block's slot, or over a minute after its birth.

**Cost.** An original whose key file was ever overwritten in place counts as a copy until the approval of the upgrade.

**Open.** `cp -ru` rewrites only the files that have changed, so no rule can detect its backup. Take a directory that was copied once and has then run until time t, and a backup that was made at the same instant and refreshed at t. Each file
has the same contents and birth time in both, and was last written at the copy or at about t. The first must be able to upgrade after all validators have stopped, and the second then does the same. A flag on every upgrade would only move that statement to the operator, who gives it
routinely. `TestKnownIssueIncrementalBackupOfAnEarlierReleaseIsNotDetected`.

**Test.** `TestRefreshedBackupOfAnEarlierReleaseIsACopy`. The tester's script passes with 0.3.0 and 0.2.0.
