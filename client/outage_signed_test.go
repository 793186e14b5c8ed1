package client

import (
	"fmt"
	"testing"
	"time"
)

func TestSignedPaymentsLeaveAtTheirAnnouncedTime(t *testing.T) {
	for _, queuedCount := range []int{0, 10} {
		t.Run(fmt.Sprint(queuedCount, " queued"), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				const outage, signedCount = 20 * time.Minute, 3
				phone := n.connectPhone(0, lossless)
				n.Update(func() { phone.socket.IsOffline = true })
				for index := range signedCount {
					phone.pay(fmt.Sprint("signed", index), newOutput(1, 1))
					phone.waitForStatus(fmt.Sprint("signed", index), StatusSent, 2*slotLength)
				}
				time.Sleep(outage)
				for index := range queuedCount {
					phone.pay(fmt.Sprint("queued", index), newOutput(2, 1))
				}
				n.Require(phone.checkSpread("signed0"))
				announced, announcedAt := phone.ListPayments(), time.Now()
				time.Sleep(2 * outage)
				for index, payment := range phone.ListPayments()[:signedCount] {
					leavesAt := announced[index].LeavesAt
					if leavesAt.IsZero() {
						leavesAt = announcedAt
					}
					if payment.Status != StatusConfirmed || payment.FinalAt.Sub(leavesAt).Abs() > 3*slotLength {
						n.t.Errorf("payment %s is %s at %v, expected confirmed at about %v", payment.Key, payment.Status, payment.FinalAt, leavesAt)
					}
				}
			})
		})
	}
}

func TestTransactionOfAnEarlierReleaseIsDelayed(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.config.Offline = true
		phone.start().signCode("code", newOutput(9, 2), "")
		readWallet(phone, func(w *wallet) any { // 0.3.0 stores neither field.
			w.outage.Unacknowledged, w.outage.ConnectedNetworkTime = nil, time.Time{}
			w.batch.stageAccount()
			n.Require(w.commit())
			return nil
		})
		phone.start().sendDirectly("code")
		n.Require(phone.Close())
		time.Sleep(10 * time.Minute)
		phone.config.Offline = false
		n.Require(phone.start().checkDelay("code"))
	})
}
