# Retransmissions left no room for the search for a backup

**Symptom.** `TestQuarterOfALayerFailsWithAtMostOneLostSlot/entries_at_1s` failed in 7 of 126 runs at e01b21e8: one phone lost three or more slots in place of one.
The first guess was a change to deferrals of the same day, but 7fc33637, which lacks it, failed in 3 of 46.

**Cause.** The entry died just after that phone's frame, and the phone's next datagram was a probe. It retransmitted the probe and then its payload packet, which spent its
[byte budget](../phone-byte-budget.md) before the search began. The budget then refused the status requests to the backups in all of the first rounds, so the phone reported that the network was down and polled slowly.
The loss of a slot also rules a phone out for that block's payments.

**Fix.** The status requests of the first three rounds are always sent, and counted as far as they fit, like the retransmissions before them. They are ten datagrams of 42 B, or 8% of the budget, and an answer leads to a handshake that was already exempt.
Counting fewer of the retransmissions would do the same, but the room for the search would then depend on their times.

**Test.** `TestSpentBudgetDoesNotDelayAFailover` fails without the fix. The test that found the fault is unchanged.
