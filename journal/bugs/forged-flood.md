# A flood from forged addresses blocked status requests and lookups

**Found by** a language model's [review](../format-3-review-transport.md) (known-mix 13).

**How it showed.** While 1,024 hosts had requests waiting, a validator answered neither, so a phone with an old roster could not find the network there.

**Cause.** Only an initiation could return the cookie that the validator then requires.

**Fix.** Every request gets the challenge, and returns the cookie in its last eight bytes, which were padding. Old phones ignore the challenge and old validators the padding. A request accepts one cookie.

**Cost.** A round trip during a flood.

**Test.** `phonelink.TestForgedFloodBlocksNeitherStatusRequestsNorLookups`. Without the fix the phone gets no datagram.

**Two amplifications by a faulty validator** (known-mix 13 and 14).

| how it showed | fix | cost | test |
|---|---|---|---|
| False loss reports made a validator send its replies 5.4 times | Replies get the ratio of class 0: half of the new bytes, after 128 kB | Beyond a third of loss, further repairs wait for timeouts | `mesh.TestFalseLossReportsDoNotMultiplyReplies` |
| One lookup of a false transition transferred 134 kB | The phone verifies the block proof in the first chunk | One more pairing per long transition | `connection.TestFalseTransitionIsAbandonedAtItsFirstChunk` |

A validator can still append false bytes to the true proof of a change that the phone lacks, since no header holds that change's size. That ends with the first honest answer (`TestKnownIssuePaddedTransitionIsDownloadedCompletely`).
No rule of the phone can prevent it. The header commits only to the whole next roster, so until its last chunk a false change looks like a true one of that size. A phone that abandons it also abandons a true change
from the only validator that it reaches, and never connects again. A size in the header would be a new format, for a bug that costs only data.

**The item's other floods.**

| how it showed | fix | test |
|---|---|---|
| TLS handshakes took 2 Mbit/s outside the egress scheduler | Each connection first waits for 1,400 B of class 7 | `tunnel.TestConnectionsWaitForTheUplink` |
| Empty continuation frames were charged only their 6 B, and took 0.4 cores | The server charges every frame at its header, in place of the library's three hooks | `tunnel.TestSmallFramesUseUpTheReadRate` |
| A faulty peer filled the filter of recent initiations, so that each replay of an honest peer's got an answer | One filter per peer | `mesh.TestFloodOfInitiationsDoesNotMultiplyTheAnswersToAReplay` |

While higher classes fill the uplink, a validator accepts only one grant's worth of WebSocket connections per 250 ms. A flood of handshakes still takes up to a fifth of a core, which is its stated limit.

After 2 s of 8,000 initiations a second, one host counted as 7,900 waiting phones in the lead spread. The entry now counts only distinct devices with a valid token ([admission.md](../admission.md)).
