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
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/storage/store"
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
	if DetectCopy(renamed) || !DetectCopy(backup) || !DetectCopy(earlyCopy) {
		t.Errorf("DetectCopy is %v for the original, and %v and %v for its copies", DetectCopy(renamed), DetectCopy(backup), DetectCopy(earlyCopy))
	}
	if restoreFile(t, renamed, backup, "data/signing.1"); !DetectCopy(renamed) {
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
		if requireFixtureStep(t, name, c.modify(directory)); DetectCopy(directory) != c.isCopy {
			t.Errorf("%s: DetectCopy is %v", name, !c.isCopy)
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
		if changeMarkerMode(t, directory, 0o700); !DetectCopy(directory) {
			t.Errorf("the directory counts as the original after a restore over %d blocks", blockCount)
		}
	}
}

func TestUnchangedModeAndHardLinksMarkNoCopy(t *testing.T) {
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	changeMarkerMode(t, directory, 0o600)
	requireFixtureStep(t, "link", os.Link(filepath.Join(directory, originMarkerFile), filepath.Join(t.TempDir(), "link")))
	if DetectCopy(directory) {
		t.Error("the intact directory counts as a copy")
	}
}

// The directory is that of an earlier release, and each step is one more write of its first recordOrigin.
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
		if requireFixtureStep(t, "write", step()); DetectCopy(directory) {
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
	if requireFixtureStep(t, "install again", installFixtureGenesis(directory)); !DetectCopy(directory) {
		t.Error("the new signing state of used keys counts as the original")
	}
}

const earlierGenesisDelay = 10 * time.Minute

// createEarlierDirectory returns a node directory without origin files, as an earlier release leaves it. Its chain starts
// after earlierGenesisDelay.
func createEarlierDirectory(t *testing.T) string {
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installGenesisOfTime(directory, time.Now().Add(earlierGenesisDelay)))
	requireFixtureStep(t, "remove", errors.Join(os.Remove(filepath.Join(directory, originFile)), os.Remove(filepath.Join(directory, originMarkerFile))))
	return directory
}

func TestArchiveOfAnEarlierReleaseIsACopy(t *testing.T) {
	const name = "data/signing.1"
	directory := createEarlierDirectory(t)
	info, err := os.Stat(filepath.Join(directory, name))
	time.Sleep(clockTick)
	restored := copyFixture(t, directory)
	requireFixtureStep(t, "stat", err)
	requireFixtureStep(t, "restore the times", os.Chtimes(filepath.Join(restored, name), info.ModTime(), info.ModTime()))
	if DetectCopy(directory) || !DetectCopy(restored) {
		t.Errorf("DetectCopy is %v for the original, and %v for its copy", DetectCopy(directory), DetectCopy(restored))
	}
}

// delayFileTimes has the files whose paths contain substring appear to have been written delay later, and also created
// then if isNewFile is set.
func delayFileTimes(t *testing.T, substring string, delay time.Duration, isNewFile bool) {
	t.Cleanup(func() { callStatx = unix.Statx })
	callStatx = func(descriptor int, path string, flags, mask int, status *unix.Statx_t) error {
		err := unix.Statx(descriptor, path, flags, mask, status)
		if seconds := int64(delay / time.Second); strings.Contains(path, substring) {
			if status.Mtime.Sec, status.Ctime.Sec = status.Mtime.Sec+seconds, status.Ctime.Sec+seconds; isNewFile {
				status.Btime.Sec += seconds
			}
		}
		return err
	}
}

// isCopyWithNewTimesDetected copies the files of an earlier release, delay after the start of its last slot.
func isCopyWithNewTimesDetected(t *testing.T, delay time.Duration, isNewFile bool) bool {
	directory, restored := createEarlierDirectory(t), t.TempDir()
	requireFixtureStep(t, "copy", os.CopyFS(restored, os.DirFS(directory)))
	if delayFileTimes(t, restored, earlierGenesisDelay+delay, isNewFile); DetectCopy(directory) {
		t.Fatal("the original counts as a copy")
	}
	return DetectCopy(restored)
}

