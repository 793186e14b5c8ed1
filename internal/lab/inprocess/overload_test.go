package inprocess

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/lab/longtest"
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

func countReplies(phones []*client.Client) (replyCount int) {
	for _, phone := range phones {
		replyCount += int(phone.GetHealth().Usage.RepliesReceived)
	}
	return replyCount
}

// The usual traffic then takes half of an entry's core, and its bursts outlast the links' timeouts.
func TestSuddenSlowdownOfAllValidatorsCostsNoBlock(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	Run(t, 6, func(t *testing.T, n *Network) {
		const slotCount = 8
		phones := n.openPhones(AccountCount)
		n.SetDatagramCost(DatagramCost{PerDatagram: 5 * time.Millisecond})
		startHeight := n.GetStatus(1).Height
		n.sleepUntilSlot(slotCount - 2)
		replyCount := countReplies(phones)
		n.sleepUntilSlot(2)
		blockCount, replyCount := n.GetStatus(1).Height-startHeight, countReplies(phones)-replyCount
		if blockCount != slotCount || replyCount < len(phones) {
			t.Errorf("%d slots had %d blocks, and the last two %d replies, expected at least %d", slotCount, blockCount, replyCount, len(phones))
		}
	})
}

// At 10 kB a second, the validators' own datagrams exceed their CPU time, and no admission of phones can help.
func TestBlocksResumeAfterValidatorsHadNoCPUTimeForTheirOwnDatagrams(t *testing.T) {
	t.Parallel()
	Run(t, 6, func(t *testing.T, n *Network) {
		phones := n.openPhones(4)
		n.SetDatagramCost(DatagramCost{PerByte: 100 * time.Microsecond})
		n.sleepUntilSlot(4)
		n.SetDatagramCost(DatagramCost{})
		height := n.GetStatus(1).Height
		if n.sleepUntilSlot(2); n.GetStatus(1).Height == height {
			t.Fatalf("the height is still %d two slots after the shortage", height)
		}
		n.ConfirmPayment(phones[0], "after", 1, 1)
	})
}

// The handshakes of all phones at once exceed the CPU time of the entry, and do not take turns as packets do.
func TestKnownIssueColdStartOfManyPhonesTakesSeveralSlots(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	Run(t, 3, func(t *testing.T, n *Network) {
		const slotCount = 2
		n.SetDatagramCost(DatagramCost{PerDatagram: 14 * time.Millisecond})
		n.sleepUntilSlot(6)
		var phones []*client.Client
		for account := range uint32(AccountCount) {
			phones = append(phones, n.OpenPhone(account))
		}
		n.sleepUntilSlot(slotCount)
		var violation error
		if waiting := slices.DeleteFunc(phones, func(phone *client.Client) bool { return phone.GetHealth().Ready }); len(waiting) > 0 {
			violation = fmt.Errorf("%d of %d phones have no session after %d slots", len(waiting), AccountCount, slotCount)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
