# Skipped slots counted as the phone's outage

**Found by** a language model, by reading, while it traced why payments stay open after an overload.

**Symptom.** A phone that sent in every eleventh slot lost its link for under two minutes, and then delayed its payment as after a long outage. By the code, slots of over 11 s need no lost link for that.

**Cause.** The wallet measured the time between two connected packets, and a turn can take 110 s.

**Fix.** Slots that the phone has skipped do not count, up to those of three turns. A phone without a link goes on skipping by its last share, so there must be a bound.

**Not fixed.** A wait of over two minutes for a first session still counts, although the entry defers the phone throughout. A deferral is not authenticated. If it counted as online time, whoever is on the phone's path
could hold the phone for an hour, release it, and find its account in the next block. A share is authenticated, and an entry can hold packets anyway.

**Tests.** `client.TestSkippedSlotsAreNoOutage`; `TestKnownIssueLongWaitForAnOverloadedEntryDelaysPayments`.
