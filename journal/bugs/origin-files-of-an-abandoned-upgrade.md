# Origin files of an abandoned upgrade hid a later restore

**Found by** a language-model tester, by reading. Reproduced on four real processes.

**How it showed.** The operators upgraded, restored their backups of 0.3.0 with `rsync -a --inplace` and without `--delete`, and ran 0.3.0 again. A later backup was restored in the same way, or with `--delete`. The disks were
`trusted`, the second upgrade was approved, and an issue of 100.00 was gone. A start of this release right after the first restore was not affected: the marker's signing height exposes it.

**Cause.** The origin files remained, 0.3.0 never replaces the marker, and its chain passed the marker's height. The [check of the file times](restored-disks-fork.md#backups-from-before-the-upgrade) ran only without origin files.

**Fix.** It also applies whenever the stored chain has an old format and the signing state is in an ordinary round. Only an earlier release votes there. The change can only mark a disk as a copy, which withholds trust.
Both restores are now refused, and without the second restore the upgrade needs no flag. Another tester reached the same state by approvals that expired, and that script passes too.

**Cost.** One block is read at each start. Such a directory counts as a copy after `chown` or `chmod`, as one without origin files does.

**Open.** If the later backup is taken during an unfinished restart of 0.3.0, its signing state equals that of an approver of the upgrade. I applied the check in the restart rounds too. That detects it, but the approval's own
write then makes every approver a copy at its next start, and `TestRestoredFileTimesMarkACopyOnlyBeforeTheApproval` failed. A power loss during any upgrade would need `--disk-is-current`, so I left it out:
`TestKnownIssueBackupOfAnUnfinishedRestartBesideOldOriginFilesIsNotDetected`.

**Tests.** `TestRestoredFileTimesMarkACopyOnlyBeforeTheApproval`, `TestEndToEndOriginFilesOfAnAbandonedUpgradeHideNoRestore`.
