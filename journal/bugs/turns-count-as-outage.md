# Skipped slots counted as the phone's outage

**Found by** a language model, by reading, while it traced why payments stay open after an overload.

**Symptom.** A phone that sent in every eleventh slot lost its link for under two minutes, and then delayed its payment as after a long outage. By the code, slots of over 11 s need no lost link for that.

**Cause.** The wallet measured the time between two connected packets, and a turn can take 110 s.

**Tried, and undone.** In 9d855de4 skipped slots did not count, up to those of three turns. But a phone without a link goes on skipping by its last share. A new language-model tester showed that after real outages of 200 and 300 s,
all 40 phones of an overloaded entry sent their payments at the reconnection, where 37 of 40 others drew a delay. That identifies a phone, which is worse than a delay. A fix needs evidence of the link during the skipped slots, so the bug is open.

**Also open.** A wait of over two minutes for a first session still counts, although the entry defers the phone throughout. A deferral is not authenticated. If it counted as online time, whoever is on the phone's path
could hold the phone for an hour, release it, and find its account in the next block. A share is authenticated, and an entry can hold packets anyway.

**Tests.** `TestLongOutageOfAPhoneThatTakesTurnsDelaysItsPayment`, `TestKnownIssueBriefOutageBetweenTurnsDelaysPayments` and `TestKnownIssueLongWaitForAnOverloadedEntryDelaysPayments`.
