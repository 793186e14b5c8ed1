package replica

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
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
