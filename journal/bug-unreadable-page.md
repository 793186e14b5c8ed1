# One unreadable sector made every start fail

**Found by** a language-model tester, with ext4 on a disk that fails reads of one sector until it is overwritten.

**How it showed.** A validator exited at every start with `input/output error`, for a sector in `signing.*`, in `witnesses.*` or at the end of the block log.

**Cause.** The kernel reads a page before it changes part of it. The tests' file system failed only the program's own reads.

**Fix.** A state file is written in whole pages.

**Open.** The block log's last page is still changed in part, by the truncation at a start and by the next append. Overwriting it would destroy a record whose read error
may pass, and which may be the only copy. Continuing in another file needs a new layout of segments. Neither was attempted. The validator holds no wrong
state; it runs again with an empty `data/`.

**Tests.** `TestStateFileOverwritesAnUnreadablePage`, `TestKnownIssueUnreadableLastPageOfTheBlockLogPreventsAStart`.
