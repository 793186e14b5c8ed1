package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// A payment of an outage waits up to an hour of online time, so a phone with short sessions can hold it for long.
func TestEveryPaymentOfShortSessionsGetsItsOutcomeOnceThePhoneStaysOnline(t *testing.T) {
	const sessionCount = 12
	for schedule, adjust := range map[string]func(*chain.Parameters){"slotted": useShortDelays, "poisson": usePoisson} {
		t.Run(schedule, func(t *testing.T) {
			runNetwork(t, 2, adjust, func(n *testNetwork) {
				phone, random := n.connectPhone(0, "3g"), rand.New(rand.NewPCG(1, 2))
				for index := range 2 * sessionCount {
					isOffline, maxDuration := index%2 == 0, 40*time.Second
					if n.Update(func() { phone.socket.IsOffline = isOffline }); isOffline {
						maxDuration = 5 * time.Minute
					}
					time.Sleep(time.Duration(random.Int64N(int64(maxDuration))))
					phone.pay(fmt.Sprint(index), newOutput(uint32(1+index), 1))
				}
				n.WaitUntil("no row is queued", 70*time.Minute, func() bool {
					time.Sleep(slotLength)
					return phone.GetHealth().QueuedRows == 0
				})
				n.ExpectSpent(0, 2*sessionCount)
			})
		})
	}
}
