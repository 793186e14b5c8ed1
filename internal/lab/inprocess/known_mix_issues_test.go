package inprocess

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// A faulty validator with 30% of the stake suspects an entry, and the path from an honest one with 5% fails.
func TestKnownIssueMinorityAndOneFailedPathExcludeAnHonestEntry(t *testing.T) {
	t.Parallel()
	runStoppedWithStakes(t, []uint64{30, 30, 26, 1, 8, 5}, chain.GetDefaultParameters(""), func(t *testing.T, n *Network) {
		n.startAllValidators()
		ignoreEntry := func(isInbound bool, datagram udp.Datagram) (time.Duration, bool) {
			return 0, isInbound && datagram.Address == n.getAddress(entryIndex)
		}
		n.setLinkFaults(map[int]linkFault{1: ignoreEntry, exitIndex: ignoreEntry})(true)
		var violation error
		for slot := 0; slot < 8 && violation == nil; slot++ {
			if n.sleepUntilSlot(1); slices.Contains(n.listExcluded(), entryIndex) {
				violation = fmt.Errorf("the entry is excluded after %d slots", slot+1)
			}
		}
		knownissue.ExpectFailure(t, violation)
	})
}

// Without phones, validators of this speed save a block in every slot.
func TestKnownIssuePhonesHaltValidatorsThatAreVerySlow(t *testing.T) {
	t.Parallel()
	Run(t, 6, func(t *testing.T, n *Network) {
		const slotCount = 8
		n.openPhones(AccountCount)
		n.SetDatagramCost(DatagramCost{PerDatagram: 10 * time.Millisecond})
		startHeight := n.GetStatus(1).Height
		n.sleepUntilSlot(slotCount)
		var violation error
		if blockCount := n.GetStatus(1).Height - startHeight; blockCount < slotCount {
			violation = fmt.Errorf("%d slots had %d blocks", slotCount, blockCount)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

// createLayerLoss loses all datagrams from and to the members of layer.
func createLayerLoss(n *Network, layer int) linkFault {
	return func(_ bool, datagram udp.Datagram) (time.Duration, bool) { return 0, n.findLayer(datagram) == layer }
}

// findLostSlots applies faults, and returns an error if payments lose slots from three slots later on.
func (n *Network) findLostSlots(faults map[int]linkFault) error {
	setActive := n.setLinkFaults(faults)
	phones := n.openPhones(16)
	setActive(true)
	n.sleepUntilSlot(3)
	lostCounts := n.countLostSlots(phones, 3)
	setActive(false)
	time.Sleep(time.Second) // Delivers the delayed datagrams.
	if slices.Max(lostCounts) > 0 {
		return fmt.Errorf("the phones lose %v slots, and the excluded members are %v", lostCounts, n.listExcluded())
	}
	return nil
}
