# A phone polled validators whose removal it had verified

**Found by** a language-model tester with a packet capture.

**How it showed.** In its second outage, a phone sent status requests to 11 of 24 removed addresses within 25 slots.

**Cause.** The list of members that a search has not asked yet outlasts the search. Only a roster change from a lookup cleared it, and not one from the entry's frames.

**Fix.** The list carries its roster epoch, and is drawn anew when that differs. No other code clears it.

**Test.** `TestSearchAsksOnlyMembersOfTheLatestRoster`.
