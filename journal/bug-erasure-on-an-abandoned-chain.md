# Keys that were erased on the abandoned chain prevent "After a fork"

**Found by** a language-model tester, on real processes. Open.

Before a fork was noticed, the second chain replaced two of four members, which erased their vote keys two minutes later. Their approvals for the first chain
were then refused, and the other half of the stake is no quorum. The guide also has operators erase every backup of those keys.

**Cause.** `isRemovalFinal` takes the validator's own blocks as final. It cannot know that they will be abandoned, so the fix may be a longer delay or a stated limit.

**Test.** `TestKnownIssueKeysErasedOnAnAbandonedChainPreventTheRecovery`.
