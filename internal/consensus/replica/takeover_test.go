package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// The faulty relays hold under 0.1% of the stake and withhold their shards, so the proposer takes over every range. A
// validator that is not an exit holds a payment, and its hand-offs take 60 ms longer than those of the exits.
func TestTakeoverAwaitsAHolderThatIsNotAnExit(t *testing.T) {
	for name, withholdsShards := range map[string]bool{"control": false, "withheld shards": true} {
		t.Run(name, func(t *testing.T) {
			const honestCount = 4
			n, faulty := startWithFaultyMajority(t, honestCount, 16, 4)
			n.runBlocks(1)
			holder := n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return !node.peers.exits.Has(node.id) })]
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				if message.GetKind() == protocol.KindHandoff && from == holder.id {
					n.scheduleDelivery(n.now.Add(60*time.Millisecond), from, to, protocol.Encode(message))
					return false
				}
				return !withholdsShards || message.GetKind() != protocol.KindShard || !faulty.Has(from)
			}
			for range 12 {
				if n.getProposer() == holder {
					n.runBlocks(1)
					continue
				}
				holder.Submit(n.now, [][]byte{n.signPayment(len(n.keys)-1, 1)})
				n.runBlocks(1)
				n.requireExecuted()
			}
		})
	}
}
