# After a peak, no balance check was answered

**Found by** two language-model testers, with real processes, default parameters and no fault.

**Symptom.** After 16 blocks of 30,000 payments, 80 phones of each exit read their incoming payments. From then on neither they nor phones that only checked a balance got an answer, on idle cores and with empty blocks.

**Cause.** A guard sent a round's answers together, after it had decoded up to 96 blocks for their pages. That bound counted blocks and bytes, but the exits wait for half a second. So every answer was late, nothing was kept, and every
phone repeated its query. An exit's own answers read blocks in the same way, on the mixer's goroutine. No phone of the benchmark read its payments after a peak.

**Fix.** Answers use only memory, and [pages are loaded beside them](../page-index.md) from an index. That entry has the options that were dropped, and the measurements. `scenarios/readers.toml` has such readers.

**Cost.** An exit takes 14 ms and about 1 MB of disk for each peak block, up to 4 GiB. A guard answers 9 ms later. A page whose blocks have no index, as after a restart, can take a further packet.

**Tests.** `inprocess.TestSlowBlockReadsDelayOnlyTheirOwnPage`, in which a balance took five slots before the fix; `state.TestBlockIsDecodedOnceForAllPages` and its neighbours; the tests of `blockindex`.
