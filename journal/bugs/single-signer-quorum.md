# The simulator took a quorum of one member for a move

**Found by** the search of 100,000 seeds: 17247, 17317, 27293, 71387 and 97243 failed with `one signer of block N changed more than its address`.

**Cause.** The checker was wrong, and the product is unchanged. A simulated member sometimes signs a change of another member's address, which must be refused unless a quorum signs it.
In these seeds the signer alone held more than two-thirds of the stake: 20 of 29, 67 of 84, 11 of 15, 7 of 10 and 71 of 95. The [protocol](../../docs/protocol/chain.md) accepts any change that such a share signs, and
that member could also approve a proposal alone. The checker classified a change by its number of signers, and never added up their stake.

**Fix.** The checker computes the signers' stake itself. A single signer may change one address and nothing else, which must be its own unless the signer is a quorum.
The rule for a signer with two-thirds or less is the same as before. A change with several signers, which was not checked at all, must now have a quorum. No random draw changed.

**Tests.** `TestSingleSignerMovesAnotherMemberOnlyAsAQuorum` covers both sides of two-thirds, and `TestMoveSignedByASingleMemberQuorumIsNoViolation` replays seed 17247.
The five seeds and seeds 17000 to 17999 pass. With a planted bug that accepts any single signer's change, 8 of the first 100 seeds fail.
