# An offline second approver was refused with the same `--replaces`

**Found by** a language-model tester, on four validators. Open.

**Symptom.** A row was reversed, and a correction removed it. Both approvers of the next correction passed `--correct --replaces`, the first online and the second offline. The second was refused, although the guide says to give both the same command.

**Cause.** The first approver signs the ledger's rows, which keep the reversed one. `compareProposal` allows for that only online.

**Control.** If the file keeps the reversed row, or under 0.3.0, both sign.

**Test.** `TestKnownIssueOfflineSecondApproverIsRefusedWithTheSameReplacesFlag`, an expected failure.
