# Sessions outlived their token authority, and not their slots

**Found by** language-model testers (privacy 3, and a lead on long block intervals).

**How it showed.** A wallet still paid 45 blocks after its token's authority was revoked. Separately, with slots of over 35 s, sessions expired between two packets.

**Cause.** The authority was checked only in the handshake. The idle timeouts were constants.

**Fix.** A session remembers its authority, and ends at its next datagram, frame or timer once the ledger no longer lists it. The idle timeouts are at least 3.5 and 4.5 slots.

**Cost.** An entry reads the list of authorities up to ten times a second.

**Tests.** `phonelink.TestSessionEnds/revoked_authority` and `inprocess.TestSessionOutlastsSlotsOfAMinute`. `revoked-authority-session.sh` passes.
