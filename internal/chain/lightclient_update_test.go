package chain_test

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestLightClientNeedsAnUpdateOnlyAfterACertifiedEndOfItsRoster(t *testing.T) {
	network := newNetwork(t, 4)
	client := chain.NewLightClient(chain.NewProofVerifier(network.Genesis, network.Scheme))
	network.Commit(t, chain.Actions{})
	ordinaryProof := network.Proof
	network.Commit(t, chain.Actions{Change: network.Approve(t, chain.RosterChange{Remove: []string{"v3"}})})
	forgedProof := network.Proof
	forgedProof.Header.Height++
	upgrade := chain.RosterChange{RestartHeight: 2, Format: chain.CurrentFormat + 1}
	for _, step := range []struct {
		name        string
		transition  chain.Transition
		needsUpdate bool
	}{
		{"a block without a change", chain.Transition{Proof: ordinaryProof, Change: upgrade}, false},
		{"a forged block", chain.Transition{Proof: forgedProof, Change: upgrade}, false},
		{"a malformed change", chain.Transition{Proof: network.Proof, Change: chain.RosterChange{RestartHeight: 2, Format: chain.Format1}}, false},
		{"a later format", chain.Transition{Proof: network.Proof, Change: upgrade}, true},
		{"the true change", network.Transitions[0], false},
	} {
		if err := client.AddTransition(step.transition.Append(nil)); client.NeedsUpdate() != step.needsUpdate {
			t.Errorf("after %s (error %v), NeedsUpdate is %t", step.name, err, !step.needsUpdate)
		}
	}
}
