# A removed validator kept its vote key

**Found** by a language-model tester. Two-thirds of a past roster's keys can certify a false chain for a phone that still
has that roster, and only a line in the guide had them erased.

**Fix.** A validator replaces the seed in `keys/identity.json` by its public key once that key was in an earlier roster, is not in the
latest, and a third of the latest has had a later block for two minutes. A key that waits to join was in no roster, and stays. The link key stays too, so the validator still starts and serves lookups.
`roster submit` refuses a retired key. That is no rule of the chain, since old blocks may hold a readmission; a validator that finds its
erased key in a later roster stops with an error.

**Erased on another chain.** Another language-model tester had the second chain of a fork remove the only holder of the first, which erased its key on that
transition. Now the validator's own blocks must have retired the key. The latest roster must also have the current format, since an earlier release may have
readmitted the key in a roster that an old disk lacks. `TestTransitionAboveTheLastBlockErasesNoVoteKey`, `TestRemovalIsFinalOnlyInTheCurrentFormat`.

**Reversed.** That left the key of a validator that was offline at its removal. A transition now suffices: see fault-model-limits.md.

**Limit.** No program can erase a backup, or the disk of a validator that never runs again. That remains an assumption.

**Cost.** A validator that was removed by mistake needs new keys.

**Tests.** `TestRemovedValidatorErasesItsVoteKey`, `TestValidatorKeepsItsVoteKeyWhileItWaitsToJoin`.
