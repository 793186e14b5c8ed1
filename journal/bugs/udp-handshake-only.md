# A wallet stayed on UDP that passed only handshakes

**Found by** a language-model tester (client 6).

**How it showed.** Behind such a firewall, a wallet repeated handshakes at ten times its usual data and got no outcome in 48 slots, although TCP was open.

**Cause.** Any answered handshake counted as working UDP.

**Fix.** Only an acknowledgement does. After two UDP sessions in a row without one, a search uses only the fallback for a slot, and the return to UDP waits 360 slots.
With the tester's script, a new wallet's payment was confirmed after 73 to 85 s in three runs.

**Cost.** A slot more if TCP is blocked too, and an hour on WebSocket after a false alarm.

**Test.** `connection.TestPhoneFallsBackIfOnlyItsHandshakesPassOverUDP`.

**Not reproduced.** By reading, a faulty validator that answers over UDP can keep a phone from the fallback (known-mix 14). In a simulation where UDP reached only an entry that refused the token, the phone reported a connection after 18 slots, with or without an earlier session. Other answers were not tried, and the case has no test.
