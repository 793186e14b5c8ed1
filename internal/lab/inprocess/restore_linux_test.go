package inprocess

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/bilvana/mixledger/internal/node"
)

func TestRunningValidatorOutdatesItsBackups(t *testing.T) {
	RunOnDisk(t, 4, func(t *testing.T, n *Network) {
		getMarkerPath := func(index int) string {
			return filepath.Join(n.Validators[index].Directory, node.DataDirectory, "origin.marker")
		}
		var backups [2][]byte
		for index := range backups {
			var err error
			backups[index], err = os.ReadFile(getMarkerPath(index))
			n.RequireNoError(err)
		}
		waitForTwoBlocks := func() {
			height := n.GetStatus(0).Height
			n.WaitForStatus(0, "two blocks", func(status node.Status) bool { return status.Height >= height+2 })
		}
		waitForTwoBlocks()
		// Validator 0 is restored while it runs, 1 after its stop, and 2 not at all.
		n.RequireNoError(os.WriteFile(getMarkerPath(0), backups[0], 0o600))
		waitForTwoBlocks()
		n.StopValidators(0, 1, 2)
		n.RequireNoError(os.WriteFile(getMarkerPath(1), backups[1], 0o600))
		for index, expected := range []node.OriginKind{node.OriginCopy, node.OriginCopy, node.OriginOriginal} {
			if actual := node.CheckOrigin(n.Validators[index].Directory).Kind; actual != expected {
				t.Errorf("validator %d: the origin is %v, expected %v", index, actual, expected)
			}
		}
	})
}
