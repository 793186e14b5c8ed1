# A phone on WebSocket stayed offline for 40 s after an outage

**Found by** a language-model tester, who blocked UDP and cut the link for 38 s.

**Cause.** The byte budget reserved room for polls over UDP, which this phone's network blocks. The search's first rounds and those polls then left none for a poll over the fallback for most of a minute.

**Fix.** If the session used the fallback, everything else leaves half of the budget to its polls. Its status requests of the first rounds are exempt, as those over UDP are, and so is the one to its entry after a member has answered.

**Tried first.** The reserve alone took 20 s when the answered poll went to a member, since the request to the entry did not fit. It also delayed the failover from a dead entry.

**Result.** In simulated time, after 60 outages of 20 to 197 s, the phone was ready within 16 s.

**Cost.** Such a phone can exceed the budget in its first minute by the connection attempts to its entry and backups.

**Test.** `connection.TestPhoneOnTheFallbackResumesSoonAfterAnOutageOfAnyLength`.
