# A short DNS outage at the start cost 30 s

**Found by** a language-model tester: the first block came 27.6 s after names resolved again.

**Cause.** Failed lookups were repeated at the interval of successful ones.

**Fix.** A name without any address is looked up each second. The tester's script then gave 5.8 s.

**Test.** `TestNamesAreResolvedSoonAfterAnOutageAtTheStart`.
