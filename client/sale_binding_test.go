package client

import (
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestCodeWithTheOrderIDOfAnotherSaleIsRefused(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		first, second := n.createSale(), n.createSale()
		code := n.openOfflinePhone(0).signCode(first.ID, newOutput(1, 5), second.ID)
		seller := n.connectPhone(1, lossless)
		if _, err := seller.CarryForSale(second, code); !errors.Is(err, ErrWrongSale) || len(seller.ListCarried()) > 0 {
			n.t.Errorf("CarryForSale returned %v, expected ErrWrongSale and no carried code", err)
		}
	})
}

// The seller cannot recognise the first sale's order ID.
func TestRelabelledCodePaysNoSecondSale(t *testing.T) {
	for name, firstID := range map[string]string{
		"sale of version 0.3.0":  strings.Repeat("aa", saleIDSize),
		"sale of an earlier key": orderbook.GenerateSaleID(make(ed25519.PrivateKey, ed25519.PrivateKeySize), 0),
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				second, buyer, seller := n.createSale(), n.openOfflinePhone(0), n.connectPhone(1, lossless)
				collected, err := seller.CarryForSale(second, buyer.signCode(orderbook.SaleKeyPrefix+firstID, newOutput(1, 5), second.ID))
				n.Require(err)
				transaction := buyer.listSigned()[0]
				_, signature := transaction.SplitSignatures()
				relabelled := readWallet(buyer, func(w *wallet) string {
					return w.codes.encodePaymentCode(transaction, ledger.NonceOpening(signature), firstID)
				})
				carried, err := seller.CarryForSale(Sale{ID: firstID, Recipient: second.Recipient, Amount: 5}, relabelled)
				if err == nil && carried.ID == collected.ID {
					n.t.Error("one transaction is carried for both sales")
				}
			})
		})
	}
}

func TestKeyOfAPaidSaleIsNotReportedAsPaidForAnother(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.signCode("bread", newOutput(1, 5), strings.Repeat("aa", saleIDSize))
		phone.sendDirectly("bread")
		phone.waitForStatus("bread", StatusConfirmed, recoveryTimeout)
		_, err := phone.SignCode(Order{Key: "bread", Outputs: []Output{newOutput(1, 5)}}, strings.Repeat("bb", saleIDSize))
		if !errors.Is(err, ErrKeyReused) {
			n.t.Errorf("SignCode gave %v, expected ErrKeyReused", err)
		}
	})
}
