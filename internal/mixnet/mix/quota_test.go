package mix

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// A faulty entry sends valid packets for twice a middle's capacity, all for one exit, ahead of the honest ones.
func TestFloodDisplacesOnlyItsSendersPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodingEntry, layerSize = 3, 8
		network := startNetwork(t, 3*layerSize, chain.ScheduleSlotted, nil)
		network.uplink = 1e6
		for id := range network.Directory.Live.All() {
			network.startMixer(id)
		}
		phone, limits := network.connectPhone(entryID), computeQuotas(network.Directory, network.uplink)
		network.advanceTo(19 * time.Second)
		keys := phone.sendPayload(2, requestBody)
		network.advanceTo(20010 * millisecond)
		for range 2 * limits.total {
			envelope := network.buildEnvelope(2, middleID, exitID)
			network.getMixer(middleID).HandleMessage(floodingEntry, message.Packet{Label: envelope.Route.Label, Data: envelope.Seal(coverBody)}.Encode())
		}
		network.advanceTo(23 * time.Second)
		network.commitBlock()
		network.advanceTo(24 * time.Second)
		if !hasAnswer(phone.takeFrames(), keys) {
			t.Fatal("the honest packet got no answer")
		}
		peerQuota := uint64(limits.total / layerSize)
		network.expectDrops(middleID, dropPeerQuota, uint64(2*limits.total)-peerQuota)
		forwarded := listSent[message.Packet](network, middleID)
		expectNear(t, "honest departure", forwarded[len(forwarded)-1].departure, 20*time.Second+2*hopDelay+linkDelay)
	})
}

func TestPacketsAndRepliesLeaveUplinkCapacityForConsensus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
		network.uplink = 100_000
		network.startMixer(middleID)
		network.advanceTo(19 * time.Second)
		for range 300 {
			network.connectPhone(entryID).sendPayload(2, coverBody)
		}
		network.advanceTo(29900 * millisecond)
		var size int
		for _, sent := range listSent[any](network, middleID) {
			size += len(sent.data)
		}
		if share := float64(8*size) / float64(10*network.uplink); share < 0.55 || share > 0.7 {
			t.Errorf("the mix took %.2f of the uplink, expected 0.55 to 0.7", share)
		}
	})
}

// The entry's best test for a phone's packet to one exit is the count of its own packets that were admitted.
func TestPairQuotaBoundsAFloodAndHidesOnePacket(t *testing.T) {
	const drawCount = 400_000
	limits, random := &quotas{}, rand.New(rand.NewPCG(1, 2))
	limits.byPeer[entryID], limits.liveCounts[chain.LayerExit] = 190, 80
	var sum int
	counts := make(map[int]int)
	for range drawCount {
		quota := limits.drawPairQuota(random, entryID, chain.LayerExit)
		counts[quota]++
		sum += quota
	}
	advantage := float64(slices.Max(slices.Collect(maps.Values(counts)))) / drawCount // of a shift by one
	if lowest := slices.Min(slices.Collect(maps.Keys(counts))); lowest != minPairQuota || sum/drawCount > 30 || advantage > 0.04 {
		t.Fatalf("quotas start at %d with mean %d, and a probe has advantage %.3f; expected 10, at most 30 and 0.04", lowest, sum/drawCount, advantage)
	}
}

func TestMiddleAppliesThePairQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packetCount = 250 // A quota is higher once in a billion draws.
		network := startNetwork(t, 3, chain.ScheduleSlotted, nil)
		middle := network.getMixer(middleID)
		middle.updateInputs(func(*inputs) {
			limits := *middle.quotas
			limits.liveCounts[chain.LayerExit], middle.quotas = limits.byPeer[entryID], &limits
		})
		network.advanceTo(19 * time.Second)
		for range packetCount {
			network.connectPhone(entryID).sendPayload(2, coverBody)
		}
		network.advanceTo(21 * time.Second)
		forwardedCount := middle.GetStatistics().Forwarded
		if network.expectDrops(middleID, dropPairQuota, packetCount-forwardedCount); forwardedCount < minPairQuota || forwardedCount == packetCount {
			t.Fatalf("the middle forwarded %d of %d packets for one exit", forwardedCount, packetCount)
		}
	})
}
