# A freeze waited for a bulk enrolment

**Found by** a language-model tester (record 7 of the second set).

**Symptom.** Through a validator with a 4 Mbit/s uplink that was enrolling 60,000 phones, a freeze took 5 blocks.

**Cause.** The pool ordered a hand-off by account, so enrolments came first, and the builder stopped waiting before the tail arrived.

**Fix.** Office transactions are handed off in the order that a full block admits them: role changes, then by size. The same script then took 1 block. It costs nothing.

**Test.** `TestPoolOffersAFreezeBeforeABulkEnrolment`.
