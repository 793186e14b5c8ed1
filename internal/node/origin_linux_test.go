package node

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// installFixtureGenesis installs a network that has started.
func installFixtureGenesis(directory string) error {
	return installGenesisOfTime(directory, time.Unix(1, 0))
}

func installGenesisOfTime(directory string, startTime time.Time) error {
	const source, name = "../../test/fixtures/f4269c2/validator", "started.json"
	genesis, err := chain.LoadGenesis(filepath.Join(source, GenesisFile))
	if err != nil {
		return err
	}
	started := chain.Genesis{Format: genesis.Format, Time: startTime.Truncate(time.Second).UTC(), Parameters: genesis.Parameters, Members: genesis.Members}
	data, err := started.Encode()
	return errors.Join(err, writeFile(directory, name, data),
		InstallGenesis(directory, filepath.Join(directory, name), filepath.Join(source, AllocationFile)))
}

func isCopy(directory string) bool { return CheckOrigin(directory).Kind == OriginCopy }

func requireOrigin(t *testing.T, directory string, kind OriginKind, reason string) {
	t.Helper()
	if actual := CheckOrigin(directory); actual.Kind != kind || !strings.Contains(actual.Reason, reason) {
		t.Errorf("the origin is %+v, expected %s with the reason %q", actual, kind, reason)
	}
}

func restoreFile(t *testing.T, directory, backup, name string) {
	requireFixtureStep(t, "restore "+name, os.Rename(filepath.Join(backup, name), filepath.Join(directory, name)))
}

func TestRestoredFilesAreDetectedAsCopies(t *testing.T) {
	directory := initTestDirectory(t)
	earlyCopy := copyFixture(t, directory)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	requireFixtureStep(t, "install in the copy", installFixtureGenesis(earlyCopy))
	backup, renamed := copyFixture(t, directory), filepath.Join(t.TempDir(), "renamed")
	requireFixtureStep(t, "rename", os.Rename(directory, renamed))
	if isCopy(renamed) || !isCopy(backup) || !isCopy(earlyCopy) {
		t.Errorf("isCopy is %v for the original, and %v and %v for its copies", isCopy(renamed), isCopy(backup), isCopy(earlyCopy))
	}
	if restoreFile(t, renamed, backup, "data/signing.1"); !isCopy(renamed) {
		t.Error("a restored signing state beside the original keys is not detected")
	}
}

func TestUnusedMarkerDoesNotCoverRestoredKeys(t *testing.T) {
	for _, isMarkerEmpty := range []bool{false, true} {
		directory := initTestDirectory(t)
		if isMarkerEmpty {
			requireFixtureStep(t, "write the marker of an earlier release", writeFile(directory, "keys/unused", nil))
		}
		restoreFile(t, directory, initTestDirectory(t), "keys/identity.json")
		if err := installFixtureGenesis(directory); err == nil || !strings.Contains(err.Error(), "may have signed") {
			t.Errorf("InstallGenesis returned %v, expected a refusal", err)
		}
	}
}

func TestRestoreInPlaceIsDetectedAndANewModeIsNot(t *testing.T) {
	for name, c := range map[string]struct {
		modify func(directory string) error
		isCopy bool
	}{
		"new mode":       {func(directory string) error { return os.Chmod(filepath.Join(directory, originMarkerFile), 0o400) }, false},
		"without origin": {func(directory string) error { return os.RemoveAll(filepath.Join(directory, originFile)) }, true},
		"without marker": {func(directory string) error { return os.Remove(filepath.Join(directory, originMarkerFile)) }, true},
		"overwritten": {func(directory string) error {
			return os.WriteFile(filepath.Join(directory, originMarkerFile), []byte("restored"), 0o600)
		}, true},
	} {
		directory := initTestDirectory(t)
		requireFixtureStep(t, "install", installFixtureGenesis(directory))
		if requireFixtureStep(t, name, c.modify(directory)); isCopy(directory) != c.isCopy {
			t.Errorf("%s: isCopy is %v", name, !c.isCopy)
		}
	}
}

// clockTick exceeds the resolution of the file system's timestamps.
const clockTick = 20 * time.Millisecond

func changeMarkerMode(t *testing.T, directory string, mode os.FileMode) {
	time.Sleep(clockTick)
	requireFixtureStep(t, "chmod", os.Chmod(filepath.Join(directory, originMarkerFile), mode))
}

