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

func TestReopeningWithoutALinkKeepsTheTimeBeforeOpen(t *testing.T) {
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
		if readWallet(phone, func(w *wallet) bool { return w.outage.hasConnected }) {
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

func TestWaitForAnOverloadedEntryCountsFromOpen(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		openDeferredPhone := func(account uint32, waitDuration time.Duration) *testPhone {
			n.Validators[0].SendDelay.Store(int64(time.Second))
			phone := n.newPhone(account, lossless).start()
			phone.pay("queued", newOutput(2, 1))
			time.Sleep(waitDuration)
			if health := phone.GetHealth(); health.Usage.PacketsSent > 0 {
				n.t.Fatalf("the health is %+v, expected no session", health)
			}
			n.Validators[0].SendDelay.Store(0)
			return phone
		}
		phone := openDeferredPhone(0, maxConnectTime+slotLength)
		phone.waitForStatus("queued", StatusConfirmed, maxBriefOutage)
		if leavesAt := readWallet(phone, func(w *wallet) uint64 { return w.history.byKey["queued"].LeavesAt }); leavesAt != 0 {
			n.t.Errorf("the payment was delayed until packet %d", leavesAt)
		}
		n.Require(phone.Close())

		phone = openDeferredPhone(1, maxBriefOutage)
		n.Require(phone.checkSpread("queued"))
		phone.waitForStatus("queued", StatusConfirmed, 2*maxBriefOutage)
	})
}
