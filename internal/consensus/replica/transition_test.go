package replica

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// The transition proves the header, but the validator would store and serve the false certificate.
func TestSnapshotOfATransitionNeedsAValidCertificate(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(n.genesis.Parameters.SnapshotBlocks - 1)
	restaked := createMember(2)
	restaked.Stake = 2
	n.changeRoster(chain.RosterChange{Upsert: []chain.Member{restaked}})
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		if chunk, isChunk := message.(*protocol.Chunk); isChunk && chunk.Object.Kind == protocol.ObjectSnapshot {
			chunk.Proof.Certificate.Round++
		}
		return true
	}
	node := n.nodes[0]
	node.relaunchWith(vfs.NewMemory())
	n.runUntilRecovered(node)
	if node.slowPaths["snapshot installed"] > 0 || node.drops["false sync data"] == 0 {
		t.Fatalf("events are %v and drops are %v, expected a refused snapshot", node.slowPaths, node.drops)
	}
}
