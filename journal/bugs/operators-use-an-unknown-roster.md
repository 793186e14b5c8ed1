# The simulated operators used a roster that no honest validator knew

**Found by** the simulator's search of 100,000 seeds. Seed 86192 failed with `liveness at 12m54s: at height 2: no new block`.

**Cause.** In a network of four, the adversary alone committed block 2, which replaced it, and never started again. At that instant the processes of the three honest members ended.
They started at height 1 with unchecked disks. In a roster of fewer than 20 these need every member's reply, or an approved restart, so the halt is the
[documented trade-off](../../docs/guarantees.md#beyond-a-third-of-the-stake). The simulated operators approve in that case, but only if the roster has an adversary.
They tested the checker's roster, the one after block 2, which had none. So nobody approved.

**Fix.** They test the roster after the highest block that an honest node holds. Only the simulator changes.

The rule is as strict as before. The two rosters differ only while no honest node holds the latest roster change. A halt among unchecked disks still fails the run if
the roster that the honest nodes know has no adversary, and after the approvals every property and timeout still applies. In this seed, the restart commits the adversary's block 2 again, 23 s after healing.

**Rejected.** Testing each unchecked node's own roster would excuse a halt in which that node only fails to fetch the change from an honest peer.

**Test.** `sim.TestOperatorsApproveARestartIfOnlyAnAdversaryHoldsItsRemoval` runs the seed, which fails without the fix. Seeds 86000 to 87000 pass, with one more restart block than before (378).
