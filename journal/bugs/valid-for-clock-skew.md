# An equal `--valid-for` was refused for a small clock skew

**Found by** a language-model tester, on four validators.

**Symptom.** Both approvers passed `--valid-for 720h`, and at least one was offline. The second signed at once with a clock 30 s behind the first's, and was refused.

**Cause.** `checkLimits` adds its tolerance only to the default validity.

**Control.** With equal clocks, two online approvers or no `--valid-for`, both sign.

**Fix.** Every validity has a tolerance: a seventh of it, and at most a day.

**Cost.** A proposal may outlast the second approver's `--valid-for` by that much.

**Test.** `TestEqualValidForToleratesClockSkew`.
