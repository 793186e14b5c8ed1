# An original with an overwritten key file stalls the upgrade

**Found by** a language-model tester, on four real processes. **Open.** It is the cost of [the fix for a refreshed backup](refreshed-backup.md), and a18b39e does not have it.

**How it shows.** Two validators of 0.3.0 move with two passes of `cp -r`, a minute apart, and vote again. All four then stop and start this release. The two count as copies and refuse the approval. The others stay `intact`,
and so cannot confirm them. `--disk-is-current` completes the upgrade. After a move with one pass no flag is needed.

**Cause.** `hasOverwrittenKeyFile` holds for a write over a minute after the file's birth, whatever votes follow. Copies reply as stale, so a third of the stake withholds the quorum that makes the others trusted.

**Why it stays.** Any rule that accepts this directory loses a detection. Take a directory that was copied twice with `cp -r`, and was then started and has run until time t. Take also a backup whose keys were copied at the same two instants,
whose `data/` was copied at that start, and which was refreshed at t with `cp -ru`. Each file has the same contents and birth time in both, and was last written at a copy or at about t. The key file's times
refuse that backup today, and a quorum of such backups would otherwise revert saved blocks. The original needs only a flag. No code was tried.

**Guide.** It, the changelog and `restart show` advised the flag only for a directory that was copied after its last vote. They now cover this operator.

**Test.** `TestKnownIssueOriginalWithAnOverwrittenKeyFileCountsAsACopy`.