// After two replacements the marker may have its first inode again.
func TestNewModeDoesNotHideARestoreInPlace(t *testing.T) {
	for blockCount := 1; blockCount <= 2; blockCount++ {
		directory := initTestDirectory(t)
		requireFixtureStep(t, "install", installFixtureGenesis(directory))
		backup, err := os.ReadFile(filepath.Join(directory, originMarkerFile))
		requireFixtureStep(t, "back up", err)
		for range blockCount {
			time.Sleep(clockTick)
			requireFixtureStep(t, "record", RecordOrigin(directory))
		}
		requireFixtureStep(t, "restore", os.WriteFile(filepath.Join(directory, originMarkerFile), backup, 0o600))
		if changeMarkerMode(t, directory, 0o700); !isCopy(directory) {
			t.Errorf("the directory counts as the original after a restore over %d blocks", blockCount)
		}
	}
}

func TestUnchangedModeAndHardLinksMarkNoCopy(t *testing.T) {
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	changeMarkerMode(t, directory, 0o600)
	requireFixtureStep(t, "link", os.Link(filepath.Join(directory, originMarkerFile), filepath.Join(t.TempDir(), "link")))
	if isCopy(directory) {
		t.Error("the intact directory counts as a copy")
	}
}

// The directory has no origin files, and each step is one more write of its first recordOrigin.
func TestInterruptedFirstRecordMarksNoCopy(t *testing.T) {
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	data, err := OpenDataDirectory(directory)
	requireFixtureStep(t, "open", errors.Join(err, os.Remove(filepath.Join(directory, originFile)), os.Remove(filepath.Join(directory, originMarkerFile))))
	for index, step := range []func() error{
		func() error { return saveOriginRecord(directory, originRecord{Files: listFileIdentities(directory)}) },
		func() error { return writeFile(directory, originMarkerFile+vfs.TemporarySuffix, []byte("{")) },
		func() error { return replaceOriginMarker(directory, data, 0) },
		func() error { return RecordOrigin(directory) },
	} {
		if requireFixtureStep(t, "write", step()); isCopy(directory) {
			t.Errorf("the directory counts as a copy after step %d", index)
		}
	}
}

// The keys are restored over the old ones, and everything else is lost.
func TestKeysFromBeforeTheInstallationAreACopy(t *testing.T) {
	directory := initTestDirectory(t)
	backup := copyFixture(t, directory)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	requireFixtureStep(t, "wipe", errors.Join(os.RemoveAll(filepath.Join(directory, DataDirectory)), os.Remove(filepath.Join(directory, GenesisFile))))
	restoreFile(t, directory, backup, originFile)
	restoreFile(t, directory, backup, "keys/unused")
	if requireFixtureStep(t, "install again", installFixtureGenesis(directory)); !isCopy(directory) {
		t.Error("the new signing state of used keys counts as the original")
	}
}

// Releases up to 0.3.0 wrote no origin files. No time of any file matters, so this covers every way to restore their backups.
func TestDirectoryWithoutOriginFilesIsACopyUntilItIsRecorded(t *testing.T) {
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	requireFixtureStep(t, "remove", errors.Join(os.Remove(filepath.Join(directory, originFile)), os.Remove(filepath.Join(directory, originMarkerFile))))
	requireOrigin(t, directory, OriginCopy, "origin file is missing")
	requireFixtureStep(t, "record", recordOrigin(directory, 7))
	if requireOrigin(t, directory, OriginOriginal, ""); readMinSigningHeight(directory) != 7 {
		t.Errorf("the signing height is %d, expected 7", readMinSigningHeight(directory))
	}
}

func TestBackupInANewDirectoryIsACopy(t *testing.T) {
	backup, directory := initTestDirectory(t), initTestDirectory(t)
	requireFixtureStep(t, "install", errors.Join(installFixtureGenesis(backup), os.Remove(filepath.Join(backup, originMarkerFile))))
	restoreFile(t, directory, backup, "keys/identity.json")
	restoreFile(t, directory, backup, DataDirectory)
	lock, err := lockDirectory(directory)
	requireFixtureStep(t, "lock", err)
	defer lock.Close()
	if !isCopy(directory) {
		t.Error("the restored data counts as the original")
	}
}

// imitateFileSystem has every file system report fileSystemType, and modify the result of each statx.
func imitateFileSystem(t *testing.T, fileSystemType int32, modify func(path string, status *unix.Statx_t) error) {
	t.Cleanup(func() { callStatx, callStatfs, readGeneration = unix.Statx, unix.Statfs, readInodeGeneration })
	callStatfs = func(path string, status *unix.Statfs_t) error {
		err := unix.Statfs(path, status)
		setInteger(&status.Type, fileSystemType)
		return err
	}
	callStatx = func(descriptor int, path string, flags, mask int, status *unix.Statx_t) error {
		return errors.Join(unix.Statx(descriptor, path, flags, mask, status), modify(path, status))
	}
}

// setInteger sets a field whose type depends on the architecture.
func setInteger[T int32 | uint32 | int64](field *T, value int32) { *field = T(value) }

