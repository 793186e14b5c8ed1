# The simulated operators approved an unplanned proposal

**Found by** the simulator, at seed 84453.

**How it showed.** `liveness at 11m51s: at height 72: a roster change has not executed`. Blocks were saved in every slot.

**Cause.** It is in the simulated operators, not in the product. A planned change of v3's stake executed at height 4, and v3 then changed its address. At height 6, a lagging member's motion
opened that change of stake again. It was valid, since its descriptor would restore the old address. The operators approved the oldest open proposal without reading it, and opened the next planned
change only if none was open. The simulator offers only the planned change to proposers, whereas a node offers each approved proposal. So that proposal stayed open, and nobody proposed the third change.

**Fix.** An operator approves the oldest proposal whose content is the next planned change, and opens one if there is none. The checks, the timeout and the random draws of a run without such a proposal are unchanged:
every planned change must still execute, now also while another proposal is open.

**Test.** `TestUnplannedProposalDoesNotBlockThePlannedChanges`.
