package peerwatch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

func TestOverloadedLayerKeepsItsMembers(t *testing.T) {
	roster := chaintest.NewNetwork(t, 60, chain.GetDefaultParameters("")).Directory.Roster
	entries, sickExit := roster.Layer(chain.LayerEntry), chaintest.NewBitmap(roster.Layer(chain.LayerExit)[0])
	for entryCount, isExcluded := range map[int]bool{1: true, 6: true, 7: false, 20: false} {
		degraded, expected := chaintest.NewBitmap(entries[:entryCount]...).Union(sickExit), sickExit
		if isExcluded {
			expected = degraded
		}
		if actual := removeCommonFaults(roster, degraded, chain.Bitmap{}, chain.Bitmap{}); actual != expected {
			t.Errorf("with %d of 20 entries degraded, %v are suspected, expected %v", entryCount, actual, expected)
		}
	}
}

func TestLastRunningMemberOfALayerStaysInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, make([]time.Duration, 6)...)
		roster := nodes[0].roster
		exits := slices.Collect(roster.GetLayerSet(chain.LayerExit).All())
		observer := nodes[slices.Collect(roster.GetLayerSet(chain.LayerEntry).All())[0]]
		time.Sleep(20 * time.Second)
		nodes[exits[0]].extraDelay.Store(int64(time.Second))
		// The other exit stops in the second step.
		for step, expected := range []bool{true, false} {
			nodes[exits[1]].down.Store(step == 1)
			time.Sleep(40 * time.Second)
			verdict := observer.GetVerdict()
			if verdict.Degraded.Has(exits[0]) != expected || verdict.Conditions[exits[0]] == Healthy || verdict.Unavailable.Has(exits[1]) == expected {
				t.Errorf("step %d: the slow exit has the condition %q, and the suspects are %v; expected it among them: %v",
					step, verdict.Conditions[exits[0]], slices.Collect(verdict.GetSuspects().All()), expected)
			}
		}
	})
}

func TestDeafMemberStaysSuspectedBesideADegradedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, make([]time.Duration, 6)...)
		exits, observer := nodes[0].roster.Layer(chain.LayerExit), nodes[nodes[0].roster.Layer(chain.LayerEntry)[0]]
		time.Sleep(20 * time.Second)
		nodes[exits[0]].extraDelay.Store(int64(time.Second))
		nodes[exits[1]].isDeaf.Store(true)
		time.Sleep(40 * time.Second)
		if suspects := slices.Collect(observer.listSuspects().All()); !slices.Equal(suspects, exits[1:]) {
			t.Errorf("the suspects are %v, expected only the deaf exit %d", suspects, exits[1])
		}
	})
}