// The file system gives the marker's inode to each later marker.
func TestRestoreIsDetectedByBirthTimesOrGenerationsAndOtherwiseUnchecked(t *testing.T) {
	for _, c := range []struct {
		hasBirthTimes, hasGenerations bool
		intact, restored              OriginKind
	}{{true, false, OriginOriginal, OriginCopy}, {false, true, OriginOriginal, OriginCopy}, {false, false, OriginUnchecked, OriginUnchecked}} {
		imitateFileSystem(t, unix.EXT4_SUPER_MAGIC, func(path string, status *unix.Statx_t) error {
			if strings.Contains(path, originMarkerFile) {
				status.Ino = 1
			}
			if !c.hasBirthTimes {
				status.Btime = unix.StatxTimestamp{}
			}
			return nil
		})
		readGeneration = func(path string) (uint32, error) {
			var status unix.Statx_t
			if !c.hasGenerations {
				return 0, unix.ENOTTY
			}
			err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status)
			return uint32(status.Btime.Sec) + status.Btime.Nsec, err
		}
		directory := initTestDirectory(t)
		requireFixtureStep(t, "install", installFixtureGenesis(directory))
		backup, err := os.ReadFile(filepath.Join(directory, originMarkerFile))
		time.Sleep(clockTick)
		requireFixtureStep(t, "record", errors.Join(err, RecordOrigin(directory)))
		requireOrigin(t, directory, c.intact, "")
		requireFixtureStep(t, "restore", os.WriteFile(filepath.Join(directory, originMarkerFile), backup, 0o600))
		requireOrigin(t, directory, c.restored, "")
	}
}

func TestInodesThatChangeAtAMountLeaveTheDirectoryUnchecked(t *testing.T) {
	var mountCount uint64
	imitateFileSystem(t, unix.FUSE_SUPER_MAGIC, func(_ string, status *unix.Statx_t) error {
		status.Ino += mountCount
		return nil
	})
	readGeneration = func(string) (uint32, error) { panic("a FUSE driver got the ioctl") }
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	mountCount++
	requireOrigin(t, directory, OriginUnchecked, "renumber")
	requireFixtureStep(t, "remove", os.Remove(filepath.Join(directory, "data/signing.0")))
	requireOrigin(t, directory, OriginCopy, "signing.0 is missing")
}

func TestFailedSystemCallLeavesTheDirectoryUnchecked(t *testing.T) {
	var statxErr error
	imitateFileSystem(t, unix.EXT4_SUPER_MAGIC, func(string, *unix.Statx_t) error { return statxErr })
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	statxErr = unix.EPERM
	requireOrigin(t, directory, OriginUnchecked, "statx")
	requireFixtureStep(t, "record", RecordOrigin(directory))
	requireOrigin(t, directory, OriginUnchecked, "statx")
	statxErr = nil
	requireOrigin(t, directory, OriginUnchecked, "was unknown when it was recorded")
	requireFixtureStep(t, "record", RecordOrigin(directory))
	requireOrigin(t, directory, OriginOriginal, "")
}

func TestInodeGenerationsOfTwoFilesDiffer(t *testing.T) {
	directory := initTestDirectory(t)
	var status unix.Statfs_t
	if requireFixtureStep(t, "statfs", unix.Statfs(directory, &status)); status.Type != unix.EXT4_SUPER_MAGIC {
		t.Skipf("the file system has type %#x, and may have no inode generations", status.Type)
	}
	first, firstErr := readInodeGeneration(filepath.Join(directory, originFile))
	second, secondErr := readInodeGeneration(filepath.Join(directory, DescriptorFile))
	if err := errors.Join(firstErr, secondErr); errors.Is(err, unix.ENOTTY) {
		t.Skip("an emulator refuses the ioctl")
	} else if err != nil || first == second {
		t.Errorf("the files have the generations %d and %d, with error %v", first, second, err)
	}
}

// Keys from the init of a release up to 0.3.0 have an empty marker, and nothing tells them from their backup.
func TestKeysOfAnEarlierInitAreInstalledOnlyBeforeTheStart(t *testing.T) {
	for _, hasStarted := range []bool{false, true} {
		directory, startTime := initTestDirectory(t), time.Now().Add(time.Hour)
		if hasStarted {
			startTime = time.Unix(1, 0)
		}
		requireFixtureStep(t, "imitate 0.3.0", errors.Join(writeFile(directory, "keys/unused", nil), os.Remove(filepath.Join(directory, originFile))))
		if err := installGenesisOfTime(directory, startTime); (err != nil) != hasStarted || isCopy(directory) != hasStarted {
			t.Errorf("with hasStarted %v, InstallGenesis returned %v and the origin is %+v", hasStarted, err, CheckOrigin(directory))
		}
	}
}
