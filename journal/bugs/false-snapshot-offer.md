# A false snapshot offer delayed catch-up by a minute

**Found** by a language model that read the code. If no third offers one snapshot, single peers take turns, and a silent one kept its turn for a minute.

**Fix.** A peer's first three turns have 7.5, 15 and 30 s, and the later ones are as before. A false offer cannot be recognised before its
download ends, so each still costs a turn, and a peer that has offered during a long stall has its minute again. Doubling at every expiry
failed `TestSilentOfferDoesNotLengthenItsTurns`.

**Cost.** A source below 1 MiB/s needs up to three more turns.

**Test.** `TestFalseSnapshotOfferDelaysCatchUpBriefly`.
