# A flood from forged addresses blocked status requests and lookups

**Found by** a language model's [review](format-3-review-transport.md) (known-mix 13).

**How it showed.** While 1,024 hosts had requests waiting, a validator answered neither, so a phone with an old roster could not find the network there.

**Cause.** Only an initiation could return the cookie that the validator then requires.

**Fix.** Every request gets the challenge, and returns the cookie in its last eight bytes, which were padding. Old phones ignore the challenge and old validators the padding. A request accepts one cookie.

**Cost.** A round trip during a flood.

**Not attempted.** The item's other floods: TLS handshakes, empty continuation frames, the lead spread, and faulty mesh peers.

**Test.** `phonelink.TestForgedFloodBlocksNeitherStatusRequestsNorLookups`. Without the fix the phone gets no datagram.

**Open, with expected-failure tests** (known-mix 13 and 14; no fix was attempted).

- A peer's false loss reports make a validator send its replies 5.4 times: `mesh.TestKnownIssueFalseLossReportsMultiplyReplies`.
- One lookup of a false transition transfers 134 kB: `phonelink.TestKnownIssueFalseTransitionIsDownloadedCompletely`.
