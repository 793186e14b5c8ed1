package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
)

func TestKnownIssueResendOfAWalletClosedEarlyInAnOutageIsNotDelayed(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(4 * slotLength)
		n.AdvanceToOffset(7 * time.Second)
		n.Update(func() { phone.socket.IsOffline = true })
		phone.pay("early", newOutput(9, 1))
		phone.waitForStatus("early", StatusSent, slotLength)
		n.Require(phone.Close())
		time.Sleep(10 * time.Minute)
		knownissue.ExpectFailure(n.t, phone.start().checkDelay("early"))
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
