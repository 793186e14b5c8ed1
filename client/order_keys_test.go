package client

import (
	"encoding/hex"
	"errors"
	"testing"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

func TestKeyWithTheOrderIDZeroIsRefused(t *testing.T) {
	wallet, zeroSale := openOfflineClient(t, newOfflineNetwork(t), new(MemoryStore)), make([]byte, 12)
	checksum := chain.ComputeHash("sale id", zeroSale)
	for _, key := range []string{"earlier-list-00000000000000", hex.EncodeToString(append(zeroSale, checksum[:4]...))} {
		if _, err := wallet.Pay(Order{Key: key, Outputs: buildList(1, 5)}); !errors.Is(err, ErrInvalidPayment) {
			t.Errorf("Pay with the key %q gave %v, expected ErrInvalidPayment", key, err)
		}
	}
}

func TestStoreWithAnOrderOfTheIDZeroOpens(t *testing.T) {
	network, store := newOfflineNetwork(t), new(MemoryStore)
	_, err := openOfflineClient(t, network, store).Pay(Order{Key: "earlier", Outputs: buildList(1, 5)})
	requireNoError(t, err)
	requireNoError(t, store.Commit(map[string][]byte{formatRecordKey(paymentPrefix, 1): encodeRecord(orderbook.Order{
		Number: 1, Key: "earlier-list-00000000000000", ID: make([]byte, len(ledger.OrderID{})), Status: orderbook.StatusQueued,
		Rows: orderbook.NewRows(convertOutputs(buildList(1, 5))),
	})}))
	if payments := openOfflineClient(t, network, store).ListPayments(); len(payments) != 1 || payments[0].Key != "earlier" {
		t.Errorf("the payments are %+v, expected only the earlier one", payments)
	}
}

func TestPrunedKeyThatAnotherWalletPaidIsNotCalledUnpaid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("invoice", newOutput(10, 25))
		phone, order := n.restoreFromPhrase(0), Order{Key: "invoice", Outputs: []Output{newOutput(10, 26)}}
		phone.config.HistoryLimit = 1
		n.expectRows(phone.start().settle((*Client).Pay, order), "rejected/order_conflict")
		phone.payAndConfirm("later", newOutput(11, 1))
		if _, err := phone.Pay(order); !errors.Is(err, ErrAlreadyFinal) || errors.Is(err, ErrUnpaidEarlier) {
			n.t.Errorf("Pay gave %v, expected ErrAlreadyFinal without ErrUnpaidEarlier", err)
		}
	})
}

func TestCorrectedFirstRowGetsTheMoneyBeforeARetriedLaterRow(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, rows := n.connectPhone(0, lossless), []Output{newOutput(accountCount, 5), newOutput(11, 2*openingBalance)}
		phone.settle((*Client).Pay, Order{Key: "week", Outputs: rows})
		rows = []Output{newOutput(10, openingBalance), newOutput(11, openingBalance)}
		n.expectRows(phone.settle((*Client).Retry, Order{Key: "week", Outputs: rows}), "confirmed", "rejected/insufficient_funds")
	})
}
