package client

import (
	"testing"
	"time"
)

// createSale returns a request for 5 of a connected seller of account 1.
func (n *testNetwork) createSale() Sale {
	seller := n.connectPhone(1, lossless)
	sale, err := seller.NewSale(5)
	n.Require(err)
	n.Require(seller.Close())
	return sale
}

func TestRequestThatVersion3PaidIsHeldAfterAnEqualPurchase(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.Require(n.repeatSaleAfterAnEqualPurchase(generateSaleID()))
	})
}

func TestOnlyARequestFromBeforeTheReplacedKeysPaymentIsHeld(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		time.Sleep(3 * slotLength)
		paid := n.createSale()
		n.execute(n.signSaleAsVersion3(paid.ID))
		time.Sleep(3 * slotLength)
		later := []Sale{n.createSale(), n.createSale()}
		phone := n.replaceKey().readHistory()
		for _, sale := range later {
			if phone.start().signCode(sale.ID, newOutput(1, 5), sale.ID) == "" {
				n.t.Fatal("a request from after the payment got no code")
			}
			phone.sendDirectly(sale.ID)
			phone.waitForStatus(sale.ID, StatusConfirmed, recoveryTimeout)
		}
		if phone.signCode(paid.ID, newOutput(1, 5), paid.ID) != "" || !phone.hasStatus(paid.ID, StatusHeld) {
			n.t.Errorf("the payments are %+v, expected the last one held", phone.ListPayments())
		}
		n.ExpectSpent(0, 15)
	})
}
