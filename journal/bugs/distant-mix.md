# A distant mix stayed in use and lost its replies

**Found by** a language-model tester, on seven real validators behind a delaying proxy.

**How it showed.** With one middle at a round trip of 0.8 s, 49 of 82 payments lost a slot or more, and the longest took 119 s. Every status said `ready`.
A worse link, of 1.2 s, cost nothing, since it was excluded.

**Cause.** Two limits left a gap. A batch waited 0.42 s per slot for a straggler, but only a round trip above 1 s excluded a mix. From about 0.87 s on, an exit's hand-off also missed the builders.

**Fix.** A mix is either excluded or awaited. Its allowance is at least 1.25 round trips, and a round trip above 0.8 s excludes it.

**Failed first.** The allowance alone cured middles, but an exit at 0.96 s still cost 48 of 101 payments a slot. The lower limit at first [broke pairs of distant mixes](two-distant-mixes.md).

**Rerun.** With a middle or an exit at 0.75 or 0.8 s, or an exit at 0.96 s, 3 of 925 payments lost a slot.

**Cost.** A faulty mix that lengthens its round trip delays the replies of each slot by up to 1 s, in place of 0.42 s. Validators between 0.8 and 1 s no longer mix.

**Tests.** `TestRepliesOfADistantMixAreNotLost`, `TestMixThatInflatesItsRoundTripAddsABoundedDelay`, `TestDistantMemberIsSuspectedBeforeItMissesBlocks`.

## Left open: no network time beyond 1 s

A validator discards each clock sample whose round trip exceeds 1 s, so after a start it never mixes. That matters only for the last running member of a layer: 4 of 4 payments had no outcome after 150 s.
A sample can be wrong by half of its round trip, which would then be a large part of the 1.2 s for all hop delays. [network-time-over-slow-links.md](../network-time-over-slow-links.md) has the fix.
