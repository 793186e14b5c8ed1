# The end-to-end test of the history failed under load

**Found by** a language model's run of `TestEndToEndHistorySurvivesLossesReplacementsAndDamage` at a load average of 280. Its output was not kept.

**Cause.** The test damaged the first segment after five payments, and validators delete that segment from block 31 on. With the payments delayed to block 50 it failed with
`no file matches`. By reading, its check that the first segment is gone could also run early: `WholeCount` counts every file that the last survey saw, damaged or not, but omits a segment that is unsurveyed or was fetched since.

**Fix.** The faults hit the segment that is open after the payments, as soon as it is complete. That is the first one on an idle machine. The test then waits until every segment
with an early payment is deleted on each member, not only the first. It passes with that delay and without it. The product is unchanged.

All members share one timeout for that step, as before. The files are still polled: the status is a count from the last survey, so no value of it implies that a given file is absent.
