package connection

import (
	"fmt"
	"testing"
	"time"
)

// stallTimers keeps the timers of all phones from running for duration.
func (n *testNetwork) stallTimers(duration time.Duration) {
	for range cap(n.network.handlers) {
		n.network.handlers.acquire()
	}
	time.Sleep(duration)
	for range cap(n.network.handlers) {
		n.network.handlers.release()
	}
}

// In each slot the phone's timer cannot run from just before its packet is due.
func TestStalledPhoneKeepsItsRateAndItsEntry(t *testing.T) {
	const slotCount = 6
	for _, stall := range []time.Duration{2 * time.Second, 4 * time.Second} {
		t.Run(fmt.Sprint(stall), func(t *testing.T) {
			runNetwork(t, 2, disableLoops, func(n *testNetwork) {
				phone := n.startSeededPhone(lossless, 0)
				time.Sleep(4*slotLength + slotLength/2)
				before := phone.GetStatus().Usage.PacketsSent
				for range slotCount {
					n.AdvanceToOffset(slotLength - 1200*time.Millisecond)
					n.stallTimers(stall)
				}
				n.AdvanceToOffset(slotLength / 2)
				if count := phone.GetStatus().Usage.PacketsSent - before; count != slotCount {
					n.t.Errorf("the phone sent %d packets in %d slots", count, slotCount)
				}
				phone.expectNoAvoidance()
			})
		})
	}
}
