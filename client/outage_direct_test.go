package client

import (
	"testing"
	"time"
)

func TestOutageAfterSendDirectlyDelaysThePayment(t *testing.T) {
	for name, isClosed := range map[string]bool{"running": false, "closed": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				time.Sleep(2 * slotLength)
				n.Update(func() { phone.socket.IsOffline = true })
				phone.signCode("sale", newOutput(1, 1), "")
				if phone.sendDirectly("sale"); isClosed {
					n.Require(phone.Close())
				}
				if time.Sleep(10 * time.Minute); isClosed {
					phone.start()
				}
				n.Require(phone.checkSpread("sale"))
			})
		})
	}
}

func TestSendDirectlyAtTheEndOfAnOutageIsNotDelayed(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.Update(func() { phone.socket.IsOffline = true })
		phone.pay("queued", newOutput(1, 1))
		time.Sleep(maxSpread)
		n.Update(func() { phone.socket.IsOffline = false })
		n.WaitUntil("the phone is ready", 5*time.Minute, func() bool { return phone.GetHealth().Ready })
		phone.sendDirectly("queued")
		phone.waitForStatus("queued", StatusConfirmed, 2*settleTimeout)
	})
}

func TestReopeningAfterSendingAnOldCodeDirectlyIsNoOutage(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.signCode("code", newOutput(1, 1), "")
		time.Sleep(maxSpread)
		phone.sendDirectly("code")
		phone.start().waitForStatus("code", StatusConfirmed, 2*settleTimeout)
	})
}
