package mix

import (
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
		network.expectDrops(middleID, dropPairQuota, peerQuota-pairFactor*peerQuota/layerSize)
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
