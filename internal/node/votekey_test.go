package node

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix"
)

// An earlier release may have readmitted the key in a roster that the validator does not know.
func TestRemovalIsFinalOnlyInTheCurrentFormat(t *testing.T) {
	key := chain.VoteKey{1}
	for format, expected := range map[chain.Format]bool{chain.Format3: false, chain.CurrentFormat: true} {
		n := &Node{genesis: &chain.Genesis{Members: []chain.Member{{VoteKey: key}}}, signer: &voteSigner{publicKey: key}}
		roster := new(chain.Roster)
		roster.Format = format
		n.chainState.Store(&mix.ChainState{Directory: &chain.Directory{Roster: roster}})
		if actual := n.isRemovalFinal(roster); actual != expected {
			t.Errorf("format %d: isRemovalFinal is %v, expected %v", format, actual, expected)
		}
	}
}
