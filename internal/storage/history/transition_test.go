package history

import (
	"errors"
	"testing"

	"github.com/bilvana/mixledger/internal/storage/store"
)

func TestTransitionsAreFoundInTheCodedHistory(t *testing.T) {
	runWithOldSegment(t, listEqualStakes(8), func(t *testing.T, n *testNetwork) {
		var expectedHeights []uint64
		for _, blockCount := range []int{2, store.HeightsPerSegment, store.HeightsPerSegment} {
			expectedHeights = append(expectedHeights, n.getHeight()+1)
			n.extendChain(blockCount, newRoster(t, n.roster.Epoch+1, n.roster.Members))
		}
		n.extendChain(testRecentBlocks, nil)
		n.waitForShares()
		service := n.validators[0].service
		for epoch, expected := range expectedHeights {
			transition, err := service.FindTransition(t.Context(), uint32(epoch))
			if height := transition.Proof.Header.Height; err != nil || height != expected || transition.Change.Epoch != uint32(epoch) {
				t.Errorf("the transition of epoch %d is at height %d with error %v, expected %d", epoch, height, err, expected)
			}
		}
		if _, err := service.FindTransition(t.Context(), n.roster.Epoch); !errors.Is(err, store.ErrNotFound) {
			t.Errorf("the current epoch gives error %v, expected ErrNotFound", err)
		}
	})
}
