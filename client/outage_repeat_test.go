package client

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// A second outage begins after the delay of a payment has ended, and before its reply.
func TestDelayIsRepeatedOnlyIfThePaymentMayBeUnsent(t *testing.T) {
	const outage = 10 * time.Minute
	for name, testCase := range map[string]struct {
		isAcknowledged    bool
		timeUntilOutage   time.Duration
		isExpectedToDelay bool
	}{
		"acknowledged":             {true, 0, false},
		"unacknowledged":           {false, 0, true},
		"acknowledged, unanswered": {true, 4 * slotLength, true},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				getLeavesAt := func(w *wallet) uint64 { return w.history.byKey["rent"].LeavesAt }
				n.Update(func() {
					phone.socket.IsOffline, n.RewriteAnswer = true, func(ledger.Request, []byte) []byte { return nil }
				})
				time.Sleep(outage)
				phone.pay("rent", newOutput(2, 100))
				// A stored delay is not drawn again. A random one can be zero, and would sign the payment at the reconnection.
				leavesAt := readWallet(phone, func(w *wallet) uint64 {
					w.history.byKey["rent"].LeavesAt = w.book.OnlineCount + uint64(outage/slotLength)
					return getLeavesAt(w)
				})
				n.Update(func() { phone.socket.IsOffline = false })
				n.WaitUntil("the delay ends with the next packet", 2*outage, func() bool {
					return readWallet(phone, func(w *wallet) bool { return w.book.OnlineCount+1 == leavesAt })
				})
				time.Sleep(slotLength / 2)
				if testCase.isAcknowledged {
					time.Sleep(slotLength*3/4 + testCase.timeUntilOutage)
				}
				n.Update(func() { phone.socket.IsOffline = true })
				time.Sleep(outage)
				n.Update(func() { phone.socket.IsOffline, n.RewriteAnswer = false, nil })
				phone.waitForStatus("rent", StatusConfirmed, 2*outage)
				if isDelayed := readWallet(phone, getLeavesAt) != leavesAt; isDelayed != testCase.isExpectedToDelay {
					n.t.Errorf("a second delay was drawn: %v, expected %v", isDelayed, testCase.isExpectedToDelay)
				}
				n.ExpectSpent(0, 100)
			})
		})
	}
}
