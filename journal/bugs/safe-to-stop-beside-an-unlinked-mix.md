# "Safe to stop" counted a mix without a link to the next layer

**Found by** a language-model tester, on seven real validators.

**How it showed.** One of two middles had no link to the exits. The other said `Safe to stop: yes`, and after its stop 4 of 4 payments had no outcome in 120 s.

**Cause.** The members' reports of broken links counted only for the quorum.

**Fix.** The remaining mix needs a link to a mix of each adjacent layer.

**Rerun.** The tester's script passes.

**Test.** `TestLastMiddleWithALinkToTheExitsIsNotSafeToStop`.
