# An upgrade during an unfinished recovery of 0.2.0 halted the chain for good

**Found** by a language-model tester. Two of four disks were lost, and a third validator had signed the restart of 0.2.0. All upgraded and
approved, no block followed, and 0.2.0 could no longer read the last validator's signing state.

**Cause.** Those three may have certified that restart, so the halt is right. The approval, which closes the way back, was accepted all the same.

**Fix.** In an old format, an approval is refused while over two-thirds of the stake reports lost disks or unconfirmed copies. Only a copy may
still approve, which confirms it. `restart show` names that state in any format.

**Test.** `TestUpgradeWithoutAnIntactThirdIsRefused`.
