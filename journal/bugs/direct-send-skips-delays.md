# A payment that was sent directly left at every reconnection

**Found by** a language-model tester, on real processes.

**How it showed.** The link failed just before `pay REQUEST --direct`. After 180 s, 4 of 4 payments left at the reconnection, which identifies the phone.

**Cause.** `IsSentDirectly` both made the phone send a code and exempted the order from all outages, for good. That covered the rest of a long list, and a later cancellation.

**Fix.** The call exempts the order only for two minutes, and not beyond a restart. Any later outage delays it like another payment. Each change of a waiting order also stores the online time,
since a code that was signed long ago would otherwise count the time since then as an outage, after a restart.

**Cost.** A call without a connection is delayed too, unless one follows within two minutes. After a new outage the user must send it again, or wait.

**Tests.** client/outage_direct_test.go. `TestOldRejectionIsProvenInSessionsOfOnePacket` relied on the exemption, and now calls `SendDirectly` after its offline time; its assertion is unchanged.
