package client

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// This is the workaround of docs/wallet.md. The entry is the only one, so the buyer cannot leave it.
func TestCensoredBuyerCancelsAndPaysThroughACarrier(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		seller := n.connectPhone(1, lossless)
		time.Sleep(slotLength) // The entry lists a session after its first frame.
		sellerSession := n.GetServer(0).ListSessions()[0]
		buyer := n.connectPhone(0, lossless)
		n.Update(func() {
			n.Validators[0].AcceptFrame = func(session *phonelink.Session, _ []byte) bool { return session == sellerSession }
		})
		buyer.pay("direct", newOutput(1, 5))
		buyer.waitForStatus("direct", StatusUnconfirmed, 8*slotLength)

		cancelCode, err := buyer.SignCancelCode("direct")
		n.Require(err)
		_, err = buyer.AcceptReceiptCode(seller.carry(cancelCode, StatusCancelled, settleTimeout).ReceiptCode)
		n.Require(err)
		buyer.waitForStatus("direct", StatusCancelled, 0)
		buyer.acceptReceipt(seller.carry(buyer.signCode("carried", newOutput(1, 7), ""), StatusConfirmed, settleTimeout))
		n.ExpectSpent(0, 7)
	})
}
