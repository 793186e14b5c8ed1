package chain_test

import (
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestLayerMayLoseOnlyAnAbsentMemberWithoutKeepingAMix(t *testing.T) {
	n := newGovernedNetwork(t, 9)
	roster := n.Directory.Roster
	middles := roster.Layer(chain.LayerMiddle)
	_, next, err := (&chain.Proposal{Remove: []string{roster.Members[middles[0]].Name}}).ComputeRoster(roster)
	if err != nil {
		t.Fatal(err)
	}
	// The other middles vote, but are no live mixes.
	n.reportSuspects(middles...)
	presence := chain.Presence{Voters: roster.Occupied().Subtract(chaintest.NewBitmap(middles[0]))}
	if err := n.Directory.CheckContinuity(next, presence); err == nil || !strings.Contains(err.Error(), "layer 2") {
		t.Fatalf("after a short silence CheckContinuity returned %v, expected a refusal for layer 2", err)
	}
	if err := n.Directory.CheckContinuity(roster, presence); err != nil {
		t.Fatalf("for the same members CheckContinuity returned %v", err)
	}
	n.skipBlocks(7 * blocksPerDay)
	if err := n.Directory.CheckContinuity(next, presence); err != nil {
		t.Fatalf("after the absence period CheckContinuity returned %v", err)
	}
}
