package office

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestFileThatSharesOneRowWithARecentPayoutNeedsItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(2, 3))
		office, action := connectOffice(network, "approver-1"), NewPayoutAction("final", []uint32{0}, buildList(4, 3))
		const overlap = "the same amount to 1 of these 3 accounts"
		for range 2 { // The row is payable, and then paid.
			_, err := office.ReviewAction(t.Context(), action)
			requireError(t, err, overlap)
			_, err = office.RunPayout(t.Context(), run)
			requireNoError(t, err)
		}
		action.Repeats = run.Name
		_, err := office.ReviewAction(t.Context(), action)
		requireNoError(t, err)

		network.SetFalseSlots(map[uint64]uint64{network.State.GetSummary().Height + 1: network.Genesis.GetSlot(time.Now().Add(repeatWindow))})
		network.AdvanceBlocks(1)
		action.Repeats = ""
		if notes, err := office.ReviewAction(t.Context(), action); err != nil || len(notes) != 1 || !strings.Contains(notes[0], overlap) {
			t.Errorf("next week's file gave %q, %v; expected a note", notes, err)
		}
	})
}
