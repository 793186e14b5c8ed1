package client

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Validators refuse such a slot, but a block of an earlier format can have one.
func TestOldIncomingPaymentIsNotDatedAfterALaterSale(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		seller := n.connectPhone(1, lossless)
		time.Sleep(2 * slotLength)
		n.AdvanceToOffset(phonenet.CommitOffset - 100*time.Millisecond)
		rows := []ledger.Output{{Recipient: 1, Amount: 500}}
		batch, err := n.State.Check(n.signAs(0, ledger.UnsignedTransaction{Kind: ledger.KindPayment, Outputs: rows}))
		n.Require(err)
		n.Update(func() {
			n.Pool.Add(batch)
			n.SlotError = uint64(365 * 24 * time.Hour / slotLength)
		})
		time.Sleep(time.Second)
		n.Update(func() { n.SlotError, n.IsHalted = 0, true })
		time.Sleep(2 * slotLength)
		n.Update(func() { n.IsHalted = false })

		time.Sleep(30 * slotLength)
		saleTime := seller.GetHealth().NetworkTime
		n.Require(seller.RequestIncoming())
		n.WaitUntil("the payment is listed", time.Minute, func() bool { return len(seller.ListIncoming()) == 1 })
		if incoming := seller.ListIncoming()[0]; incoming.Time.After(saleTime) {
			t.Errorf("a payment from 5 minutes before the sale at %v has the time %v", saleTime, incoming.Time)
		}
	})
}
