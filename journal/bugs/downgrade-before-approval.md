# A validator could not go back before it approved an upgrade

**Found by** a language-model tester (operator 9).

**Symptom.** The new binary started once on a copy that was a few blocks old. Nobody approved a restart, but 0.2.0 then refused the signing state.

**Cause.** Noting that the disk was stale wrote the newest file format, whose only purpose is to keep earlier releases out of the restart rounds.

**Fix.** The file keeps the format of the chain's release until it records a restart round, whatever causes the write.

**Cost.** On a network of 0.1.0, the file names its vote key only from the approval on.

**Test.** `TestStaleStateKeepsItsReleasesFormatUntilARestartRound`.
