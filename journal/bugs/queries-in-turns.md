# While phones took turns, no query had a result

**Found by** a language-model tester, with 1,800 phones at an entry that served 557.

**Symptom.** After 24 slots, most balance checks, arrivals and restored wallets had no result, although payments were confirmed and every answer arrived.

**Cause.** A guard answers from the block before the packet's slot. An overloaded entry sent only the slot's own header, and below a share of 0.38 no phone sends in two consecutive slots. So no phone could verify its answer.

**Fix.** A phone that has skipped the previous slot also gets that block's header. The entry cannot tell a query from cover, so every such phone gets it.

That alone left 16 of 40 restored wallets without an outcome after 24 slots. A packet never depends on the previous packet's reply, so each step of a query took two turns. That rule exists because the reply may still be on its way,
and after a skipped slot it has had as long as usual. The wallet now counts a skipped slot as a packet. A confirmed payment is then no longer repeated in the next turn either. Exits that miss the repeat can guess that the phone takes turns, which its slots already show; the audit models neither.

**Dropped.** Sending it in every second turn halves the cost, but a first part without its header wastes the next turn too. Turns of two slots need no header, and double the gaps.

**Cost.** The frame takes about 200 B. An entry that its uplink limits admits up to 15% fewer phones while they take turns: 14 of 32 groups at twice its capacity, where it admitted 16. The limit by CPU time is unchanged, so its phones take somewhat more than half of the core.

**Tests.** `client.TestQueriesAreAnsweredWhilePhonesTakeTurns`, `client.TestReplyChangesThePacketAfterASkippedSlot`, `mix.TestTurnsAndTheirHeadersFillTheCapacity`.
