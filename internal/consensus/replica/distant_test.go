package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

func TestProposerAwaitsADistantSuspect(t *testing.T) {
	n := startNetwork(t, 9)
	node, exits := n.nodes[0], chaintest.NewBitmap(2, 5, 8)
	node.SetSuspects(n.now, chain.Bitmap{})
	node.SetDistant(chaintest.NewBitmap(5))
	node.SetDegraded(n.now, chaintest.NewBitmap(2, 5))
	if awaited := node.peers.selectDelivering(exits); awaited != chaintest.NewBitmap(5, 8) {
		t.Errorf("the awaited exits are %v, expected the distant 5 and the healthy 8", awaited)
	}
}

func TestTransactionOfADistantValidatorReachesABlock(t *testing.T) {
	for _, roundTrip := range []time.Duration{300 * time.Millisecond, 1300 * time.Millisecond} {
		for _, isExcluded := range []bool{true, false} {
			n := startNetwork(t, 9)
			n.runBlocks(1)
			id := n.listOtherExits(1)[0]
			if isExcluded {
				n.excludeExits(chaintest.NewBitmap(id))
			} else {
				id-- // A middle.
			}
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				isDelayed := from == id || to == id
				if isDelayed {
					n.scheduleDelivery(n.now.Add(roundTrip/2-linkDelay), from, to, protocol.Encode(message))
				}
				return !isDelayed
			}
			if err := n.findOmittedPayment(n.nodes[id], 3); err != nil {
				t.Errorf("round trip %v, excluded %t: %v", roundTrip, isExcluded, err)
			}
		}
	}
}

// findOmittedPayment submits a payment to node, and returns an error if the next blockCount blocks omit it.
func (n *testNetwork) findOmittedPayment(node *testNode, blockCount uint64) error {
	node.Submit(n.now, [][]byte{n.signPayment(0, 1)})
	n.runBlocks(blockCount)
	if account, _ := node.store.state.GetAccount(0); account.Sent.Count == 0 {
		return fmt.Errorf("%d blocks omit the payment that validator %d holds", blockCount, node.id)
	}
	return nil
}
