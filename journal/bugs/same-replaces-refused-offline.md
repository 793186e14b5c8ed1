# An offline second approver was refused with the same `--replaces`

**Found by** a language-model tester, on four validators.

**Symptom.** A row was reversed, and a correction removed it. Both approvers of the next correction passed `--correct --replaces`, the first online and the second offline. The second was refused, although the guide says to give both the same command.

**Cause.** The first approver signs the ledger's rows, which keep the reversed one. `compareProposal` allows for that only online.

**Control.** If the file keeps the reversed row, or under 0.3.0, both sign.

**Fix.** An online first approver keeps the salt of the proposal in `--replaces`, as an offline one does. An offline second approver whose proposal has that salt accepts the ledger's rows as the base.

**Test.** `TestOfflineSecondApproverMayRepeatTheFirstOnesReplacesFlag`. It replaces an expected failure whose hand-made proposal had no salt.
