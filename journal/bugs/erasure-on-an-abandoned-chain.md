# Keys that were erased on the abandoned chain prevent "After a fork"

**Found by** a language-model tester, on real processes. Open.

Before a fork was noticed, the second chain replaced two of four members, which erased their vote keys two minutes later. Their approvals for the first chain
were then refused, and the other half of the stake is no quorum. The guide also has operators erase every backup of those keys.

**Cause.** `isRemovalFinal` takes the validator's own blocks as final.

**No fix exists** that keeps the erasure. Take two runs that are equal until the validator erases its key, at whatever delay. In one its chain continues, and in the other the first
chain's holder then returns and the operators choose that. The validator has had the same input in both, so it erases in both or never. Phones and the office accept the restart
block only from a quorum of the chosen chain's last roster, so no recovery can do without those keys. Never erasing brings back bugs/retired-vote-key.md in every network, to end a
stall that needs a fork. A longer delay only moves the boundary, and operators stop a removed validator once it is safe to stop, which would then keep its key.

**Test.** `TestKnownIssueKeysErasedOnAnAbandonedChainPreventTheRecovery`.
