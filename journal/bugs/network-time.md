# Network time kept a clock error for good (B2)

**Found** by a language-model tester of aging, on real processes (aging 1).

**How it showed.** Two of four validators rebooted, one after the other, each with a clock that was 10 minutes slow for 2 s. Certified
slots went back 10 minutes and stayed there. Two equal issues and an expired proposal executed, and enrolment stopped.

**Cause.** A validator read its wall clock once. Its peers took the median of those readings plus monotonic time, so every error
at a start, and every suspension of a host, lasted as long as the process, and they added up over months.

**Fix.** A heartbeat carries the sender's present wall clock. The round trip comes from local monotonic readings, which are stored
beside each timestamp, so a step between a heartbeat and its echo spoils no sample. The message is unchanged, and 0.3.0 reads it.
The ledger's side, that no rule assumes ascending slots, belongs to format 4 (format-4.md).

Network time can now step back whenever the clocks of half the stake do, so the replay filter may no longer assume that it does not.

| option | why not |
|---|---|
| A high-water mark of slots | After a step of 72 h ahead and back, the mixes refuse everything for 72 h |
| Slewing | The same step takes days to undo |
| All tags of a key's lifetime | No bound during a halt, and an fsync before each departure to survive a restart |
| **Ranges of used slots for each mix key** | Built. A slot whose tags are gone admits nothing. The file is written off the mix's path |

**Cost.** One small file write per slot. After a lasting step back by T, payments wait for T, or for the next rotation of the
mix keys; blocks continue, and the status says why. Wall clocks of half the stake that are wrong at the same time now move network time at once, where
before they had to be wrong at a start.

**What remains.** A mix that loses `mix-slots.json` and then sees a step back cannot know its used slots. A step back also
readmits device tokens that expired within it; the opposite rule would let one forward step expire every token for good.

**Tests.** `TestNetworkTimeFollowsCorrectedWallClocks`, `TestStepBackOfNetworkTimeAdmitsNoReplay`,
`TestNetworkFollowsStepsOfAllWallClocksAndConfirmsPayments`, `TestPaymentsResumeOnceTheUsedSlotsHavePassedAgain`.
