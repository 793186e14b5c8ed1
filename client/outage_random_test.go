package client

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/chain"
)

// checkDelayBound gives p short sessions with outages in between, queues a payment in the last outage, and leaves p
// online. It returns an error unless Payment.LeavesAt is within the outage's length, and the payment is signed then.
func (p *testPhone) checkDelayBound(random *rand.Rand) error {
	drawDuration := func(mean time.Duration) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }
	var outageStart time.Time
	for index := range 1 + random.IntN(3) {
		openedAt := time.Now()
		if p.start(); index == 0 {
			p.waitForPacket()
		}
		if time.Sleep(drawDuration(30 * time.Second)); p.GetHealth().Usage.PacketsSent > 0 {
			outageStart = openedAt
		}
		p.n.Require(p.Close())
		time.Sleep(drawDuration(5 * time.Second))
	}
	p.startWithoutLink()
	p.pay("queued", newOutput(1, 1))
	for range 1 + random.IntN(2) {
		time.Sleep(time.Minute + drawDuration(20*time.Second))
		p.startWithoutLink()
	}
	p.start().waitForPacket()
	payment, err := p.GetPayment("queued")
	p.n.Require(err)
	leavesAt := time.Now()
	if !payment.LeavesAt.IsZero() {
		leavesAt = leavesAt.Add(payment.LeavesAt.Sub(p.config.WallClock()))
	}
	if delay, outage := time.Until(leavesAt), time.Since(outageStart); delay > outage {
		return fmt.Errorf("the delay is %v after an outage of at most %v", delay, outage)
	}
	// A packet that follows another one before its acknowledgement is no online time, which is 1% of that on this link.
	for lateCount := 0; lateCount < 2; {
		gap := p.waitForPacket()
		if gap > maxBriefOutage-slotLength {
			return nil // The gap is an outage of its own.
		}
		if gap > 3*time.Second && time.Since(leavesAt) > 2*slotLength {
			lateCount++
		}
	}
	if readWallet(p, func(w *wallet) bool { return w.history.byKey["queued"].HasRow(orderbook.StatusQueued) }) {
		return fmt.Errorf("the payment is unsigned %v after LeavesAt", time.Since(leavesAt))
	}
	return nil
}

// waitForPacket returns the time until the next packet, rounded up to a second.
func (p *testPhone) waitForPacket() (elapsed time.Duration) {
	for count := p.GetHealth().Usage.PacketsSent; p.GetHealth().Usage.PacketsSent == count; elapsed += time.Second {
		time.Sleep(time.Second)
	}
	return elapsed
}

func TestRandomDelayEndsWithinTheOutagesLength(t *testing.T) {
	adjust := func(parameters *chain.Parameters) {
		usePoisson(parameters)
		disableLoops(parameters) // Usage.PacketsSent counts loops and drops too.
		parameters.PhoneDropInterval = 0
	}
	runNetwork(t, 1, adjust, func(n *testNetwork) {
		var group sync.WaitGroup
		for account := range uint32(100) {
			phone := n.newPhone(2+account, lossless2G)
			random := rand.New(rand.NewPCG(uint64(account), 0))
			skew := time.Duration(random.Int64N(int64(48*time.Hour))) - 24*time.Hour
			phone.config.WallClock = func() time.Time { return time.Now().Add(skew) }
			group.Go(func() {
				if err := phone.checkDelayBound(random); err != nil {
					n.t.Errorf("account %d: %v", 2+account, err)
				}
				n.Require(phone.Close())
			})
		}
		group.Wait()
	})
}
