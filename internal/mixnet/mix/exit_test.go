package mix

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// The ledger bounds its work per call of Answer, which runs on the goroutine that forwards packets. A request
// that is labelled or routed like a loop must not get a call of its own.
func TestOnlyAnExitAnswersRequestsAndOnlyOncePerSlot(t *testing.T) {
	const requestCount = 4
	for _, test := range []struct {
		schedule  chain.Schedule
		target    chain.ValidatorID
		isBatched bool
	}{
		{chain.ScheduleSlotted, exitID, false}, {chain.ScheduleSlotted, entryID, false},
		{chain.SchedulePoisson, entryID, false}, {chain.SchedulePoisson, exitID, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			network, source := startNetwork(t, 3, test.schedule, nil), route.NewSource()
			view := network.Directory.GetView()
			for index := range requestCount {
				network.advanceTo(30*time.Second + time.Duration(index)*time.Second)
				label := onion.Label{Slot: 2, IsBatched: test.isBatched}
				if test.isBatched {
					label.Slot = 3
				}
				envelope, err := onion.NewEnvelope(source.DrawDelays(&view, label, middleID, test.target), source)
				if err != nil {
					t.Fatal(err)
				}
				network.getMixer(middleID).HandleMessage(entryID+exitID-test.target, message.Packet{Label: label, Data: envelope.Seal(requestBody)}.Encode())
			}
			network.advanceTo(50 * time.Second)
			network.expectDrops(test.target, dropRoute, requestCount)
			if held := network.getMixer(test.target).TakeRequests(time.Now()); len(held) > 0 {
				t.Errorf("%+v: the mix holds %d requests, expected none", test, len(held))
			}
		})
	}
}
