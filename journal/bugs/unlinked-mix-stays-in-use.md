# A mix without a link to an adjacent layer stays in use

**Found by** a language-model tester, on seven real validators.

**How it showed.** One of two middles had no link to the two exits. 32 of 54 payments took over 15 s, and the longest was open after 99 s. One exit without a link to the two middles cost 32 of 72.
The status names the mix under `Degraded`. Without the fault it was 1 of 300.

**Cause.** A third of the stake must suspect a member, and the adjacent layer holds two sevenths. The mix passes its link test, since the other peers answer. Only an entry acts on suspecting most of the next layer.

**Fix.** The upstream end reports each such link, and phones avoid it ([cut-links.md](../cut-links.md)). A mix that reaches no member of an adjacent layer could instead report that it is not ready; that was not tried.

**Test.** `TestMixWithoutALinkToAnAdjacentLayerLeavesTheRoutes`.
