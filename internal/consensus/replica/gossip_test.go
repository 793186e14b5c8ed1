package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// startAlone runs validator 0 of count, whose peers are down.
func startAlone(t *testing.T, count int) *testNetwork {
	return startNetwork(t, 1, func(n *testNetwork) {
		for index := 1; index < count; index++ {
			n.genesis.Members = append(n.genesis.Members, createMember(index))
		}
		n.filter = func(chain.ValidatorID, chain.ValidatorID, protocol.Message) bool { return false }
	})
}

func TestMessageRateInAHaltDoesNotGrowWithTheRoster(t *testing.T) {
	const seconds = 200
	for _, count := range []int{240, 960} {
		n := startAlone(t, count)
		n.runFor(seconds * time.Second)
		probeRate, statusRate := n.sentCounts[protocol.KindProbe]/seconds, n.sentCounts[protocol.KindStatus]/seconds
		t.Logf("%d validators: %d probes and %d Status messages a second", count, probeRate, statusRate)
		if probeRate < 50 || probeRate > 105 || statusRate < 50 || statusRate > 205 {
			t.Errorf("%d validators: expected 50 to 105 probes and 50 to 205 Status messages a second", count)
		}
	}
}

func TestValidatorAnswersASampleOfManyThatAreBehind(t *testing.T) {
	const count = 960
	n := startAlone(t, count)
	n.runFor(time.Second)
	startCount := n.sentCounts[protocol.KindStatus]
	for id := range chain.ValidatorID(count - 1) {
		n.sendForged(id+1, 0, &protocol.Status{})
	}
	n.runFor(200 * time.Millisecond)
	if replyCount := n.sentCounts[protocol.KindStatus] - startCount; replyCount <= replyBurst || replyCount > 3*replyBurst {
		t.Errorf("%d replies, expected %d to %d", replyCount, replyBurst+1, 3*replyBurst)
	}
}

func TestValidatorDoesNotDownloadABlockWhoseShardsKeepArriving(t *testing.T) {
	n := startNetwork(t, 15, useLinks(func(int) linkProfile {
		profile := homeLink
		profile.uplinkBitsPerSecond /= 20
		return profile
	}), func(n *testNetwork) { n.addAccounts(1000) })
	n.runBlocks(1)
	// An entry has no other part in the block, so the rest commit without it.
	entries := n.nodes[0].store.roster.Layer(chain.LayerEntry)
	busy := n.nodes[entries[0]]
	if busy == n.getProposer() {
		busy = n.nodes[entries[1]]
	}
	// Its shards pass a queue of 8 kB/s, and the votes do not.
	var queueFreeAt time.Time
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if to != busy.id || message.GetKind() != protocol.KindShard {
			return true
		}
		data := protocol.Encode(message)
		queueFreeAt = gridtimer.Latest(queueFreeAt, n.now).Add(time.Duration(len(data)) * time.Second / 8_000)
		n.scheduleDelivery(queueFreeAt, from, to, data)
		return false
	}
	n.submitToExits(1000)
	n.runToHeight(2, 3*slotLength)
	n.requireExecuted()
	if count := n.sentCounts[protocol.KindChunkRequest]; count > 0 {
		t.Errorf("%d chunk requests, expected none", count)
	}
}
