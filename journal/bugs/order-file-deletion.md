# A restart waited minutes for the deletion of the order file

**Found by** a language model's run of `promise-check.toml` at 008f56f. The fix of [the records' memory](order-record-memory.md) had caused it.

**How it showed.** Of 110 killed validators, 38 logged their start about 90 to 210 s after they were started again. The processors were half idle, and the rest of
their time was spent waiting for the disk. Blocks stopped for up to 105 s. Stopping the 240 validators took nine minutes.

**Cause.** The order file is sparse, and each account with 16 payments had its own page in it: 105 MB in 21,000 extents. A start and a stop each deleted it.
This file system (ext4 without a journal, mounted with `discard`) discards each extent before the call returns. As a control, one such file
took 13 s to delete, beside other work. That alone almost uses the 15 s in which a restarted validator must mix.

**Fix.** A stop leaves the file, and the next start overwrites it in place (`vfs.ScratchPool`). Its old contents do no harm, since only records
with a checksum in memory are read. A generation is also first written at 64 records, not 32, since the earlier write saved no memory.

**Rerun.** In the same scenario at a18b39e the processors waited for the disk for 0.1 cores on average.

**Tried on paper.** Extents in the order of their allocation give a dense file, but a snapshot would then need 120,000 random reads on a host without page cache.
Filling the holes writes 384 MB at the first payout.

**Failed first.** A language-model tester made one sector of the kept file unreadable, and every start then failed at its write. A file with a failed write is now deleted.

**Cost.** The file stays on disk while the validator is stopped. A sector that has gone bad in it stops the validator once. Installing a peer's snapshot still deletes the previous file.

**Tests.** `TestRestartReusesTheOrderFileAndIgnoresItsContents`, `TestRecordsAreWrittenOnlyOnceThatSavesMemory`, `TestScratchFileIsKeptOnlyWithoutAFailedWrite`.
Without the check of `hasFailed` in `Close`, the last one fails: the file is left after the failed write.
