# The pool kept a revoked signature in place of a valid one

**Found by** a language-model tester, from reading.

**Symptom.** A proposal that another approver signed again after a revocation was ignored for up to six blocks by the validator that held the first copy.

**Cause.** An office transaction's ID does not cover its signatures, and the pool kept the first copy of each ID.

**Fix.** A copy with other bytes replaces it, since it was checked later.

**Cost.** None.

**Test.** `TestPoolTakesTheCopyThatReplacesARevokedSignature`.
