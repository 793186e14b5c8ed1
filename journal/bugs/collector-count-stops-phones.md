# A huge `collector_count` stopped every 32-bit phone

**Found** by a language model that reviewed 0.5.0, with a unit test.

**How it showed.** Validators accepted a value above 2^31. A 32-bit phone could not decode that roster change, and so could follow no later one.

**Cause.** It was the only `int` among the parameters without an upper bound.

**Fix.** From format 6 on it is at most 1,024, and the upgrade lowers a larger value. A network that has already set such a value stays unreadable for those phones.

**Test.** `TestCollectorCountFitsA32BitPhoneFromFormat6`.
