package node_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/lab/longtest"
)

var faultStep = flag.Duration("fault-step", 0, "sweep each fault over the slot in these steps; 0 tries one instant")

// measureLatencies pays from every phone every 5 s for 25 s, calls fail after 10 s and offset, and returns
// the sorted times to the confirmations.
func measureLatencies(n *inprocess.Network, phones []*client.Client, offset time.Duration, fail func()) (latencies []time.Duration) {
	const step, period, duration = 50 * time.Millisecond, 5 * time.Second, 25 * time.Second
	type offer struct {
		phone *client.Client
		key   string
		at    time.Time
	}
	interval := n.Genesis.Parameters.BlockInterval
	time.Sleep(time.Until(n.Genesis.GetSlotStart(n.Genesis.GetSlot(time.Now()) + 2)))
	var open []offer
	for elapsed := time.Duration(0); elapsed < duration || len(open) > 0 && elapsed < 10*interval; elapsed += step {
		if elapsed == interval+offset {
			fail()
		}
		for index, phone := range phones {
			if elapsed < duration && (elapsed+time.Duration(index)*step)%period == 0 {
				open = append(open, offer{phone, elapsed.String(), time.Now()})
				_, err := phone.Pay(client.Order{Key: elapsed.String(), Outputs: []client.Output{{Recipient: client.AccountFromIndex(uint32((index + 1) % len(phones))), Amount: 1}}})
				n.RequireNoError(err)
			}
		}
		time.Sleep(step)
		open = slices.DeleteFunc(open, func(offered offer) bool {
			payment, err := offered.phone.GetPayment(offered.key)
			if n.RequireNoError(err); payment.Status == client.StatusConfirmed {
				latencies = append(latencies, time.Since(offered.at))
			}
			return payment.Status == client.StatusConfirmed
		})
	}
	for _, offered := range open {
		latencies = append(latencies, time.Since(offered.at))
	}
	slices.Sort(latencies)
	return latencies
}

// The clock is simulated, so the latencies count the protocol's waits and no computation.
func TestLosingAQuarterOfALayerCostsOneSlot(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const validatorCount, maxLatency = 24, 25 * time.Second
	offsets := []time.Duration{100 * time.Millisecond} // with packets in flight, and after the last suspicions
	for offset := *faultStep; offset > 0 && offset < 10*time.Second; offset += *faultStep {
		offsets = append(offsets, offset)
	}
	for layer := range chain.LayerCount {
		for _, action := range []string{"kill", "partition"} {
			for _, offset := range offsets {
				t.Run(fmt.Sprintf("layer %d/%s/%v", layer+1, action, offset), func(t *testing.T) {
					t.Parallel()
					inprocess.Run(t, validatorCount, func(t *testing.T, n *inprocess.Network) {
						var phones []*client.Client
						for account := range uint32(inprocess.AccountCount) {
							phones = append(phones, n.OpenPhone(account))
						}
						latencies := measureLatencies(n, phones, offset, func() {
							for _, index := range []int{layer + chain.LayerCount, layer + 5*chain.LayerCount} {
								if n.SetPartitioned(index, true); action == "kill" {
									n.StopValidators(index)
								}
							}
						})
						p99 := latencies[len(latencies)*99/100]
						if t.Logf("p99 %v, max %v", p99, latencies[len(latencies)-1]); p99 > maxLatency {
							t.Errorf("p99 of %d payments is %v, expected at most %v", len(latencies), p99, maxLatency)
						}
					})
				})
			}
		}
	}
}
