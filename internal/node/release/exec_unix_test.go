//go:build unix

package release

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

// The files are not programs, so a missing check gives another error and does not replace the test's process.
func TestExecRefusesWhatAnotherUserCanHaveChosen(t *testing.T) {
	const otherUserID = 65534
	for name, testCase := range map[string]struct {
		edit      func(path string) error
		needsRoot bool
		expected  string
	}{
		"control": {func(string) error { return nil }, false, "start /"},
		"symbolic link": {func(path string) error {
			return errors.Join(os.Rename(path, path+".target"), os.Symlink(path+".target", path))
		}, false, "not a regular file"},
		"writable file":      {func(path string) error { return os.Chmod(path, 0o722) }, false, "other users can modify"},
		"writable directory": {func(path string) error { return os.Chmod(filepath.Dir(path), 0o777) }, false, "other users can modify"},
		"foreign file":       {func(path string) error { return os.Chown(path, otherUserID, -1) }, true, "belongs to user"},
		"foreign directory":  {func(path string) error { return os.Chown(filepath.Dir(path), otherUserID, -1) }, true, "belongs to user"},
	} {
		t.Run(name, func(t *testing.T) {
			if testCase.needsRoot && os.Geteuid() != 0 {
				t.Skip("only root can change an owner")
			}
			path := filepath.Join(t.TempDir(), Directory, "program")
			requireError(t, errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte("text"), 0o700)), "")
			requireError(t, testCase.edit(path), "")
			requireError(t, Exec(path), testCase.expected)
		})
	}
}

func TestBinaryThatExecWouldRefuseDoesNotCountAsStaged(t *testing.T) {
	store, upgrade := Store{NodeDirectory: t.TempDir()}, &chain.Upgrade{Format: chain.CurrentFormat + 1}
	requireError(t, errors.Join(os.Mkdir(store.getPath(""), 0o700), os.WriteFile(store.getPath(uploadName), []byte("text"), 0o700)), "")
	hash, err := HashFile(store.getPath(uploadName))
	upgrade.Binaries = []chain.Hash{hash}
	requireError(t, errors.Join(err, os.Rename(store.getPath(uploadName), store.getPath(buildName(stagedPrefix, upgrade.Format, hash)))), "")
	_, err = store.VerifyStaged(upgrade)
	requireError(t, errors.Join(err, os.Chmod(store.getPath(""), 0o770)), "")
	_, err = store.VerifyStaged(upgrade)
	requireError(t, err, "other users can modify")
	requireError(t, store.Stage(t.Context(), upgrade, strings.NewReader("text")), "other users can modify")
}
