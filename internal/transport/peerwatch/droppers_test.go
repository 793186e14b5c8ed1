package peerwatch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

// Honest validators name random mixes, and nine faulty ones of 30 send each honest validator another list.
func TestEquivocatedListsRemoveAtMostAThirdOfALayer(t *testing.T) {
	const validatorCount, faultyCount = 30, 9
	roster := chaintest.NewNetwork(t, validatorCount, chain.GetDefaultParameters("")).Directory.Roster
	random := rand.New(rand.NewPCG(1, 2))
	drawList := func(probability float64) (list chain.Bitmap) {
		for id := range roster.Occupied().All() {
			if random.Float64() < probability {
				list.Set(id)
			}
		}
		return list
	}
	maxCount := 0
	for range 300 {
		lists, probability := make([]chain.Bitmap, validatorCount), random.Float64()
		for id := range lists {
			lists[id] = drawList(probability)
		}
		var removed chain.Bitmap
		for range validatorCount {
			copy(lists, slices.Repeat([]chain.Bitmap{drawList(random.Float64())}, faultyCount))
			removed = removed.Union(SelectDroppers(roster, lists))
		}
		for layer := chain.LayerEntry; layer <= chain.LayerExit; layer++ {
			maxCount = max(maxCount, removed.Intersect(chaintest.NewBitmap(roster.Layer(layer)...)).Count())
		}
	}
	if maxCount != 3 {
		t.Errorf("up to %d of a layer's 10 mixes are removed, expected 3", maxCount)
	}
}

func TestDropperIsSuspectedWhileFourNinthsOfTheStakeNameIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, dropper := startNodes(t, make([]time.Duration, 9)...), chaintest.NewBitmap(8)
		expectSuspects := func(expected chain.Bitmap) {
			t.Helper()
			time.Sleep(2 * linkDelay)
			for index, node := range nodes[:8] {
				if suspects := node.listSuspects(); suspects != expected {
					t.Fatalf("validator %d suspects %d peers, expected %d", index, suspects.Count(), expected.Count())
				}
			}
		}
		time.Sleep(20 * time.Second)
		for _, node := range nodes[:3] {
			node.SetDroppers(dropper)
		}
		expectSuspects(chain.Bitmap{})
		nodes[3].SetDroppers(dropper)
		expectSuspects(dropper)
		time.Sleep(30 * time.Second)
		expectSuspects(dropper)
		nodes[0].SetDroppers(chain.Bitmap{})
		expectSuspects(chain.Bitmap{})
	})
}
