package mix

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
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

// Each entry has 12,500 phones and their probes, and two of them also have a quarter as many from failed entries.
func TestQuotasDropNoPacketOfAMillionPhones(t *testing.T) {
	const slotCount, phoneCount = 40, 13_100
	parameters := chain.GetDefaultParameters("")
	parameters.CohortCount = 16
	network := chaintest.NewNetwork(t, chain.LayerCount*designLayerSize, parameters)
	mixer := New(Config{Genesis: network.Genesis, UplinkBitsPerSecond: 20e6, SendAt: func(time.Time, chain.ValidatorID, []byte) {}})
	mixer.state, mixer.layer = &ChainState{Directory: network.Directory, Self: middleID}, chain.LayerMiddle
	mixer.limits, mixer.random = computeQuotas(network.Directory, 20e6), route.NewSeededSource([32]byte{2})
	entries, exits := network.Directory.Roster.Layer(chain.LayerEntry), network.Directory.Roster.Layer(chain.LayerExit)
	for ; mixer.currentSlot < slotCount; mixer.currentSlot++ {
		clear(mixer.slots)
		for index := range uint32(phoneCount * (4*designLayerSize + 2) / (4 * designLayerSize)) {
			entryIndex := mixer.random.IntN(4*designLayerSize + 2)
			label := onion.Label{Slot: uint32(mixer.currentSlot), IsBatched: true, Cohort: chain.NewCohort(0, 16)}
			packet := &arrivedPacket{from: entries[entryIndex%designLayerSize], Layer: onion.Layer{
				Label: label, Content: binary.BigEndian.AppendUint32(nil, index),
				Instruction: onion.Instruction{Next: uint16(exits[mixer.random.IntN(len(exits))])},
			}}
			if reason := mixer.middle.forwardWithinPairQuota(time.Time{}, &circuit{label: label}, packet); reason != "" {
				t.Fatalf("slot %d: packet %d is dropped for %s", mixer.currentSlot, index, reason)
			}
		}
	}
	for _, entry := range entries {
		if mixer.middle.concentrations.Get(entry).allowance < 0 {
			t.Errorf("entry %d is marked", entry)
		}
	}
}
