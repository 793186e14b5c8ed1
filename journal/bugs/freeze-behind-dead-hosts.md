# Unreachable validators delayed a freeze

**Found by** a language-model tester: with the hosts of the first two listed validators down, a freeze took three blocks in place of two.

**Cause.** A command tried the addresses in turn, each for the handshake timeout of 10 s.

**Fix.** If the first has not answered after a second, all others are asked, and the first to answer is used.

**Cost.** One more request per command with several addresses. If none is reachable, the error comes up to 10 s later.

**Test.** `TestUnreachableHostsDelayAConnectionByLessThanHalfABlock`.
