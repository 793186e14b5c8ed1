# A mix without a link to an adjacent layer stays in use

**Found by** a language-model tester, on seven real validators.

**How it showed.** One of two middles had no link to the two exits. 32 of 54 payments took over 15 s, and the longest was open after 99 s. One exit without a link to the two middles cost 32 of 72.
The status names the mix under `Degraded`. Without the fault it was 1 of 300.

**Cause.** A third of the stake must suspect a member, and the adjacent layer holds two sevenths. The mix passes its link test, since the other peers answer. Only an entry acts on suspecting most of the next layer.

**Open.** No fix was tried. A mix that reaches no member of an adjacent layer could report that it is not ready, unless it is the last of its layer.

**Test.** `TestKnownIssueMixWithoutALinkToAnAdjacentLayerStaysInUse`, which is expected to fail.
