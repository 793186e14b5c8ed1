package reconcile

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// Before format 3 a slot was its proposer's claim. That of the period's last block looks like the next one's.
func TestLimitFalseSlotAtItsEndMovesAPeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path := apitest.Start(t, 1), filepath.Join(t.TempDir(), "chain")
		network.SetFalseSlots(map[uint64]uint64{32: 33})
		network.AdvanceBlocks(40)
		exportChain(t, network, path)
		requireNoError(t, UseArchive(t.Context(), network.Genesis, path, func(a *Archive) error {
			period, err := a.FindPeriod(Bounds{Start: network.Genesis.GetSlotStart(8), End: network.Genesis.GetSlotStart(33)})
			if expected := (Period{8, 31}); period != expected {
				t.Errorf("the period is %v, expected %v, which lacks only the block with the false slot", period, expected)
			}
			return err
		}))
	})
}
