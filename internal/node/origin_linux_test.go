package node

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

// installFixtureGenesis installs a network that has started.
func installFixtureGenesis(directory string) error {
	const source, name = "../../test/fixtures/f4269c2/validator", "started.json"
	genesis, err := chain.LoadGenesis(filepath.Join(source, GenesisFile))
	if err != nil {
		return err
	}
	started := chain.Genesis{Format: genesis.Format, Time: time.Unix(1, 0).UTC(), Parameters: genesis.Parameters, Members: genesis.Members}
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
		"overwritten": {func(directory string) (err error) {
			// The file system's clock advances in ticks.
			for before := listFileIdentities(directory); err == nil && maps.Equal(before, listFileIdentities(directory)); {
				err = os.WriteFile(filepath.Join(directory, originMarkerFile), []byte("restored"), 0o600)
			}
			return err
		}, true},
	} {
		directory := initTestDirectory(t)
		requireFixtureStep(t, "install", installFixtureGenesis(directory))
		if requireFixtureStep(t, name, c.modify(directory)); DetectCopy(directory) != c.isCopy {
			t.Errorf("%s: DetectCopy is %v", name, !c.isCopy)
		}
	}
}

// changeMarkerMode repeats chmod until the file system's clock has advanced.
func changeMarkerMode(t *testing.T, directory string, mode os.FileMode) {
	for before := listFileIdentities(directory); maps.Equal(before, listFileIdentities(directory)); {
		requireFixtureStep(t, "chmod", os.Chmod(filepath.Join(directory, originMarkerFile), mode))
	}
}

func TestKnownIssueNewModeHidesARestoreInPlace(t *testing.T) {
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	requireFixtureStep(t, "restore", os.WriteFile(filepath.Join(directory, originMarkerFile), []byte("restored"), 0o600))
	changeMarkerMode(t, directory, 0o700)
	var violation error
	if !DetectCopy(directory) {
		violation = errors.New("the restored directory counts as the original")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueUnchangedModeMarksACopy(t *testing.T) {
	directory := initTestDirectory(t)
	requireFixtureStep(t, "install", installFixtureGenesis(directory))
	changeMarkerMode(t, directory, 0o600)
	var violation error
	if DetectCopy(directory) {
		violation = errors.New("the intact directory counts as a copy")
	}
	knownissue.ExpectFailure(t, violation)
}
