package inprocess

import (
	"testing"
	"time"
)

// A datagram costs so much CPU time that the handshakes of 60 phones saturate an entry, as thousands do on a real host.
func TestPhonesThatSaturateTheEntriesCauseNoSuspectAndCostNoBlock(t *testing.T) {
	t.Parallel()
	Run(t, 6, func(t *testing.T, n *Network) {
		n.SetDatagramCost(DatagramCost{PerDatagram: 4 * time.Millisecond})
		n.sleepUntilSlot(6)
		for account := range uint32(AccountCount) {
			n.OpenPhone(account)
		}
		for slot := range 6 {
			height := n.GetStatus(1).Height
			n.sleepUntilSlot(1)
			status := n.GetStatus(1)
			if entry := status.Members[entryIndex]; status.Height == height || !entry.Live || entry.Condition != "" {
				t.Fatalf("slot %d has %d blocks, and the entry's condition is %q", slot, status.Height-height, entry.Condition)
			}
		}
		if admission := n.GetStatus(entryIndex).Mix.Admission; admission.Capacity != admission.CPUCapacity || admission.Capacity > 400 {
			t.Errorf("the admission is %+v, expected a CPU capacity of about 200", admission)
		}
	})
}
