# A kill during a start makes an original count as a copy at the upgrade

**Found by** a language-model tester, on four real processes. **Open.** It came with d5be69b; a18b39e upgrades without a flag.

**How it shows.** Two validators of 0.3.0 or 0.2.0 are killed at the fsync of `data/evidence.log.tmp`, start again and vote. All four later stop and upgrade together. Those two say that their directories are copies and refuse the approval,
so the chain stays halted until they pass `--disk-is-current`. The same follows if this release's first start is killed there, and the validator starts twice more.
No flag is needed after a kill just past the rename, with one affected validator, or if the validators upgrade one by one.

**Cause.** `vfs.replaceFile` reuses the temporary file, and truncates it. The empty log then has the birth time of the killed start and the modification time of the next, so `hasOverwrittenEmptyLog` holds.
[The fix that added this check](refreshed-data-backup.md) names the cost.

**Possible fix, not tried.** Removing the temporary file first would cure this release's starts. It cannot cure those of earlier releases. The changelog names the flag for this case. The check stays, since without it a restored backup reverts blocks.

**Test.** `TestKnownIssueOriginalWithAKilledStartCountsAsACopy`.
