# A member of the abandoned chain stops validators that hold no matching approval

**Found by** a language-model tester, on real processes. Open.

A member that was down during "After a fork" started with its old `data/`. Validators of the chosen chain exited with `the chain has forked`:

| who | cause | test |
|---|---|---|
| All, after one more ordinary restart | `hasAbandonedOtherChains` holds only for the last restart block | `TestKnownIssueLateMemberOfAnAbandonedChainStopsTheOthersAfterASecondRestart` |
| One whose operator approved after the quorum | The approval is refused with `restart is complete`, so `abandon-height.bin` is not written | `TestKnownIssueLateMemberOfAnAbandonedChainStopsALateApprover` |
