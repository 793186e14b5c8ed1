package mix

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestLeadSpreadFollowsTheShareOfDelayedFrames(t *testing.T) {
	const unspreadPhoneCount, busyCount, minSpread = 1500, 6000, 11
	parameters := new(chain.GetDefaultParameters(""))
	var controller spreadController
	var delayedTotal uint64
	for _, step := range []struct {
		phoneCount, delayedCount, slotCount int
		expectedSpread                      uint8
	}{
		{750, 750, 10, 0},
		{busyCount, 0, 1, minSpread},
		{busyCount, busyCount, 1, 15},
		{busyCount, busyCount / 20, 100, 15},
		{busyCount, busyCount, 1000, maxLeadSpread},
		{busyCount, 1, 60, minSpread},
		{busyCount, busyCount, 1000, maxLeadSpread},
		{busyCount, 0, 5, minSpread},
		{unspreadPhoneCount + 10, unspreadPhoneCount, 1000, maxLeadSpread},
		{busyCount, 0, 5, minSpread},
	} {
		for range step.slotCount {
			delayedTotal += uint64(step.delayedCount)
			controller.update(step.phoneCount, delayedTotal, DatagramCosts{}, parameters)
		}
		if spread := controller.getLeadSpread(step.phoneCount, DatagramCosts{}, parameters); spread != step.expectedSpread {
			t.Fatalf("the spread is %d after %+v", spread, step)
		}
	}
}

func TestLeadSpreadFollowsTheCostOfADatagram(t *testing.T) {
	parameters := new(chain.GetDefaultParameters(""))
	for cost, expectedSpread := range map[time.Duration]uint8{0: 0, 50 * time.Microsecond: 0, 500 * time.Microsecond: 11} {
		if spread := new(spreadController).getLeadSpread(750, DatagramCosts{Sending: cost}, parameters); spread != expectedSpread {
			t.Errorf("the spread of 750 phones is %d at %v a datagram, expected %d", spread, cost, expectedSpread)
		}
	}
}
