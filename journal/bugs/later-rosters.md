# A validator knew only the roster of its own disk

**Found by** language-model testers. A wiped member stayed at height 0 once no genesis member remained, or replayed 5 blocks a second with
under a third left. A recovery could not finish if the intact members had joined later. A removed validator called its removal pending,
and `localnet` waited for it.

**Cause.** Links, and the stake behind claims, came from the roster of the last local block.

**Fix.** Validators send the phones' lookups to members without a link. The requested epoch shows what the sender holds, so a recipient that
is behind asks back, with a datagram of the same size. With a later transition a validator abstains, and links to both rosters. Later
members get vacant IDs, because IDs are reused. A transition that was stored before its block decides that height.

Rejected: reacting to unknown handshakes (an 800 B request for 116 B), and switching to the latest roster alone (removed members may be the
only sources). A replay of over 30 s now also tries single peers' snapshots, so slow sources cannot suppress them.

**Still open.** Each false snapshot offer of a faulty peer can cost a minute.

**Cost.** At most 64 kbit/s of lookups, in the lowest class, while a member is unreachable or the validator abstains.

**Tests.** Package `rosterlookup`, `TestWipedMemberTakesTheSnapshotOfALaterRoster`, `TestStoredTransitionDecidesItsBlock`,
`TestSlowBlocksDoNotSuppressASinglePeersSnapshot`, `TestRemovedValidatorLearnsOfItsRemovalAndWaitsForTheHandover`, and the simulator's turnovers.