func TestCopyOfAnEarlierReleaseWithNewTimesIsDetected(t *testing.T) {
	if inNewFiles, inPlace := isCopyWithNewTimesDetected(t, time.Second, true), isCopyWithNewTimesDetected(t, time.Hour, false); !inNewFiles || !inPlace {
		t.Errorf("the detection is %v for new files and %v in place, expected both", inNewFiles, inPlace)
	}
}

// The files have the contents and the times of an original.
func TestKnownIssueCopyOfAnEarlierReleaseUnderASlowClockIsNotDetected(t *testing.T) {
	var violation error
	if !isCopyWithNewTimesDetected(t, -earlierGenesisDelay, true) {
		violation = errors.New("the copy counts as the original")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestStartAndUpgradeOfAnEarlierDirectoryMarkNoCopy(t *testing.T) {
	directory := createEarlierDirectory(t)
	if delayFileTimes(t, "signing.1", time.Hour, false); DetectCopy(directory) {
		t.Error("the directory counts as a copy after a start has rewritten its newer signing file")
	}
	requireFixtureStep(t, "adopt", recordOrigin(directory, 7))
	if delayFileTimes(t, "signing.", time.Hour, false); DetectCopy(directory) || readMinSigningHeight(directory) != 7 {
		t.Errorf("after later votes DetectCopy is %v and the signing height is %d, expected false and 7", DetectCopy(directory), readMinSigningHeight(directory))
	}
}

func TestLastSlotOfEachReleaseIsRead(t *testing.T) {
	for _, release := range []string{"8338c1c", "f4269c2", "518807f"} {
		directory := copyFixture(t, filepath.Join("../../test/fixtures", release, "validator"))
		slot := readLastSlot(directory)
		if _, commit := openFixtureReplica(t, directory); slot == 0 || slot != commit.Proof.Header.Slot {
			t.Errorf("%s: the last slot is %d, expected %d", release, slot, commit.Proof.Header.Slot)
		}
	}
}

// The restore deletes the origin files, and keeps the inode and the birth time of the signing file.
func TestBackupOfAnEarlierReleaseThatIsRestoredInPlaceIsDetected(t *testing.T) {
	directory := createEarlierDirectory(t)
	path := filepath.Join(directory, "data/signing.1")
	info, statErr := os.Stat(path)
	backup, readErr := os.ReadFile(path)
	requireFixtureStep(t, "back up", errors.Join(statErr, readErr))
	time.Sleep(clockTick)
	requireFixtureStep(t, "upgrade", errors.Join(RecordOrigin(directory), os.WriteFile(path, []byte("later"), 0o600)))
	requireFixtureStep(t, "restore", errors.Join(os.WriteFile(path, backup, 0o600), os.Chtimes(path, info.ModTime(), info.ModTime()),
		os.RemoveAll(filepath.Join(directory, originFile)), os.RemoveAll(filepath.Join(directory, originMarkerFile))))
	if !DetectCopy(directory) {
		t.Error("the restored directory counts as the original")
	}
}

func TestBackupInANewDirectoryIsACopy(t *testing.T) {
	backup, directory := createEarlierDirectory(t), initTestDirectory(t)
	restoreFile(t, directory, backup, "keys/identity.json")
	restoreFile(t, directory, backup, DataDirectory)
	lock, err := lockDirectory(directory)
	requireFixtureStep(t, "lock", err)
	defer lock.Close()
	if !DetectCopy(directory) {
		t.Error("the restored data counts as the original")
	}
}

// isRestoreDetected imitates a file system that gives the marker's inode to a later marker.
func isRestoreDetected(t *testing.T, hasBirthTimes, hasGenerations bool) bool {
	defer func() { callStatx, readGeneration = unix.Statx, readInodeGeneration }()
	callStatx = func(descriptor int, path string, flags, mask int, status *unix.Statx_t) error {
		err := unix.Statx(descriptor, path, flags, mask, status)
		if strings.Contains(path, originMarkerFile) {
			status.Ino = 1
		}
		if !hasBirthTimes {
			status.Mask, status.Btime = status.Mask&^unix.STATX_BTIME, unix.StatxTimestamp{}
		}
		return err
	}
	readGeneration = func(path string) uint32 {
		var status unix.Statx_t
		if !hasGenerations || unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil {
			return 0
		}
		return uint32(status.Btime.Sec) + status.Btime.Nsec
	}
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	backup, err := os.ReadFile(filepath.Join(directory, originMarkerFile))
	requireFixtureStep(t, "back up", err)
	time.Sleep(clockTick)
	if requireFixtureStep(t, "record", RecordOrigin(directory)); DetectCopy(directory) {
		t.Fatal("the intact directory counts as a copy")
	}
	requireFixtureStep(t, "restore", os.WriteFile(filepath.Join(directory, originMarkerFile), backup, 0o600))
	return DetectCopy(directory)
}

func TestRestoreIsDetectedByBirthTimesOrGenerations(t *testing.T) {
	if byBirthTime, byGeneration := isRestoreDetected(t, true, false), isRestoreDetected(t, false, true); !byBirthTime || !byGeneration {
		t.Fatalf("the detection is %v with birth times and %v with generations, expected both", byBirthTime, byGeneration)
	}
}

func TestKnownIssueRestoreWithoutBirthTimesIsNotDetected(t *testing.T) {
	var violation error
	if !isRestoreDetected(t, false, false) {
		violation = errors.New("the restored directory counts as the original")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKeysOfAnEarlierInitAreACopyOnceTheChainHasStarted(t *testing.T) {
	for _, hasStarted := range []bool{false, true} {
		directory, startTime := initTestDirectory(t), time.Now().Add(earlierGenesisDelay)
		if hasStarted {
			startTime = time.Now().Add(-time.Second)
		}
		requireFixtureStep(t, "imitate 0.3.0", errors.Join(writeFile(directory, "keys/unused", nil), os.Remove(filepath.Join(directory, originFile))))
		if requireFixtureStep(t, "install", installGenesisOfTime(directory, startTime)); DetectCopy(directory) != hasStarted {
			t.Errorf("with hasStarted %v, DetectCopy is %v", hasStarted, !hasStarted)
		}
		if requireFixtureStep(t, "record", RecordOrigin(directory)); DetectCopy(directory) {
			t.Error("the confirmed directory counts as a copy")
		}
	}
}

// The second copy reads the keys before the last slot starts, as a slow copy of a running validator does.
func TestRefreshedBackupOfAnEarlierReleaseIsACopy(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, -time.Minute} {
		if !isCopyWithNewTimesDetected(t, delay, false) {
			t.Errorf("a backup that is refreshed %v after the start of its last slot counts as the original", delay)
		}
	}
}

// As with `cp -ru`, only the changed files get new times. All of them equal an original's.
func TestKnownIssueIncrementalBackupOfAnEarlierReleaseIsNotDetected(t *testing.T) {
	directory := createEarlierDirectory(t)
	var violation error
	if delayFileTimes(t, "signing.", earlierGenesisDelay+time.Second, false); !DetectCopy(directory) {
		violation = errors.New("the backup counts as the original")
	}
	knownissue.ExpectFailure(t, violation)
}

// The key file keeps its times, so only the signing files can show the copy.
func TestNewTimesOfTheSigningFilesAloneMarkACopy(t *testing.T) {
	for delay, isNewFile := range map[time.Duration]bool{time.Second: true, time.Hour: false} {
		directory := createEarlierDirectory(t)
		if delayFileTimes(t, filepath.Join(directory, "data/signing."), earlierGenesisDelay+delay, isNewFile); !DetectCopy(directory) {
			t.Errorf("with delay %v and isNewFile %v the directory counts as the original", delay, isNewFile)
		}
	}
}

func TestInodeGenerationsOfTwoFilesDiffer(t *testing.T) {
	directory := initTestDirectory(t)
	var status unix.Statfs_t
	if requireFixtureStep(t, "statfs", unix.Statfs(directory, &status)); status.Type != unix.EXT4_SUPER_MAGIC {
		t.Skipf("the file system has type %#x, and may have no inode generations", status.Type)
	}
	if generation := readInodeGeneration(filepath.Join(directory, originFile)); generation == readInodeGeneration(filepath.Join(directory, DescriptorFile)) {
		t.Errorf("both files have generation %d", generation)
	}
}

// A second `cp -r` of data/ rewrites each of its files, and no key.
func TestRefreshedBackupOfTheDataDirectoryAloneIsACopy(t *testing.T) {
	const name = "data/transitions.log"
	directory := createEarlierDirectory(t)
	requireFixtureStep(t, "create an empty log", writeFile(directory, name, nil))
	if delayFileTimes(t, filepath.Join(directory, DataDirectory), earlierGenesisDelay+time.Second, false); !DetectCopy(directory) {
		t.Fatal("the backup counts as the original")
	}
	time.Sleep(clockTick)
	requireFixtureStep(t, "persist", persistLogOverwrite(directory))
	if callStatx = unix.Statx; !DetectCopy(directory) {
		t.Error("the backup counts as the original after a start has replaced the log")
	}
}

func TestNewOrAppendedLogMarksNoCopy(t *testing.T) {
	for content, isNewFile := range map[string]bool{"": true, "entry": false} {
		directory := createEarlierDirectory(t)
		requireFixtureStep(t, "create the log", writeFile(directory, "data/evidence.log", []byte(content)))
		delayFileTimes(t, "evidence.log", time.Hour, isNewFile)
		time.Sleep(clockTick)
		if requireFixtureStep(t, "persist", persistLogOverwrite(directory)); DetectCopy(directory) {
			t.Errorf("with content %q the original counts as a copy", content)
		}
	}
}

// As with `cp -a`, the files of the new directory keep their inodes. An earlier release's marker is empty.
func TestKeysOfAnEarlierInitOverANewInitAreACopy(t *testing.T) {
	backup, directory := initTestDirectory(t), initTestDirectory(t)
	requireFixtureStep(t, "imitate 0.3.0", writeFile(backup, "keys/unused", nil))
	for _, name := range []string{"keys/unused", "keys/identity.json", "keys/mix.json", DescriptorFile} {
		content, err := os.ReadFile(filepath.Join(backup, name))
		requireFixtureStep(t, "restore "+name, errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600)))
	}
	if requireFixtureStep(t, "install", installFixtureGenesis(directory)); !DetectCopy(directory) {
		t.Error("the restored keys count as the original")
	}
}

// The key file was overwritten two minutes after its birth, and eight before the last slot.
func TestKnownIssueOriginalWithAnOverwrittenKeyFileCountsAsACopy(t *testing.T) {
	directory := createEarlierDirectory(t)
	var violation error
	if delayFileTimes(t, identityFile, 2*maxFileCreationTime, false); DetectCopy(directory) {
		violation = errors.New("the original counts as a copy")
	}
	knownissue.ExpectFailure(t, violation)
}

// A start was killed before it renamed the temporary file of an empty log, and the next one follows a second later.
func TestKnownIssueOriginalWithAKilledStartCountsAsACopy(t *testing.T) {
	const name = "evidence.log"
	directory := createEarlierDirectory(t)
	requireFixtureStep(t, "leave the temporary file", writeFile(directory, filepath.Join(DataDirectory, name+vfs.TemporarySuffix), nil))
	if DetectCopy(directory) {
		t.Fatal("the original counts as a copy before the next start")
	}
	time.Sleep(maxEmptyFileCreationTime + 2*clockTick)
	data, err := vfs.OpenOS(filepath.Join(directory, DataDirectory))
	requireFixtureStep(t, "open the directory", err)
	log, err := store.OpenKeyedLog(data, name)
	requireFixtureStep(t, "open the log", err)
	requireFixtureStep(t, "close the log", log.Close())
	var violation error
	if DetectCopy(directory) {
		violation = errors.New("the original counts as a copy")
	}
	knownissue.ExpectFailure(t, violation)
}
