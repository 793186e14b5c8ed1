# An online `--replaces` refused the second approver

**Found by** a language-model tester, as a lead.

**Cause.** An online first approver signs the ledger's rows, which include paid rows that the replaced proposal lacks. The second approver's equal command compared the file's rows with those.

**Fix.** If they differ, an online second approver derives the rows in the same way. An offline one cannot, and omits the flag, which the refusal names. There is no cost.

**Test.** `TestSecondOnlineApproverMayRepeatTheFirstOnesReplacesFlag`.
