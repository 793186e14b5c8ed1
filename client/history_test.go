package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
)

func openOfflineClient(t testing.TB, network *Network, store Store) *Client {
	t.Helper()
	credentials := Credentials{Enrolled: true, AccountSeed: phonenet.GetAccountSeed(0), DeviceKey: [32]byte{1}}
	var err error
	credentials.Token, err = phonenet.GetIssuer().IssueUnblinded(credentials.GetDevicePublicKey())
	requireNoError(t, err)
	wallet, err := Open(Config{Network: network, Store: store, Credentials: credentials, Offline: true})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, wallet.Close()) })
	return wallet
}

func TestIdempotencyKeyIsRememberedAfterMoreThan10000LaterPayments(t *testing.T) {
	t.Parallel()
	network, store := newOfflineNetwork(t), new(MemoryStore)
	wallet := openOfflineClient(t, network, store)
	for number := range 10_100 {
		key := fmt.Sprint(number)
		_, err := wallet.Pay(Order{Key: key, Outputs: []Output{newOutput(1, 1)}})
		requireNoError(t, err)
		_, err = wallet.wallet.changePayment(key, func(order *orderbook.Order) error {
			wallet.wallet.book.MarkChanged(order)
			order.Rows[0].Status = orderbook.StatusConfirmed
			return nil
		})
		requireNoError(t, err)
	}
	for _, wallet := range []*Client{wallet, openOfflineClient(t, network, store)} {
		if _, err := wallet.Pay(Order{Key: "0", Outputs: []Output{newOutput(1, 1)}}); !errors.Is(err, ErrAlreadyFinal) {
			t.Errorf("the first key gave %v, expected ErrAlreadyFinal", err)
		}
	}
}

func TestListOf250RowsOf30BitsTakesSixPackets(t *testing.T) { payListOf250Rows(t, true, 6) }

func TestListThatNeedsAProofTakesTwoMoreSlots(t *testing.T) { payListOf250Rows(t, false, 8) }

func payListOf250Rows(t *testing.T, isRepeat bool, slotCount time.Duration) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, outputs := n.connectPhone(0, lossless), buildList(250, 1000)
		for index := 0; index < len(outputs); index += 25 {
			outputs[index].Recipient = AccountFromIndex(1<<20 - 1 - uint32(index))
			outputs[index].Amount++
		}
		time.Sleep(2 * slotLength)
		n.AdvanceToOffset(0)
		_, err := phone.Pay(Order{Key: "list", Outputs: outputs, IsRepeat: isRepeat})
		n.Require(err)
		phone.waitForStatus("list", StatusConfirmed, slotCount*slotLength+5*time.Second)
		n.ExpectSpent(0, 240*1000)
	})
}

func TestIncomingPaymentsHaveTheirBlocksTimes(t *testing.T) {
	runWithEachAccountCount(t, func(n *testNetwork) {
		time.Sleep(2 * slotLength) // The balance is from a block after genesis.
		payer, online := n.connectPhone(0, lossless).queryBalance(), n.connectPhone(1, lossless)
		payer.pay("p", newOutput(1, 5), newOutput(2, 5))
		payer.waitForStatus("p", StatusConfirmed, settleTimeout)
		paidAt := payer.GetBalance().Time
		for _, isHalted := range []bool{false, true, false} {
			n.Update(func() { n.IsHalted = isHalted })
			time.Sleep(2 * slotLength)
		}
		// The chain skipped slot 0 and the two slots of the halt.
		for phone, expectedRange := range map[*testPhone]time.Duration{online: 0, n.connectPhone(2, lossless): 3 * slotLength} {
			n.Require(phone.RequestIncoming())
			n.WaitUntil("the query is answered", 2*settleTimeout, func() bool { return !phone.GetBalance().QueryPending })
			incoming, balance := phone.start().ListIncoming()[0], phone.GetBalance()
			if paidAt.Before(incoming.EarliestTime) || paidAt.After(incoming.Time) || incoming.Time.Sub(incoming.EarliestTime) != expectedRange || !balance.IncomingTime.After(paidAt) {
				n.t.Errorf("incoming payment is %+v as of %v, expected a range of %v around %v", incoming, balance.IncomingTime, expectedRange, paidAt)
			}
		}
	})
}

func TestBlockClockOfAChainThatStartedInSlot0(t *testing.T) {
	clock := blockClock{{Height: 21, Slot: 20}}
	if earliest, latest := clock.findSlots(8); earliest != 7 || latest != 7 {
		t.Errorf("height 8 is in slots %d to %d, expected 7", earliest, latest)
	}
}

func TestReceiptDisclosesNoOtherPaymentOfItsTransaction(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.AdvanceToOffset(time.Second)
		for number := range uint64(10) {
			phone.pay(fmt.Sprint(number), buildList(int(1+number%2), number+1)...)
		}
		phone.waitForStatus("9", StatusConfirmed, settleTimeout)
		if count := len(n.ListExecuted(0)); count != 1 {
			n.t.Fatalf("the payments took %d transactions, expected 1", count)
		}
		for _, payment := range phone.start().ListPayments() {
			files, err := phone.ExportReceipts(payment.Key)
			n.Require(err)
			if receipt, err := n.network.VerifyReceipt(files[0]); err != nil || !slices.Equal(receipt.Rows, payment.Rows) {
				n.t.Errorf("receipt has rows %v and error %v, expected %v", receipt.Rows, err, payment.Rows)
			}
		}
	})
}

func TestHistoryKeepsTheOrderOfOutcomesAcrossAReopening(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 2
		phone.start().signCode("first", newOutput(1, 3), "")
		phone.payAndConfirm("second", newOutput(1, 1))
		phone.sendDirectly("first")
		phone.waitForStatus("first", StatusConfirmed, recoveryTimeout)
		phone.start().payAndConfirm("third", newOutput(1, 1))
		if _, err := phone.GetPayment("first"); err != nil {
			n.t.Errorf("the second newest outcome gave %v, expected it in the history", err)
		}
	})
}
