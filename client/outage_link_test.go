package client

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// checkSpread restores the phone's link, and returns an error unless the payment with key then draws a delay.
func (p *testPhone) checkSpread(key string) error {
	p.n.Update(func() { p.socket.IsOffline, p.socket.Impair = false, nil })
	for range 5 * time.Minute / time.Second {
		time.Sleep(time.Second)
		if readWallet(p, func(w *wallet) bool { return w.history.byKey[key].LeavesAt > 0 }) {
			return nil
		}
	}
	return errors.New("the transaction was not delayed after the outage")
}

func (p *testPhone) startWithoutLink() {
	p.start()
	p.n.Update(func() { p.socket.IsOffline = true })
}

func TestTransactionOfAnyOutageIsDelayed(t *testing.T) {
	const outage = 10 * time.Minute
	for name, enterOffline := range map[string]func(n *testNetwork, phone *testPhone, stepClock func()){
		"cancellation without a session": func(n *testNetwork, phone *testPhone, _ func()) {
			phone.startWithoutLink()
			phone.signCode("offline", newOutput(1, 1), "")
			_, err := phone.Cancel("offline")
			n.Require(err)
			time.Sleep(outage)
		},
		"only small datagrams pass": func(n *testNetwork, phone *testPhone, _ func()) {
			n.Update(func() {
				phone.socket.Impair = func(isUplink bool, size int) (time.Duration, bool) {
					return 0, isUplink && size > message.UplinkSize
				}
			})
			time.Sleep(outage)
			phone.pay("offline", newOutput(1, 1))
		},
		"resumption without a link": func(n *testNetwork, phone *testPhone, stepClock func()) {
			n.AdvanceToOffset(slotLength * 3 / 4)
			n.Update(func() { phone.socket.IsOffline = true })
			stepClock()
			time.Sleep(3 * slotLength)
			phone.pay("offline", newOutput(1, 1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.newPhone(0, lossless)
				var step atomic.Int64
				phone.config.WallClock = func() time.Time { return time.Now().Add(time.Duration(step.Load())) }
				phone.start()
				time.Sleep(4 * slotLength)
				enterOffline(n, phone, func() { step.Store(int64(outage)) })
				n.Require(phone.checkSpread("offline"))
			})
		})
	}
}

func TestOutageOfAWalletOpenedWithoutALinkIncludesTheTimeBeforeOpen(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.Require(phone.Close())
		time.Sleep(maxSpread)
		phone.startWithoutLink()
		phone.pay("offline", newOutput(1, 1))
		time.Sleep(time.Minute)
		n.Require(phone.checkSpread("offline"))
	})
}

func TestShortOutageAcrossAReopeningDelaysNothing(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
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
