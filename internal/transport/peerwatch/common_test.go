package peerwatch

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestOverloadedLayerKeepsItsMembers(t *testing.T) {
	roster := chaintest.NewNetwork(t, 60, chain.GetDefaultParameters("")).Directory.Roster
	entries, sickExit := roster.Layer(chain.LayerEntry), chaintest.NewBitmap(roster.Layer(chain.LayerExit)[0])
	for entryCount, isExcluded := range map[int]bool{1: true, 6: true, 7: false, 20: false} {
		degraded, expected := chaintest.NewBitmap(entries[:entryCount]...).Union(sickExit), sickExit
		if isExcluded {
			expected = degraded
		}
		if actual := removeCommonFaults(roster, degraded); actual != expected {
			t.Errorf("with %d of 20 entries degraded, %v are suspected, expected %v", entryCount, actual, expected)
		}
	}
}
