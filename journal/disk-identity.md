# The origin of a node directory, and volatile storage

## Problem

Three faults on real processes, found by a language model:

- `FS_IOC_GETVERSION` takes a C long. The code gave it 4 bytes, and bindfs wrote 8, so `init` crashed. Its error was ignored, so garbage became an identity.
- The check had two results. A failed system call made the directory an original. A file system that renumbers inodes at a mount made the
  original a copy, which halts the chain after a power cut.
- Under an overlay in memory, a power cut returned all four validators to their original files, inodes included. They lost a confirmed issue and said "ready".

Directories of 0.3.0 and earlier had no origin files, and 138 lines guessed a restore from file times. Five known issues were wrong guesses, in both directions.

## Decision

`CheckOrigin` has three results. A missing or damaged origin file, a missing signing file, or two known identities that differ make a *copy*. Otherwise any unknown
identity makes the directory *unchecked*, and the status gives the reason. An unknown identity is recorded as zero, so it cannot match later by accident.

| how to tell that inode numbers are stable | result |
|---|---|
| Compare birth times only | Not built: FAT stores them, and copying tools can set them there |
| A reference file that shows a renumbering | Not built: a copy of the whole directory renumbers it too |
| A list of unstable types | Not built: an unknown file system would halt the chain |
| **A list of stable types** | An unknown one loses only the detection of copies and the automatic resumption without every member |

The ioctl now has an argument of the right size, and only those types get it.

**A directory without origin files is a copy.** That deleted the guesses, and costs the operators of 0.3.0 or earlier one flag at the upgrade. The tests of the guesses
(13, of which four were known issues) played restores that differed only in file times. `TestDirectoryWithoutOriginFilesIsACopyUntilItIsRecorded` replaces them, since no time is read any more, and
`TestEndToEndBackupOfAReleaseIsACopy` restores a backup of each release on real processes.

## Volatile storage

| how to find an overlay's upper layer in memory | result |
|---|---|
| `upperdir=` in `/proc/self/mountinfo` | Not built: the path is relative in the reproduction, and outside the namespace in a container or after an initramfs |
| `write_bytes` in `/proc/self/io` | Not built: it is zero without task accounting, which would refuse a good disk |
| **Write a page, sync it, ask the kernel to drop it, and call `mincore`** | A page without another copy stays. Right for tmpfs, ramfs and ext4 below an overlay, with the layer unmounted from view |

A file system on zram or a RAM disk does write pages back, so it is found by its mount's source. An overlay or FUSE layer above it reports that mount's block and inode counts.
That part is tested with a substituted mount table, not with a real device. Memory below a loop device, a device mapper or a hypervisor is a limit.

Test networks pass a flag and not a key in `config.toml`, so a local network of an earlier release continues in a temporary directory without an edit.

## Old programs

Messages had optional trailers, the signing state kept an old format until the first restart round, and old blocks stayed whole until the upgrade, all so that two releases
could run together or an operator could go back. A chain halts for its upgrade anyway. The mesh's prologue now differs between releases, so no message is ever parsed by another release.
One comparison of `program_format` replaces three guesses about an old validator's status.

| deleted test | replacement |
|---|---|
| `TestArchiveOfAnEarlierReleaseIsACopy`, `TestCopyOfAnEarlierReleaseWithNewTimesIsDetected`, `TestBackupOfAnEarlierReleaseThatIsRestoredInPlaceIsDetected`, `TestRefreshedBackupOfAnEarlierReleaseIsACopy`, `TestRefreshedBackupOfTheDataDirectoryAloneIsACopy`, `TestNewTimesOfTheSigningFilesAloneMarkACopy`, `TestKnownIssueCopyOfAnEarlierReleaseUnderASlowClock…`, `TestKnownIssueIncrementalBackup…` | The two tests above: each of those directories lacks origin files |
| `TestStartAndUpgradeOfAnEarlierDirectoryMarkNoCopy`, `TestNewOrAppendedLogMarksNoCopy`, `TestLastSlotOfEachReleaseIsRead`, `TestKnownIssueOriginalWithAnOverwrittenKeyFile…`, `TestKnownIssueOriginalWithAKilledStart…` | The same two: such an original is now a copy by rule, until it is recorded |
| `TestRestoreIsDetectedByBirthTimesOrGenerations`, `TestKnownIssueRestoreWithoutBirthTimesIsNotDetected` | `TestRestoreIsDetectedByBirthTimesOrGenerationsAndOtherwiseUnchecked` |
| `TestKeysOfAnEarlierInitAreACopyOnceTheChainHasStarted`, `TestKeysOfAnEarlierInitOverANewInitAreACopy` | `TestKeysOfAnEarlierInitAreInstalledOnlyBeforeTheStart`, `TestUnusedMarkerDoesNotCoverRestoredKeys`: such keys are now refused |
| `TestUpgradeWithoutAnIntactThirdIsRefused` | `TestUpgradeWithoutAnIntactThirdDoesNotComplete`: the same disks; the refusal only kept the way back open |
| `TestValidatorOfAnEarlierFormatSendsNoTrailer`, `TestMessagesWithoutATrailer…`, `TestEndToEndEarlierDirectoryGetsItsOriginFilesOnlyAtTheApproval` | `TestEndToEndValidatorsAreUpgradedOneByOne`: one new validator beside three old ones, and then a second |
| `TestRestoredFileTimesMarkACopyOnlyBeforeTheApproval`, `TestEndToEndOriginFilesOfAnAbandonedUpgradeHideNoRestore`, `TestKnownIssueBackupOfAnUnfinishedRestart…` | None for the return to an old binary, which is unsupported; the restore is in the tests above |
| `TestStaleStateKeepsItsReleasesFormat…`, `TestNothingIsDeletedBeforeTheUpgrade` | None: they asserted only that an old binary could read the files |

`TestOperatorsResumeAChainOfAnEarlierFormatAfterAFork` expected that refusal too, and now expects the halt.

Kept, because it reads stored data: the signing states of formats 1 and 2, `restart.bin` of 0.2.0, the candidates of format 1, and the API's search for keys that format 1 replaced.
