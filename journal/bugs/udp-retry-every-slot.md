# A phone tried blocked UDP in every slot

**Found by** a language-model tester, behind a firewall that passes only handshakes.

**Symptom.** After an hour on WebSocket, the phone sent a status request of 1,232 B in every slot, which tripled its upload.

**Cause.** The wait of 360 slots after [such a firewall](udp-handshake-only.md) left the retry interval at 0, and each retry doubled that.

**Fix.** That wait sets the interval to its maximum of 32 slots.

**Test.** `connection.TestRetriesOfBlockedUDPStayRare`.
