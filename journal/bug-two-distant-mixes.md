# Two distant mixes stay in use and do not wait for each other

**Found by** a language-model tester, on seven real validators behind a delaying proxy.

**How it showed.** A middle and an exit each had a round trip of 0.44 s to the others, and so 0.88 s to each other. 30 of 146 payments took over 15 s, and up to 40 s, while every status said `ready`.
An entry and a middle cost 21 of 164. With 0.76 s between the two it was 0 of 199. Before [the limit fell from 1 s to 0.8 s](bug-distant-mix.md), 0.88 s cost 1 of 191.

**Cause.** Each suspects the other, and a batch does not wait for a suspect. One validator's stake excludes nobody, so phones still route through both.

**Open.** No fix was tried. A batch could wait for a live member whose only fault is its round trip.

**Test.** `TestKnownIssueTwoDistantMixesOfAdjacentLayersLoseTheirReplies`, which is expected to fail.
