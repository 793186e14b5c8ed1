package mix

import (
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
)

func TestLeadSpreadFollowsTheShareOfDelayedFrames(t *testing.T) {
	const busyCount, minSpread = 6000, 11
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
			controller.update(step.phoneCount, delayedTotal, parameters)
		}
		if spread := controller.getLeadSpread(step.phoneCount, parameters); spread != step.expectedSpread {
			t.Fatalf("the spread is %d after %+v", spread, step)
		}
	}
}
