# A roster change removed the last intact copy of old blocks (A3)

**Found** by language-model testers of recovery and of the core, on real processes (recovery 3 and 5, core 6).

**How it showed.** With the block logs of three of four validators truncated, the fourth was removed without a refusal, and about 100
blocks were lost. A removal that was accepted during a halt took effect after the others had lost their logs. A truncated segment was
never repaired, and the status showed nothing.

**Cause.** A copy was an index entry, not data that had been read. And the check was a step of the command, while the change stayed
pending without a limit.

**Fix.** Three rules.

1. A record that is known to be damaged is missing (`store/damage.go`). The backfill and every claim already use that word, so the
   scrub's own repair loop was deleted. The scrub now covers every whole block, the incomplete segment too.
2. A removal counts only what members have read back since it was submitted (`kindScrubbedSurvey`). "Scrubbed within a day" would have
   been cheaper, but passes any damage of that day.
3. A removal is offered for two slots after each successful check, and never during a halt (`node/rosterchange.go`).

A check by every voter was not built: `--skip-history-check` is not part of the signed change, so a network that had lost a block could
never remove a member again.

**Cost.** A removal waits while each member reads its history in the idle 35% of each slot. By arithmetic at 150 MB/s, twice 9 minutes
for a year at the design load; it was not measured at that size. Members of 0.3.0 do not answer, so a removal waits for their upgrade.
Each whole block is read once a day.

A language-model tester of this fix found that a removal never ended if the peers read for longer than a slot: the repeated request
kept its age, so they started again each time (`TestRosterCheckEndsAlthoughPeersReadForManySlots`).

**What remains.** A proposer that has received the change can include it after a halt that begins within those two slots. That equals a
loss just after the removal.

**Tests.** `TestCopiesThatWereDamagedAfterTheLastScrubDoNotCountInARemoval`, `TestTruncatedAndCorruptRecordsAreMissingUntilTheyAreReplaced`,
`TestRemovalThatWasApprovedBeforeAHaltWaitsUntilTheHistoryIsRepaired`.
