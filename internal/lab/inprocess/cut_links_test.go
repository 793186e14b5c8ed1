package inprocess

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

func TestDroppingMixLeavesTheRoutes(t *testing.T) {
	t.Parallel()
	const minOnionSize = message.InnerPacketSize
	Run(t, 9, func(t *testing.T, n *Network) {
		dropOnions := func(isInbound bool, datagram udp.Datagram) (time.Duration, bool) {
			return 0, isInbound && len(datagram.Data) >= minOnionSize && datagram.Address == n.getAddress(0)
		}
		setActive := n.setLinkFaults(map[int]linkFault{middleIndex: dropOnions})
		phones := n.openPhones(60)
		setActive(true)
		n.sleepUntilSlot(12)
		row := node.ReportRow{Label: "Droppers", Value: n.Genesis.Members[middleIndex].Name, Warning: true}
		if status := n.GetStatus(0); !slices.Contains(status.ListReportRows(), row) {
			t.Errorf("entry 0 reports %v, expected the row %v", status.ListReportRows(), row)
		}
		if result := n.measurePayments(phones, 4); result.lostSlotShare > 0 {
			t.Errorf("payments still lose slots: %v", result)
		}
	})
}

// The two middles and the two exits each hold two sevenths of the stake, too little to exclude a member.
func TestMixWithoutALinkToAnAdjacentLayerLeavesTheRoutes(t *testing.T) {
	t.Parallel()
	for index, peerLayer := range map[int]int{middleIndex: chain.LayerExit, exitIndex: chain.LayerMiddle} {
		Run(t, 7, func(t *testing.T, n *Network) {
			if err := n.findLostSlots(map[int]linkFault{index: createLayerLoss(n, peerLayer)}); err != nil {
				t.Errorf("validator %d has no link to layer %d: %v", index, peerLayer, err)
			}
		})
	}
}

func TestKnownIssueFailedPathBetweenTwoExitsDelaysQueries(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const otherExitIndex, slotCount = 2, 3
	Run(t, 6, func(t *testing.T, n *Network) {
		cutPath := func(_ bool, datagram udp.Datagram) (time.Duration, bool) {
			return 0, datagram.Address == n.getAddress(otherExitIndex)
		}
		setActive := n.setLinkFaults(map[int]linkFault{exitIndex: cutPath})
		phones := n.openPhones(AccountCount)
		setActive(true)
		n.sleepUntilSlot(10)
		for _, phone := range phones {
			n.RequireNoError(phone.RequestBalance())
		}
		n.sleepUntilSlot(slotCount + 1)
		var violation error
		if waiting := slices.DeleteFunc(phones, func(phone *client.Client) bool { return !phone.GetBalance().QueryPending }); len(waiting) > 0 {
			violation = fmt.Errorf("%d of %d phones have no balance after %d slots", len(waiting), AccountCount, slotCount)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
