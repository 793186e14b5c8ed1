package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
)

func TestPaymentsOfAClosureAreSpreadAfterTheOpening(t *testing.T) {
	const closedDuration, paymentCount = 25 * time.Minute, 10
	runNetwork(t, 1, phonenet.UseServiceHours("00:27-00:02"), func(n *testNetwork) {
		opening := n.Chain.Genesis.Time.Add(2*time.Minute + closedDuration)
		phones := []*testPhone{n.connectPhone(0, lossless), n.newPhone(2, lossless)}
		phones[1].config.WallClock = func() time.Time { return time.Now().Add(-1000 * time.Hour) }
		phones[1].start()
		// At these times a phone still sends cover, sleeps, and sends cover again.
		leads := []time.Duration{closedDuration - slotLength, closedDuration / 2, 3 * slotLength}
		for _, lead := range leads {
			time.Sleep(time.Until(opening.Add(-lead)))
			for _, phone := range phones {
				for number := range paymentCount {
					phone.pay(fmt.Sprint(lead, number), newOutput(1, 1))
				}
				if health := phone.GetHealth(); health.Ready || !health.ResumesAt.Equal(opening) {
					t.Errorf("%v before the opening the health is %+v", lead, health)
				}
			}
		}
		time.Sleep(time.Until(opening))
		n.ExpectSpent(0, 0)
		n.ExpectSpent(2, 0)
		time.Sleep(4 * slotLength)
		for _, phone := range phones {
			for _, lead := range leads {
				// Each payment leaves this early with a probability below 1 in 25.
				earlyCount := 0
				for number := range paymentCount {
					if payment, _ := phone.GetPayment(fmt.Sprint(lead, number)); payment.LeavesAt.IsZero() {
						earlyCount++
					}
				}
				if earlyCount > 7 {
					t.Errorf("%d of the %d payments from %v before the opening have left with it", earlyCount, paymentCount, lead)
				}
			}
			phone.pay("new", newOutput(1, 1))
			phone.waitForStatus("new", StatusConfirmed, 3*slotLength)
		}
		time.Sleep(closedDuration + 3*slotLength)
		n.ExpectSpent(0, uint64(len(leads)*paymentCount+1))
		n.ExpectSpent(2, uint64(len(leads)*paymentCount+1))
	})
}

func TestPaymentsOfAClosureLeaveBeforeTheNextOne(t *testing.T) {
	const openDuration, paymentCount = 25 * time.Minute, 20
	runNetwork(t, 1, phonenet.UseServiceHours("01:10-01:35"), func(n *testNetwork) {
		opening, phone := n.Chain.Genesis.Time.Add(70*time.Minute), n.newPhone(0, lossless).start()
		for number := range paymentCount {
			phone.pay(fmt.Sprint(number), newOutput(1, 1))
		}
		time.Sleep(time.Until(opening.Add(openDuration)))
		n.ExpectSpent(0, paymentCount)
	})
}

// The outage of 29 minutes ends three minutes before the closing.
func TestDepartureOfADelayedPaymentIsNotInAClosure(t *testing.T) {
	const paymentCount = 20
	runNetwork(t, 1, phonenet.UseServiceHours("00:00-00:32"), func(n *testNetwork) {
		closing, phone := n.Chain.Genesis.Time.Add(32*time.Minute), n.connectPhone(0, lossless)
		n.Update(func() { phone.socket.IsOffline = true })
		time.Sleep(time.Until(closing.Add(-3 * time.Minute)))
		for number := range paymentCount {
			phone.pay(fmt.Sprint(number), newOutput(1, 1))
		}
		n.Update(func() { phone.socket.IsOffline = false })
		time.Sleep(time.Until(closing))
		delayedCount := 0
		for number := range paymentCount {
			if payment, _ := phone.GetPayment(fmt.Sprint(number)); !payment.LeavesAt.IsZero() {
				// The estimate counts from the phone's last packet, and its clock differs slightly from the network's.
				_, isClosed := n.Chain.Genesis.Parameters.ServiceHours.FindClosure(payment.LeavesAt.Add(time.Second))
				if delayedCount++; isClosed && payment.LeavesAt.Sub(closing) > slotLength {
					t.Errorf("payment %d leaves at %v, when the network is closed", number, payment.LeavesAt)
				}
			}
		}
		if delayedCount == 0 {
			t.Error("no payment is delayed")
		}
	})
}
