# An interrupted `create`, `wipe` or enrolment could not be repeated

**Found by** language-model testers, with a full disk and with SIGKILL (wallet 11, privacy 7, money 18).

**Symptom.** `restore` said "not empty" while `wipe` said "no wallet", and `genesis.json` stayed. After a failed save, `FinishEnrolment` said "already
accepted" and stored nothing.

**Cause.** Each step had states in between that nothing recognised, and the credentials changed in memory before they were saved.

**Fix.** The key file is written after everything else, and is erased first. The store's directory is created first and removed last, so it marks
whatever an interruption leaves; `create` and `wipe` both accept that. Credentials change only after their commit.

**Cost.** `create` replaces a wallet that has lost its key file, which nothing could open.

**Tests.** internal/wallet/directory_test.go.
