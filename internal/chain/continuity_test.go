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

func TestCopiedNewcomerCountsOnlyBesideATrustedThird(t *testing.T) {
	n := newGovernedNetwork(t, 3)
	roster, newcomer := n.Directory.Roster, chaintest.NewValidator("new").Member
	for stake, isAccepted := range map[uint64]bool{6: true, 7: false} {
		newcomer.Stake = stake
		_, next, err := (&chain.Proposal{Add: []chain.Member{newcomer}}).ComputeRoster(roster)
		if err != nil {
			t.Fatal(err)
		}
		newcomers := roster.ListNewcomers(next)
		if err := n.Directory.CheckContinuity(next, chain.Availability{Voters: roster.Occupied()}, chain.Presence{Responders: newcomers, Copies: newcomers}); (err == nil) != isAccepted {
			t.Errorf("for a copy with the stake %d CheckContinuity returned %v", stake, err)
		}
	}
}
