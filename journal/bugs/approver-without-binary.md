# An upgrade counted an approver that had lost its binary

**Found** by a language-model tester, on real processes of 0.5.0.

**How it showed.** One of six validators staged a release and was then restored from a backup. Its approval still counted, the network switched with 40 of 60 staged, and no block followed.

**Cause.** The binary was checked only at the approval.

**Fix.** A validator prevotes the upgrade's block only while it holds a binary with the right hash, and the proposer does not count a running approver that is not ready. An approver without the binary withdraws.

**What remains.** An approver that is down counts towards the four-fifths, but not towards the quorum. The switch from 0.5.0 is made by 0.5.0, and has the bug.

**Test.** `TestApproverWithoutItsBinaryDoesNotCountForAnUpgrade`.
