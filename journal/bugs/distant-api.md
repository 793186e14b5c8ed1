# What a distant validator's API accepts reaches no block

**Found by** a language-model tester, on ten real validators behind a delaying proxy.

**How it showed.** One middle had a round trip of 1.3 s, and was excluded. Three `registrar enrol-key` commands through its API had no result in 100 s each; at 0.3 s each took 10 s.
Its mix key stayed at generation 2, while the others reached 8.

**Cause.** A validator that is not a routed exit hands off at half of `handoff_offset_ns`, whatever its round trip, and no builder waits for it. Its transactions and actions arrive too late at every height, and an excluded validator does not propose.

**Fix.** Neither needs a mix delay, so both leave when the plan arrives ([distant-members.md](../distant-members.md)).

**Test.** `TestTransactionOfADistantValidatorReachesABlock`.
