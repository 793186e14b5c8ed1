# An original with an overwritten key file stalls the upgrade

**Found by** a language-model tester, on four real processes. **Open.** It is the cost of [the fix for a refreshed backup](bug-refreshed-backup.md), and a18b39e does not have it.

**How it shows.** Two validators of 0.3.0 move with two passes of `cp -r`, a minute apart, and vote again. All four then stop and start this release. The two count as copies and refuse the approval. The others stay `intact`,
and so cannot confirm them. `--disk-is-current` completes the upgrade. After a move with one pass no flag is needed.

**Cause.** `hasOverwrittenKeyFile` holds for a write over a minute after the file's birth, whatever votes follow. Copies reply as stale, so a third of the stake withholds the quorum that makes the others trusted.
[The earlier entry](bug-restored-disks-fork.md#backups-from-before-the-upgrade) says that the flag is needed only if two-thirds are affected.

**Guide.** It, the changelog and `restart show` advise the flag only for a directory that was copied after its last vote, so none of them covers this operator.

**Test.** `TestKnownIssueOriginalWithAnOverwrittenKeyFileCountsAsACopy`.
