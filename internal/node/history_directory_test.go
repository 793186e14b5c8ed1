package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func TestShareDirectoryIsCreatedAgainButNotItsParent(t *testing.T) {
	parent := filepath.Join(t.TempDir(), DataDirectory)
	path := filepath.Join(parent, HistoryDirectory)
	fs, err := vfs.NewOS(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, removed := range []string{path, parent} {
		if err := os.RemoveAll(removed); err != nil {
			t.Fatal(err)
		}
		if err := vfs.WriteFileAtomic(shareDirectory{fs, path}, "column"); (err == nil) != (removed == path) {
			t.Errorf("the write after the removal of %s returned %v", removed, err)
		}
	}
}
