package client

import (
	"testing"
	"time"
)

func TestLostLinkWithOnlyACodeOpenDelaysNoLaterPayment(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.Update(func() { phone.socket.IsOffline = true })
		phone.signCode("code", newOutput(1, 1), "")
		time.Sleep(time.Minute)
		n.Require(phone.Close())
		time.Sleep(maxSpread)
		n.AdvanceToOffset(time.Second)
		phone.start().pay("new", newOutput(1, 2))
		phone.waitForStatus("new", StatusConfirmed, 4*slotLength)
		if leavesAt := readWallet(phone, func(w *wallet) uint64 { return w.history.byKey["new"].LeavesAt }); leavesAt != 0 {
			n.t.Errorf("the payment was delayed until packet %d", leavesAt)
		}
	})
}

func TestRestartWithoutALinkKeepsTheTimeBeforeOpen(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.Require(phone.Close())
		time.Sleep(10 * time.Minute)
		phone.startWithoutLink()
		phone.pay("offline", newOutput(1, 1))
		time.Sleep(slotLength)
		phone.startWithoutLink()
		time.Sleep(maxConnectTime + slotLength)
		n.Require(phone.checkSpread("offline"))
	})
}

func TestSessionWithoutAPacketCountsAsOnlineTime(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		n.Require(phone.Close())
		phone.config.Offline = false
		n.AdvanceToOffset(time.Second)
		phone.start()
		time.Sleep(slotLength / 2)
		if readWallet(phone, func(w *wallet) bool { return w.packets.hasConnected }) {
			n.t.Fatal("the phone has sent a packet, expected only a session")
		}
		phone.startWithoutLink()
		phone.pay("offline", newOutput(1, 1))
		time.Sleep(maxConnectTime + slotLength)
		n.Update(func() { phone.socket.IsOffline = false })
		phone.waitForStatus("offline", StatusConfirmed, 2*settleTimeout)
		if leavesAt := readWallet(phone, func(w *wallet) uint64 { return w.history.byKey["offline"].LeavesAt }); leavesAt != 0 {
			n.t.Errorf("the payment was delayed until packet %d", leavesAt)
		}
	})
}
