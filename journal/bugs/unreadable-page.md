# One unreadable sector made every start fail

**Found by** a language-model tester, with ext4 on a disk that fails reads of one sector until it is overwritten.

**How it showed.** A validator exited at every start with `input/output error`, for a sector in `signing.*`, in `witnesses.*` or at the end of the block log.

**Cause.** The kernel reads a page before it changes part of it. The tests' file system failed only the program's own reads.

**Fix.** A state file is written in whole pages. If a write or truncation of a block log segment fails with `EIO`, and a page that it changes in part is unreadable, that page is
overwritten with zeros and the change is repeated. Its records are then corrupt like any others: the validator fetches them again, and signs nothing while its signing state is above its blocks.

A record behind unreadable unindexed ones is found only by its index entry, so a crash could lose it after its append had returned. That entry now has its own fsync.

**Failed first.** Continuing at the next page destroys nothing, and passed the tests' file system. On ext4 under Linux 7.3, an extension by a truncation or a write also reads the old last
page, and failed. The tests' file system now does the same.

**Cost.** A read error that fails the kernel's read and the validator's, and would then have passed, destroys this validator's copy of the blocks in that page.

**Tests.** `TestStateFileOverwritesAnUnreadablePage`, `TestBlockLogContinuesAfterAnUnreadableLastPage`, `TestOpenBlockLogAppendsToAnUnreadableLastPage`,
`TestUnreadablePageAtTheEndOfTheIndexIsCleared`, `TestCrashAfterAnUnreadableLastPageLosesNoAppendedRecord`. The tester's script passes, and with enough free space for a backfill `storage verify` then finds no damage.
