# The new `restart` commands accepted a validator that still ran the old release

**Found** by a language-model tester, between replacing the binary and restarting the service. With 0.1.0 `restart show` panicked. With 0.3.0
it promised format 4, and the approved process voted for a restart in format 3, which blocked the upgrade.

**Fix.** Both commands refuse a status without a vote key, which no earlier release sends. `status` refuses one before 0.3.0, whose
missing totals it showed as a lost quorum.

**Test.** `TestRestartCommandsRefuseAValidatorOfAnEarlierRelease`.
