package chain_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestSlowUplinksMixOnlyInReserve(t *testing.T) {
	base := chaintest.NewNetwork(t, 15, chain.GetDefaultParameters("")).Directory.Roster
	members := slices.Clone(base.Members)
	var slow chain.Bitmap
	for layer := chain.LayerEntry; layer <= chain.LayerExit; layer++ {
		id := base.Layer(layer)[1]
		members[id].HasSlowUplink = true
		slow.Set(id)
		if decoded, err := wire.Decode(members[id].Append(nil), chain.ReadMember); err != nil || decoded != members[id] {
			t.Fatalf("decoded %+v, %v", decoded, err)
		}
	}
	roster, err := chain.NewRoster(0, members, base.Protocol)
	if err != nil || roster.Hash() == base.Hash() {
		t.Fatalf("the roster's hash does not cover the claim: %v", err)
	}
	view, random := chain.View{Roster: roster, Live: roster.Occupied()}, rand.New(rand.NewPCG(1, 1))
	listUsed := func() (used chain.Bitmap) {
		for range 1000 {
			used.Set(view.GetAssignedEntry(view.GetHomeEntry(random.Uint64()), 0))
			used.Set(view.DrawMix(chain.LayerMiddle, random))
			used.Set(view.DrawMix(chain.LayerExit, random))
		}
		return used
	}
	// Each layer has four live fast members of five, then three, two, one and none.
	for step, isReserveUsed := range []bool{false, false, false, false, true} {
		expected := view.Live
		if !isReserveUsed {
			expected = expected.Subtract(slow)
		}
		if used := listUsed(); used != expected {
			t.Errorf("step %d uses %v, expected %v", step, slices.Collect(used.All()), slices.Collect(expected.All()))
		}
		for layer := chain.LayerEntry; layer <= chain.LayerExit; layer++ {
			view.Live.Clear(roster.ListRegularMixes(layer)[min(step, 3)])
		}
	}
}

func TestNoClaimGivesAMixOverTwiceAnEqualShare(t *testing.T) {
	base := newNetwork(t, 27).Directory.Roster
	middles := rapid.SliceOf(rapid.SampledFrom(base.Layer(chain.LayerMiddle)))
	rapid.Check(t, func(t *rapid.T) {
		roster := declareSlowUplinks(t, base, middles.Draw(t, "slow")...)
		live := roster.GetLayerSet(chain.LayerMiddle).Subtract(chaintest.NewBitmap(middles.Draw(t, "dead")...))
		if mixCount := roster.SelectMixes(live).Count(); 2*mixCount < live.Count() {
			t.Fatalf("%d of %d live members carry all packets", mixCount, live.Count())
		}
	})
}
