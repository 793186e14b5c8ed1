package inprocess

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Each has a round trip of 0.54 s to the others, and 1.08 s to the other distant mix.
func TestTwoDistantMixesOfAdjacentLayersLoseNoReplies(t *testing.T) {
	t.Parallel()
	Run(t, 7, func(t *testing.T, n *Network) {
		if err := n.findLostSlots(map[int]linkFault{middleIndex: delayBySatellite, exitIndex: delayBySatellite}); err != nil {
			t.Error(err)
		}
	})
}

func delayBySatellite(bool, udp.Datagram) (time.Duration, bool) { return 270 * time.Millisecond, false }

func TestDistantValidatorIsOnStandbyAndReady(t *testing.T) {
	t.Parallel()
	Run(t, 6, func(t *testing.T, n *Network) {
		setActive := n.setLinkFaults(map[int]linkFault{exitIndex: delayBySatellite})
		setActive(true)
		n.sleepUntilSlot(5)
		row := node.ReportRow{Label: "Standby", Value: n.Genesis.Members[exitIndex].Name}
		for _, index := range []int{entryIndex, exitIndex} {
			if status := n.GetStatus(index); !status.Ready || status.Members[exitIndex].Live || !slices.Contains(status.ListReportRows(), row) {
				t.Errorf("validator %d has the problem %q and the rows %v, expected %v", index, status.Problem, status.ListReportRows(), row)
			}
		}
		setActive(false)
		if n.sleepUntilSlot(5); len(n.listExcluded()) > 0 {
			t.Errorf("members %v are excluded five slots after the delay has ended", n.listExcluded())
		}
	})
}
