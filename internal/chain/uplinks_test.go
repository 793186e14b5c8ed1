package chain_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestMiddlesShareThePacketsByTheirUplinks(t *testing.T) {
	const layerSize, drawCount = 6, 20_000
	base := chaintest.NewNetwork(t, chain.LayerCount*layerSize, chain.GetDefaultParameters("")).Directory.Roster
	middles := base.Layer(chain.LayerMiddle)
	for name, row := range map[string]struct {
		// The first middles are slow, and the last ones dead.
		slowCount, deadCount int
		areOtherLayersSlow   bool
		slowShare, fastShare float64
	}{
		"half of the layer is in reserve":        {3, 0, false, 0, 1.0 / 3},
		"the reserve joins with quarter shares":  {2, 3, false, 1.0 / 6, 4.0 / 6},
		"no mix has over twice an equal share":   {5, 0, false, 2.0 / 15, 2.0 / 6},
		"a fast minority attracts no more share": {3, 0, true, 1.0 / 6, 1.0 / 6},
	} {
		members, live := slices.Clone(base.Members), base.Occupied()
		for id := range members {
			index := slices.Index(middles, chain.ValidatorID(id))
			members[id].HasSlowUplink = index < 0 && row.areOtherLayersSlow || index >= 0 && index < row.slowCount
			if index >= layerSize-row.deadCount {
				live.Clear(chain.ValidatorID(id))
			}
		}
		roster, err := chain.NewRoster(0, members, base.Protocol)
		if err != nil {
			t.Fatal(err)
		}
		view, random, shares := chain.View{Roster: roster, Live: live}, rand.New(rand.NewPCG(1, 1)), make(map[chain.ValidatorID]float64)
		for range drawCount {
			shares[view.DrawMix(chain.LayerMiddle, random)] += 1.0 / drawCount
		}
		for index, id := range middles[:layerSize-row.deadCount] {
			expected := row.fastShare
			if index < row.slowCount {
				expected = row.slowShare
			}
			if math.Abs(shares[id]-expected) > 0.015 {
				t.Errorf("%s: middle %d has a share of %.3f, expected %.3f", name, index, shares[id], expected)
			}
		}
	}
}
