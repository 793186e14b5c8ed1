package node

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
)

func TestRemovalIsFinalOnlyFromFormat4AndWithoutAKnownFork(t *testing.T) {
	key := chain.VoteKey{1}
	for _, c := range []struct {
		format             chain.Format
		isForked, expected bool
	}{{chain.Format3, false, false}, {chain.Format4, false, true}, {chain.CurrentFormat, true, false}} {
		n := &Node{genesis: &chain.Genesis{Members: []chain.Member{{VoteKey: key}}}, signer: &voteSigner{publicKey: key}}
		n.replicaStatus.Store(&replica.Status{Forked: c.isForked})
		if actual := n.isRemovalFinal(&chain.Roster{Protocol: chain.Protocol{Format: c.format}}); actual != c.expected {
			t.Errorf("%+v: isRemovalFinal is %v", c, actual)
		}
	}
}
