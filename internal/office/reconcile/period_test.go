package reconcile

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// Before format 3 a slot was its proposer's claim. Block 21 is the first that a binary search of 40 blocks reads.
func TestFalseSlotOfOneBlockDoesNotMoveAPeriod(t *testing.T) {
	for name, falseSlots := range map[string]map[uint64]uint64{
		"control":                    nil,
		"future slot":                {21: 1000},
		"past slot":                  {21: 1},
		"four future slots":          {19: 1000, 20: 1000, 21: 1000, 22: 1000},
		"future first block":         {1: 1000},
		"past slots near the ends":   {10: 1, 35: 1},
		"future slots near the ends": {5: 1000, 30: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network, path := apitest.Start(t, 1), filepath.Join(t.TempDir(), "chain")
				network.SetFalseSlots(falseSlots)
				network.AdvanceBlocks(40)
				exportChain(t, network, path)
				bounds := Bounds{Start: network.Genesis.GetSlotStart(8), End: network.Genesis.GetSlotStart(33)}
				requireNoError(t, UseArchive(t.Context(), network.Genesis, path, func(a *Archive) error {
					period, err := a.FindPeriod(bounds)
					if expected := (Period{8, 32}); period != expected {
						t.Errorf("the period is %v, expected %v", period, expected)
					}
					return err
				}))
			})
		})
	}
}

func TestPeriodThatEndsAfterTheFileIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path := apitest.Start(t, 1), filepath.Join(t.TempDir(), "chain")
		network.AdvanceBlocks(4)
		exportChain(t, network, path)
		requireNoError(t, UseArchive(t.Context(), network.Genesis, path, func(a *Archive) error {
			for slot, isIncluded := range map[uint64]bool{4: true, 5: false} {
				if _, err := a.FindPeriod(Bounds{End: network.Genesis.GetSlotStart(slot).Add(1)}); (err == nil) != isIncluded {
					t.Errorf("a period that includes slot %d gave the error %v", slot, err)
				}
			}
			return nil
		}))
	})
}

// findPeriod returns the blocks of slots 8 to 32 among 40, if some have falseSlots.
func findPeriod(t *testing.T, falseSlots map[uint64]uint64) (period Period, err error) {
	synctest.Test(t, func(t *testing.T) {
		network, path := apitest.Start(t, 1), filepath.Join(t.TempDir(), "chain")
		network.SetFalseSlots(falseSlots)
		network.AdvanceBlocks(40)
		exportChain(t, network, path)
		requireNoError(t, UseArchive(t.Context(), network.Genesis, path, func(a *Archive) error {
			period, err = a.FindPeriod(Bounds{Start: network.Genesis.GetSlotStart(8), End: network.Genesis.GetSlotStart(33)})
			return nil
		}))
	})
	return period, err
}

func TestRunOfWrongSlotsDoesNotMoveAPeriod(t *testing.T) {
	period, err := findPeriod(t, map[uint64]uint64{19: 1000, 20: 1001, 21: 1002, 22: 1003, 23: 1004, 24: 1005})
	if expected := (Period{8, 32}); err == nil && period != expected {
		t.Errorf("the period is %v, expected %v or an error", period, expected)
	}
}
