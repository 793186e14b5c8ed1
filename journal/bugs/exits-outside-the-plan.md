# Blocks omitted what an exit outside the plan held

**Found by** a language-model tester, on real processes.

| it showed | cause |
|---|---|
| An exit in reserve never rotated its mix key, and neither its API nor its `roster submit` took effect. | It handed off at the exits' time, and no builder waited for it. |
| With every exit degraded, payments stopped although blocks continued. | Phones then route through all exits, and the plan awaited none. |

**Fix.** The plan and the sender use one set, the exits through which phones route. Those are awaited, and every other validator hands off early. The status
of a layer without a healthy mix now says `payments may stall`, since its degraded mixes still carry them.

**Failed first.** The proposer still made its plan before a degraded exit's `Capacity` had arrived, so payments stayed stalled on real processes. It now waits for those
if no other exit delivers. The tester's four payments then took 9 to 19 s.

With one dead and one degraded exit, half of the packets still went to the dead one. Validators now do not exclude
the degraded members of a layer without a healthy one. Its four payments then took 9 s each.

**Cost.** A payment that a phone with an old header sends through an excluded exit waits for the next block. While no exit is live, blocks wait for the degraded ones.

**Tests.** `TestExitThatIsNotInUseHandsOffInTime`, `TestBlocksAwaitEveryExitIfNoneIsLive`, `TestLastRunningMemberOfALayerStaysInUse`.
