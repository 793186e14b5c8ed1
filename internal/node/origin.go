package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/consensus/signer"
)

// A restored backup has the contents of a directory that was merely offline, but its files are new to the file system.
// originFile records their inodes and birth times. A snapshot of the volume, or a restore that overwrites files in
// place, keeps those, so only peers can detect it.

// originFile is in KeysDirectory, and identifies the files of the keys and of the signing state that were last known
// to be current. An earlier release's directory has none, and counts as the original.
const originFile = "origin"

// listFileIdentities returns a line for each of the files that exists.
func listFileIdentities(directory string) (lines []string) {
	for _, name := range []string{
		filepath.Join(KeysDirectory, identityFile),
		filepath.Join(DataDirectory, signer.FileName+".0"), filepath.Join(DataDirectory, signer.FileName+".1"),
	} {
		if identity, err := readFileIdentity(filepath.Join(directory, name)); err == nil {
			lines = append(lines, name+":"+identity)
		}
	}
	return lines
}

// DetectCopy reports whether a file that originFile lists has been replaced.
func DetectCopy(directory string) (isCopy bool) {
	recorded, err := os.ReadFile(filepath.Join(directory, KeysDirectory, originFile))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	current := listFileIdentities(directory)
	return slices.ContainsFunc(strings.Fields(string(recorded)), func(line string) bool { return !slices.Contains(current, line) })
}

// RecordOrigin declares that the files of a node directory are current.
func RecordOrigin(directory string) error {
	return writeFile(filepath.Join(directory, KeysDirectory), originFile, []byte(strings.Join(listFileIdentities(directory), "\n")))
}

// recordTrustedOrigin makes the directory the original once the replica trusts its disk.
func (n *Node) recordTrustedOrigin(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-n.diskTrusted:
		return RecordOrigin(n.directory)
	}
}
