package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

func TestStoppedProposerCostsNoTimeoutAfterALongHalt(t *testing.T) {
	t.Parallel()
	const stoppedID = 3
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		return message.GetKind() != protocol.KindProposal
	}
	observer := n.nodes[0]
	n.runUntil(time.Hour, "many failed rounds", func() bool { return observer.current.round.number > suspicionRoundLimit })
	n.nodes[stoppedID].stop()
	for _, node := range n.listRunning() {
		node.SetSuspects(n.now, chain.Bitmap{1 << stoppedID})
	}
	n.runFor(maxProposerSilence + slotLength)
	n.runUntil(time.Hour, "a round of the stopped proposer", func() bool { return observer.current.round.proposerID == stoppedID })
	n.filter = nil
	n.runToHeight(3, 15*time.Second)
}
