# Restored disks certified a second chain

**Found by** language-model testers, on real processes. Three of four validators were restored from backups, and reverted a confirmed
payment: with the fourth down, restored too, or running as a later member. So did restored keys after `init` and `genesis install`, and
one old copy among a restart's approvers.

**Cause.** Any quorum of probe replies completed the start-up check, so old disks confirmed each other. A later member had no link to
them. `keys/unused` was an empty file.

**Fix.**
- A disk is confirmed by a trusted third, or by every member after 6 s, in which a later member presents its roster (bugs/later-rosters.md).
- `keys/origin` records inodes and birth times. A file-level copy needs the trusted third, and is no witness until then.
- An unchecked disk may vote in a restart that its operator approves in that process. Stale validators follow it, and a known copy may
  approve, only with `--disk-is-current`. Without that flag, a power loss with one member gone and one disk lost could never be
  recovered: by its messages it equals the tester's case of one old copy among the approvers.
- The marker names its key. An unchecked validator answers no phone.

**Failed first.** Known copies replied as unchecked, and completed the quorum of one snapshot and one lagging validator; a language-model
tester forked that. It also forked a restore with `cp -a` over the old files, before change times counted, and a check that
ignored a peer whose signing state was above its lost blocks; that state's certificate is now a witness. The simulator showed that a late first start also has to wait for a later roster.

The same tester found that directories which are copied to their hosts, and first started after the genesis time, do not launch without
`--disk-is-current`. I let them launch once every member had replied. 88 of 29,887 seeds then accepted restored copies below saved blocks, so
I undid that. Copies that run by the end of the first slot do launch.

**The boundary.** Take two runs. In one, all validators lose power at time t. In the other they continue, and every signer of the next
block then returns to a volume snapshot of t. If no later member runs, all disks and messages are equal in both. A protocol that resumes in
the first run reverts the block in the second. The testers' case with all four restored passes only because it copies files. The same
argument covers a false
`--disk-is-current`; and a plain approval by a quorum of snapshots. `TestKnownIssueApproverWhoFalselyClaimsACurrentDiskRevertsBlocks` shows the false claim.

**Cost.** After over two-thirds of the stake stops at once, the chain needs every member, and 6 s from their starts, or a restart. One
silent faulty member can force that restart. Moving a third of the directories during a power loss needs one too.

**Tests.** `replica/restored_test.go`, `replica/knownissue_test.go`, `node/origin_linux_test.go`, and the simulator's `rollback` check. Seven
tests required blocks after a power loss with one member down. That member now answers the probe first, with no height and no witness.

## Change times decided wrongly in both directions

A later language-model tester showed that `chmod -R 700` after a restore with `cp -a` hid it, and that a `chown -R` or `cp -al` which
changes nothing marked a stopped directory as a copy. `rsync --inplace` skipped the constant marker, and so was never noticed.

**Fix.** Change times are no longer read. `data/origin.marker` holds its own inode and birth time, and a new file replaces it after each
block and at a stop. A restore either creates a file or writes an earlier file's identity into the present one. The marker needs no
other file to be valid, so no crash leaves a mismatch, and its name always exists, so a backup of a running validator has it. Rotating
names would lack both. It also holds the signing height, for a backup from before there was a marker. `keys/origin` now records
`keys/unused` in place of the identity file, whose restore in place only its change time had shown.

On four processes, backed up while they ran and killed two blocks later, all became copies after `cp -a` with `chmod -R`, `tar --overwrite`,
and `rsync -a` with and without `--delete` and `--inplace`. After `cp -al`, `chown -R`, `chmod -R` and `mv` they resumed.

**Limits.** A backup and a SIGKILL within one block leave the same marker; that is a rollback within the open height. Without birth times
the inode's generation is recorded (`TestRestoreIsDetectedByBirthTimesOrGenerations`). A file system with neither may reuse the inode, and only the change time then differs from an
original's. Reading that failed as described above (`TestKnownIssueRestoreWithoutBirthTimesIsNotDetected`, with an imitated `statx`).

**Cost.** Two fsyncs a block, on their own goroutine.

