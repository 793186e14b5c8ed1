# A flood from forged addresses blocked status requests and lookups

**Found by** a language model's [review](format-3-review-transport.md) (known-mix 13).

**How it showed.** While 1,024 hosts had requests waiting, a validator answered neither, so a phone with an old roster could not find the network there.

**Cause.** Only an initiation could return the cookie that the validator then requires.

**Fix.** Every request gets the challenge, and returns the cookie in its last eight bytes, which were padding. Old phones ignore the challenge and old validators the padding. A request accepts one cookie.

**Cost.** A round trip during a flood.

**Not attempted.** The item's other floods: TLS handshakes, empty continuation frames, the lead spread, and faulty mesh peers.

**Test.** `phonelink.TestForgedFloodBlocksNeitherStatusRequestsNorLookups`. Without the fix the phone gets no datagram.

**Two amplifications by a faulty validator** (known-mix 13 and 14).

| how it showed | fix | cost | test |
|---|---|---|---|
| False loss reports made a validator send its replies 5.4 times | Replies get the ratio of class 0: half of the new bytes, after 128 kB | Beyond a third of loss, further repairs wait for timeouts | `mesh.TestFalseLossReportsDoNotMultiplyReplies` |
| One lookup of a false transition transferred 134 kB | The phone verifies the block proof in the first chunk | One more pairing per long transition | `connection.TestFalseTransitionIsAbandonedAtItsFirstChunk` |

A validator can still append false bytes to the true proof of a change that the phone lacks, since no header holds that change's size. That ends with the first honest answer.
