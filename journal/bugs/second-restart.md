# After a second restart within a minute, a validator mixed after 58 s

**Found by** a language-model tester, on real processes. The operator guide promises 15 s.

**Cause.** Peers keep suspecting a validator that misses a heartbeat twice in six slots. They counted the failures of its earlier processes.

**Fix.** A heartbeat from a new process, which the link's handshake identifies, clears those failures. In the tester's script, the two restarts were then ready after 7 and 8 s.

**Cost.** A validator that keeps crashing returns to the routes after each start, and so costs its share of the packets a slot each time.

**Test.** `TestOnlyFailuresOfOneProcessProlongASuspicion`.
