package client

import (
	"slices"
	"testing"
	"time"
)

func TestPaymentIsUnconfirmedDirectlyAfterASuspensionOrAReopening(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, wakeAt := n.newPhone(0, lossless), time.Now().Add(time.Second)
		phone.config.Offline, phone.config.WallClock = true, func() time.Time {
			if time.Now().Before(wakeAt) {
				return time.Now()
			}
			return time.Now().Add(2 * time.Minute)
		}
		phone.start().pay("bread", newOutput(1, 1))
		time.Sleep(time.Second)
		for _, event := range []string{"suspension", "reopen"} {
			if status := phone.ListPayments()[0].Status; status != StatusUnconfirmed {
				n.t.Errorf("after the %s the payment is %s, expected unconfirmed", event, status)
			}
			phone.start()
		}
	})
}

func TestDeadlineThatPassedWhileClosedIsReportedAfterOpen(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.pay("bread", newOutput(1, 1))
		n.Require(phone.Close())
		time.Sleep(2 * time.Minute)
		phone.start().start() // The first session ends before its report.
		time.Sleep(slotLength)
		if statuses := phone.listStatuses("bread"); !slices.Equal(statuses, []Status{StatusQueued, StatusUnconfirmed}) {
			n.t.Errorf("OnUpdate reported %v, expected queued and unconfirmed", statuses)
		}
	})
}
