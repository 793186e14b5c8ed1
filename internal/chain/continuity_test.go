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
	available := chain.Availability{Voters: roster.Occupied().Subtract(chaintest.NewBitmap(middles[0]))}
	if err := n.Directory.CheckContinuity(next, available, chain.Presence{}); err == nil || !strings.Contains(err.Error(), "layer 2") {
		t.Fatalf("after a short silence CheckContinuity returned %v, expected a refusal for layer 2", err)
	}
	if err := n.Directory.CheckContinuity(roster, available, chain.Presence{}); err != nil {
		t.Fatalf("for the same members CheckContinuity returned %v", err)
	}
	n.skipBlocks(7 * blocksPerDay)
	if err := n.Directory.CheckContinuity(next, available, chain.Presence{}); err != nil {
		t.Fatalf("after the absence period CheckContinuity returned %v", err)
	}
}

func TestMovedMemberWithACopyCountsOnlyBesideATrustedThird(t *testing.T) {
	n := newGovernedNetwork(t, 3)
	roster, moved := n.Directory.Roster, chaintest.NewBitmap(0)
	for stake, acceptsCopy := range map[uint64]bool{4: true, 5: false} {
		_, next, err := (&chain.Proposal{Updates: []chain.MemberUpdate{{Name: "v0", Stake: stake, Address: "moved.test:1"}}}).ComputeRoster(roster)
		if err != nil {
			t.Fatal(err)
		}
		available := chain.Availability{Voters: roster.Occupied()}
		originalErr := n.Directory.CheckContinuity(next, available, chain.Presence{Responders: moved})
		copyErr := n.Directory.CheckContinuity(next, available, chain.Presence{Responders: moved, Copies: moved})
		if originalErr != nil || (copyErr == nil) != acceptsCopy {
			t.Errorf("with the stake %d, CheckContinuity returned %v for an original and %v for a copy", stake, originalErr, copyErr)
		}
	}
}
