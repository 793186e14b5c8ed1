package mix

import (
	"maps"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
)

// designQuota is an entry's quota at a middle, with designLayerSize mixes per layer and 20 Mbit/s.
const designQuota, designLayerSize = 190, 80

func createDesignMiddle() *middle {
	limits := new(quotas)
	limits.byPeer[entryID], limits.byPeer[middleID] = designQuota, middleQuotaFactor*designQuota
	limits.liveCounts[chain.LayerExit] = designLayerSize
	shared := &core{inputs: inputs{state: &ChainState{Self: middleID}}, limits: limits, random: route.NewSeededSource([32]byte{1})}
	return &middle{core: shared}
}

// An entry's best test for a phone's packet is the count of its own packets before a limit took effect.
func TestMarkingAndCongestionHideOnePacket(t *testing.T) {
	const drawCount = 100_000
	middle := createDesignMiddle()
	for name, countAdmitted := range map[string]func() int{
		"marking": func() (count int) {
			middle.concentrations = nil
			for !middle.recordPairCount(entryID, count+1) {
				count++
			}
			return count
		},
		"congestion": func() (count int) {
			for state := new(slotState); middle.admitToLink(state, exitID, true); {
				count++
			}
			return count
		},
	} {
		frequencies := make(map[int]int)
		for range drawCount {
			frequencies[countAdmitted()]++
		}
		advantage := float64(slices.Max(slices.Collect(maps.Values(frequencies)))) / drawCount // of a shift by one
		if t.Logf("%s: advantage %.3f", name, advantage); advantage > 0.045 {
			t.Errorf("%s gives a test the advantage %.3f, expected at most 0.045", name, advantage)
		}
	}
}

func TestHonestEntryIsNotMarkedAtEightTimesTheDesignLoad(t *testing.T) {
	const packetCount = 8 * 750 / designLayerSize
	middle := createDesignMiddle()
	for ; middle.currentSlot < 8640; middle.currentSlot++ {
		var pairCounts [designLayerSize]int
		for range packetCount {
			exit := middle.random.IntN(designLayerSize)
			pairCounts[exit]++
			if middle.recordPairCount(entryID, pairCounts[exit]) {
				t.Fatalf("the entry is marked in slot %d", middle.currentSlot)
			}
		}
	}
}
