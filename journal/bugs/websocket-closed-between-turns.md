# WebSocket phones lost most of their turns

**Found by** a language-model tester, at an entry with eight times its capacity.

**Symptom.** 135 of 185 packets over WebSocket were late, each on a new TLS connection.

**Cause.** Both ends closed a connection after 45 s without a message. A phone that takes turns is silent for up to 110 s, and the handshakes of a new connection exceed its packet's lead.

**Fix.** The timeout includes the slots that a phone may skip.

**Cost.** An unused connection stays for 145 s. The server already evicts idle ones at its limit. A proxy with a shorter timeout of its own still closes the connection.

**Test.** `tunnel.TestDatagramsShareOneConnectionUntilItIsIdle`.