**Tests.** `TestNewModeDoesNotHideARestoreInPlace`, `TestUnchangedModeAndHardLinksMarkNoCopy`, `TestInterruptedFirstRecordMarksNoCopy`,
`TestKeysFromBeforeTheInstallationAreACopy`, `TestSigningStateBelowARecordedHeightIsACopy`, `inprocess.TestRunningValidatorOutdatesItsBackups`.

## Snapshots from before the launch

For a day after the genesis time, a quorum of keys that had never signed confirmed each other. A quorum that returned to volume snapshots
from before its first vote looks the same, and started again at block 1. The day is gone: after the first slot, height 0 has the rule of
every other height. **Cost:** a network whose quorum starts late needs every founder, or a restart.
`TestVolumeSnapshotsFromBeforeTheLaunchRevertNoBlock`, `TestLateLaunchNeedsEveryMemberOrARestart`.

Copied directories that first start after that slot stay refused (`TestKnownIssueCopiesThatStartAfterTheGenesisTimeDoNotLaunch`). Their
files, clocks and messages equal those of a network that ran and was then restored everywhere from the same copies.

## Witnesses of an open height

They were only in memory, so a validator that was rolled back within a height voted there again if its peers had restarted too. They are
now saved 0.75 s after a change, if the height is still open. A vote that is younger at a power loss is like one that was still in the
network, which nobody can witness; a lock on it is in its holder's signing state at once. Only the next height's votes are saved: a
vote of another chain, far above the tip, would otherwise keep its signer stale after the recovery from a fork. **Cost:** at most one fsync
in 0.75 s. `TestPowerLossOnAllKeepsTheWitnessesOfAnOpenHeight`; the younger vote is `TestKnownIssuePowerLossOnAllErasesARecentWitness`.

**Failed attempt.** With a delay of 0, a vote that was 500 ms old was kept, but those of 0 and 1 ms were still lost, and each new witness costs an fsync. No delay removes the case. Take a power loss just before the vote, and one after
it is sent and before any peer has stored it. With the voter's disk returned to before the vote, all disks are equal in both, and the voter must be able to vote in the first.

## Backups from before the upgrade

A language-model tester unpacked archives of 0.3.0, which have no origin files, approved the upgrade again and reverted a payment. Later testers did so with a plain
`cp`, and with `rsync -a --inplace --delete`, which removes the origin files and keeps the birth and modification times. The same tester restored backups into new directories and
ran the guide's `chown -R`; the recorded `keys/unused` exposes that (`TestBackupInANewDirectoryIsACopy`).

**Failed first.** A signing file that was modified before its birth marked a copy. That caught only archives.

**Fix.** No tool can set a change time. A validator's write leaves it equal to the modification time, and the older signing file is written only by a vote, so soon after the
last block's slot. Both files are older than that slot. Any other times mark a copy. A directory that passes gets its origin files when its operator approves the upgrade.
I first wrote them at the first start. A language-model tester then went back to 0.3.0, which never replaces the marker, and a restore in place passed
(`TestEndToEndEarlierDirectoryGetsItsOriginFilesOnlyAtTheApproval`).

**Cost.** Such a directory also counts as a copy after `chown`, `chmod` or a hard link between its last vote and that approval, with a clock that was over two slots and 15 s ahead, or if its
chain had failed rounds for that long. The upgrade needs `--disk-is-current` if two-thirds of the stake is affected, or [a third if all validators stop together](overwritten-key-file.md). `localnet` passes it.

**Boundary.** If the clock shows the time of the last block during the copy, contents and times equal an original's, and no check can tell them apart
(`TestKnownIssueCopyOfAnEarlierReleaseUnderASlowClockIsNotDetected`).

**Tests.** `TestArchiveOfAnEarlierReleaseIsACopy`, `TestCopyOfAnEarlierReleaseWithNewTimesIsDetected`, `TestBackupOfAnEarlierReleaseThatIsRestoredInPlaceIsDetected`,
`TestStartAndUpgradeOfAnEarlierDirectoryMarkNoCopy`.
