# Accepted parameters halted the chain, or kept every mix key

**Found by** language-model testers (operator 3, record 3).

**Symptom.** The largest `answer_deadline_ns` admitted any hand-off offset, and no block followed, even after a restart. With `mix_key_epoch_blocks` of 3 or less no key was erased.

**Cause.** A sum in `Validate` wrapped. The key ring erased only after a grace period of three blocks, which such an epoch never left.

**Fix.** From [format 4](../format-4.md) each duration is at most two years. Older blocks keep their check, so that history still verifies, and the upgrade's restart block replaces
values that overflow. The ring erases all keys before the previous one during the grace period too. Refusing short epochs would not have helped a network that has them,
since the value is fixed by genesis.

**Cost.** None.

**Tests.** `TestParametersThatOverflowAreRefused`, `TestUpgradeRepairsParametersThatOverflow`, `TestEpochsWithinTheGracePeriodKeepOnlyThePreviousKey`.
