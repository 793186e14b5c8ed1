# A cold start still held payments for up to an hour

**Found by** a language-model tester, who started 4,500 phones at once at an entry that serves 557.

**Symptom.** 78 of 300 payments were held back for 5 to 59 minutes, although [a deferral already counted as a link](overload-delays-an-hour.md). Their phones had waited 34 to 71 s for a session.

**Cause.** A wallet takes 30 s without a session or a deferral for a start without a link. Those phones had neither, probably because a full uplink drops deferrals too. The other validators' answers to their polls did not count.

**Fix.** Any validator's answer shows the link, so the outage counts from `Open`. It is no more authentic than a deferral, and the same argument applies: whoever can send one could also let a handshake pass.

**Test.** `client.TestWaitForASilentEntryCountsFromOpenIfOtherValidatorsAnswer`.
