package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// With 72 validators the spare shards cover a sixth of the relays. The uplinks are as slow for this block as 20 Mbit/s
// are for 80,000 payments, and the failure detector takes 1.9 s.
func TestFailureOfAQuarterOfTheRelaysCostsNoRoundAndLittleTime(t *testing.T) {
	const validatorCount, paymentCount = 72, 4000
	for _, offset := range []time.Duration{400 * time.Millisecond, 1900 * time.Millisecond} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			t.Parallel()
			n := startSlowUplinkNetwork(t, validatorCount, paymentCount/4, 20)
			var failed chain.Bitmap
			for id := chain.ValidatorID(0); id < validatorCount; id += 4 {
				failed.Set(id)
			}
			failed.Clear(n.getProposer().id)
			holders := slices.Collect(n.nodes[0].peers.exits.Subtract(failed).All())
			for index := range paymentCount {
				n.nodes[holders[index%len(holders)]].Submit(n.now, [][]byte{n.signRandomPayment(index % len(n.keys))})
			}
			failedAt := n.genesis.GetSlotStart(1).Add(offset)
			n.scheduleEvent(failedAt, func() {
				for id := range failed.All() {
					n.nodes[id].stop()
				}
			})
			n.scheduleEvent(failedAt.Add(1900*time.Millisecond), func() {
				for _, node := range n.listRunning() {
					node.SetSuspects(n.now, failed)
				}
			})
			n.runBlocks(1)
			n.requireExecuted()
			n.requireLastCommit(0, 6*time.Second)
		})
	}
}
