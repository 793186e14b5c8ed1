package blocksync

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// commitChange returns the blocks of a chain of format whose first block changes one address. Both rosters have the
// same keys, so each certificate is a quorum of both.
func commitChange(t *testing.T, format chain.Format) (*chaintest.Network, []*Block) {
	network := chaintest.NewNetwork(t, 4, chain.GetDefaultParameters(""))
	network.Genesis = &chain.Genesis{Format: format, Time: network.Genesis.Time, Parameters: network.Genesis.Parameters, Members: network.Genesis.Members}
	network.Directory = network.Genesis.Directory()
	moved := network.GetValidator("v0").Member
	moved.Address = "moved.test:7400"
	var blocks []*Block
	for _, actions := range []chain.Actions{{Change: network.Approve(t, chain.RosterChange{Upsert: []chain.Member{moved}})}, {}, {}} {
		network.Commit(t, actions)
		blocks = append(blocks, &Block{Proof: network.Proof, Actions: actions})
	}
	return network, blocks
}

func TestRosterSignsOnlyItsOwnHeights(t *testing.T) {
	network, blocks := commitChange(t, chain.Format2)
	chainID, transition := network.Genesis.ID(), network.Transitions[0]
	if blocks[0].Proof.Verify(network.Scheme, chainID, network.Directory.Roster) == nil {
		t.Error("a roster verified the block that produced it")
	}
	transition.Proof = blocks[2].Proof
	if _, err := network.Genesis.Directory().Roster.Follow(network.Scheme, chainID, transition); err == nil {
		t.Error("a transition was accepted with the proof of a later block")
	}
}

func TestFormat1TransitionWithALaterProofIsHarmlessAndReplaced(t *testing.T) {
	network, blocks := commitChange(t, chain.Format1)
	fs, genesis := vfs.NewMemory(), network.Genesis.Directory().Roster
	history, err := OpenRosterHistory(fs, genesis)
	if err != nil {
		t.Fatal(err)
	}
	if err := history.AddTransition(chain.Transition{Proof: blocks[2].Proof, Change: network.Transitions[0].Change}); err != nil {
		t.Fatal(err)
	}
	for _, block := range blocks {
		if err := history.VerifyBlock(network.Scheme, network.Genesis.ID(), block); err != nil {
			t.Errorf("block %d: %v", block.Proof.Header.Height, err)
		}
	}
	if err := history.AddTransition(network.Transitions[0]); err != nil {
		t.Fatal(err)
	}
	if history, err = OpenRosterHistory(fs, genesis); err != nil {
		t.Fatal(err)
	}
	for index, expectedEpoch := range []uint32{0, 1, 1} {
		if roster, err := history.FindSigningRoster(blocks[index].Proof.Header); err != nil || roster.Epoch != expectedEpoch {
			t.Errorf("block %d: FindSigningRoster returned %+v, %v, expected epoch %d", index+1, roster, err, expectedEpoch)
		}
	}
}
