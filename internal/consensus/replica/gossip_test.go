package replica

import (
	"testing"
	"time"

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
