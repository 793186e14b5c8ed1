package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
)

func TestResendOfAWalletClosedEarlyInAnOutageIsDelayed(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(4 * slotLength)
		n.AdvanceToOffset(7 * time.Second)
		n.Update(func() { phone.socket.IsOffline = true })
		phone.pay("early", newOutput(9, 1))
		phone.waitForStatus("early", StatusSent, slotLength)
		n.Require(phone.Close())
		time.Sleep(10 * time.Minute)
		n.Require(phone.start().checkDelay("early"))
	})
}

func TestAcknowledgedPaymentOfAClosedWalletIsNotDelayed(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.pay("sent", newOutput(9, 1))
		phone.waitForStatus("sent", StatusSent, 2*slotLength)
		time.Sleep(time.Second / 2)
		if payment, _ := phone.GetPayment("sent"); payment.Status.IsFinal() {
			n.t.Fatal("the payment has its outcome before Close")
		}
		n.Require(phone.Close())
		time.Sleep(maxSpread)
		phone.start().waitForStatus("sent", StatusConfirmed, settleTimeout)
	})
}

func TestRestOfAPartlyPaidListIsDelayed(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		var outputs []Output
		for index := range 1000 {
			outputs = append(outputs, newOutput(uint32(1+index%9), 1))
		}
		phone.pay("list", outputs...)
		time.Sleep(3 * slotLength)
		n.AdvanceToOffset(slotLength / 2)
		isPartlyPaid := func(w *wallet) bool {
			order := w.history.byKey["list"]
			return order.HasRow(orderbook.StatusConfirmed) && order.HasRow(orderbook.StatusQueued)
		}
		if !readWallet(phone, isPartlyPaid) {
			n.t.Fatal("the list is not partly paid before Close")
		}
		n.Require(phone.Close())
		time.Sleep(10 * time.Minute)
		n.Require(phone.start().checkDelay("list"))
	})
}

// checkDelay returns an error unless the wallet draws a delay for the payment with key.
func (p *testPhone) checkDelay(key string) error {
	time.Sleep(4 * slotLength)
	if readWallet(p, func(w *wallet) uint64 { return w.history.byKey[key].LeavesAt }) == 0 {
		return fmt.Errorf("payment %q left at the reconnection", key)
	}
	return nil
}
