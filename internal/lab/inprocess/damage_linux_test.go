package inprocess

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
)

// flipBit changes the last byte of the file at path that is no padding, in place. It returns the content before.
func (n *Network) flipBit(path string) (original []byte) {
	original, err := os.ReadFile(path)
	n.RequireNoError(err)
	data := bytes.Clone(original)
	data[len(bytes.TrimRight(data, "\x00"))-1] ^= 8
	n.RequireNoError(os.WriteFile(path, data, 0o600))
	return original
}

// The test lists the directory, so it fails for any new file that is believed without a checksum.
func TestEveryFileOfAValidatorHasAVerifiedChecksum(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters("")
	parameters.SnapshotBlocks = 2
	RunWithParameters(t, 3, parameters, func(t *testing.T, n *Network) {
		n.ChangeRoster(setParameter("collector_count", 2), 0, 1, 2)
		n.ConfirmPayment(n.OpenPhone(0), "first", 1, 10)
		n.StopValidators(1)
		directory := n.Validators[1].GetDataDirectory()
		verifyData := func() error { return node.VerifyData(t.Context(), directory, func(string) {}) }
		n.RequireNoError(verifyData())
		paths := []string{filepath.Join(n.Validators[1].Directory, node.KeysDirectory, "origin")}
		n.RequireNoError(filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if info, statErr := os.Stat(path); statErr == nil && !entry.IsDir() && info.Size() > 0 {
				paths = append(paths, path)
			}
			return err
		}))
		for _, path := range paths {
			original := n.flipBit(path)
			if verifyData() == nil {
				t.Errorf("a flipped bit in %s is not reported", path)
			}
			n.RequireNoError(os.WriteFile(path, original, 0o600))
		}
	})
}

func TestDamagedSmallFilesStopNeitherAMixNorTheChainAfterABlackout(t *testing.T) {
	t.Parallel()
	RunOnDisk(t, 3, func(t *testing.T, n *Network) {
		const middleIndex = 1
		phone, directory := n.OpenPhone(0), n.Validators[middleIndex].Directory
		n.RequireNoError(os.WriteFile(filepath.Join(directory, "data/origin.marker"), make([]byte, 100), 0o600))
		n.ConfirmPayment(phone, "before", 1, 10)
		n.StopValidators(0, 1, 2)
		for _, name := range []string{"data/mix-slots.json", "data/origin.marker", "keys/origin"} {
			n.flipBit(filepath.Join(directory, name))
		}
		n.StartValidators(0, 1, 2)
		n.ConfirmPayment(phone, "after", 1, 10)
		n.RequireNoError(node.VerifyData(t.Context(), n.Validators[middleIndex].GetDataDirectory(), func(string) {}))
	})
}
