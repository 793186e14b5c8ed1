package inprocess

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Three of ten validators delay all but their heartbeats while a block is decided, and nobody suspects them.
func TestKnownIssueMinorityDelaysEveryBlock(t *testing.T) {
	t.Parallel()
	Run(t, 10, func(t *testing.T, n *Network) {
		const delay, tolerance = 700 * time.Millisecond, 200 * time.Millisecond
		measureUpperQuartile := func(slotCount int) time.Duration {
			var offsets []time.Duration
			for range slotCount {
				n.sleepUntilSlot(1)
				offsets = append(offsets, n.GetStatus(0).Replica.Stages.Commit)
			}
			slices.Sort(offsets)
			return offsets[slotCount*3/4]
		}
		delayDatagrams := func(isInbound bool, datagram udp.Datagram) (time.Duration, bool) {
			if !isInbound && len(datagram.Data) > maxHeartbeatSize && n.getSlotOffset() < 3*time.Second {
				return delay, false
			}
			return 0, false
		}
		setActive := n.setLinkFaults(map[int]linkFault{entryIndex: delayDatagrams, middleIndex: delayDatagrams, exitIndex: delayDatagrams})
		n.sleepUntilSlot(2)
		healthy := measureUpperQuartile(5)
		setActive(true)
		var violation error
		if delayed := measureUpperQuartile(11); delayed > healthy+tolerance {
			violation = fmt.Errorf("the upper quartile of the blocks is saved %v after its slot's start, and without the delays after %v", delayed, healthy)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
