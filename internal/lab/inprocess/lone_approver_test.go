package inprocess

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// The exit leaves the ordinary rounds until its approval expires, and hands off nothing meanwhile.
func TestExitThatAloneApprovesARestartLeavesTheRoutes(t *testing.T) {
	t.Parallel()
	Run(t, 9, func(t *testing.T, n *Network) {
		phones := n.openPhones(30)
		exit := slices.IndexFunc(n.Genesis.Members, func(member chain.Member) bool { return member.Layer == chain.LayerExit })
		time.Sleep(4*time.Second - n.getSlotOffset())
		n.RequireNoError(n.GetAdmin(exit).ApproveRestart(t.Context(), n.GetStatus(exit).Height+1))
		if lostCounts := n.countLostSlots(phones, 5); slices.Max(lostCounts) > 0 {
			t.Errorf("the phones lost %v slots, expected none", lostCounts)
		}
		n.WaitUntil("the return of the exit", func() bool { return n.listExcluded() == nil })
	})
}
