package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A row to this account is rejected, since it does not exist.
const unknownAccount = accountCount

// Each case plays its files under one key, on one wallet and on a wallet that is restored before each file.
func TestRetryPaysOnlyWhatIsUnpaid(t *testing.T) {
	const paid, earlier, conflict, dropped = "confirmed", "confirmed/already_paid", "rejected/order_conflict", "dropped confirmed/already_paid"
	row := newOutput
	for name, testCase := range map[string]struct {
		files    [][]Output
		expected []string
		spent    uint64
	}{
		"corrected account": {[][]Output{{row(10, 5), row(unknownAccount, 6)}, {row(10, 5), row(11, 6)}}, []string{earlier, paid}, 11},
		"corrected amount":  {[][]Output{{row(10, 5), row(11, 1<<40)}, {row(11, 6), row(10, 5)}}, []string{paid, earlier}, 11},
		"only the new row":  {[][]Output{{row(10, 5), row(unknownAccount, 6)}, {row(11, 6)}}, []string{paid, dropped}, 11},
		"edited paid row":   {[][]Output{{row(10, 57), row(11, 1)}, {row(10, 75), row(11, 1), row(12, 2)}}, []string{conflict, earlier, paid, dropped}, 60},
		"dropped and added": {[][]Output{{row(10, 5), row(11, 1)}, {row(11, 1)}, {row(12, 2), row(11, 1), row(10, 5)}}, []string{paid, earlier, earlier}, 8},
		"second row":        {[][]Output{{row(10, 5), row(10, 5)}, {row(10, 5), row(10, 5), row(10, 5)}}, []string{earlier, earlier, paid}, 15},
		"smaller second row": {
			[][]Output{{row(10, 10), row(10, 1<<40)}, {row(10, 5), row(10, 10)}}, []string{conflict, earlier}, 10,
		},
		"lowered total": {
			[][]Output{{row(10, 2), row(10, 8)}, {row(10, 3), row(11, 1)}}, []string{conflict, paid, dropped, dropped}, 11,
		},
	} {
		for _, isRestored := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restored ", isRestored), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					phone := n.connectPhone(0, lossless)
					var payment Payment
					for index, file := range testCase.files {
						if phone.start(); isRestored && index > 0 {
							n.Require(phone.Close())
							phone = n.restoreFromPhrase(0)
						}
						payment = phone.settle((*Client).Retry, Order{Key: "week", Outputs: file, IsList: true, PaysAgain: true})
					}
					n.expectRows(payment, testCase.expected...)
					phone.settle((*Client).Retry, Order{Key: "week"})
					if n.ExpectSpent(0, testCase.spent); len(phone.start().ListPayments()) != 1 {
						n.t.Errorf("the payments are %+v, expected one", phone.ListPayments())
					}
				})
			})
		}
	}
}

func TestEditedAndReorderedListsPayEachRowOnce(t *testing.T) {
	original, reversed := buildList(200, 5), buildList(200, 5)
	slices.Reverse(reversed)
	for name, testCase := range map[string]struct {
		edited []Output
		added  uint64
	}{
		"reversed":  {reversed, 0},
		"shortened": {original[1:], 0},
		"replaced":  {slices.Concat(original[:2], []Output{newOutput(2, 5)}, original[3:]), 5},
		"inserted":  {slices.Concat(original[:2], []Output{newOutput(2, 1<<8)}, original[2:]), 1 << 8},
		"repeated":  {slices.Concat(original[100:], original[:101]), 5},
	} {
		// With IsRepeat the wallet reads nothing, so only the ledger recognises the rows. Otherwise it questions some edits.
		for _, isRepeat := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", IsRepeat ", isRepeat), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					lost := n.connectPhone(0, lossless)
					lost.payAndConfirm("week before", original...)
					lost.payFirstPartAndClose("week", original)
					for range 2 {
						phone := n.restoreFromPhrase(0)
						order := Order{Key: "week", Outputs: testCase.edited, IsRepeat: isRepeat}
						_, err := phone.enter((*Client).Pay, order)
						order.PaysAgain = errors.Is(err, ErrMayBePaid)
						phone.settle((*Client).Pay, order)
						n.Require(phone.Close())
						n.ExpectSpent(0, 2000+testCase.added)
					}
					lost.start().waitUntilReplaced()
					n.expectSpentFinally(2000 + testCase.added)
				})
			})
		}
	}
}

// The copy's sequence number is still open, so only the ledger can recognise its order.
func TestCopyWithoutACollisionPaysNothingElseUnderAPaidKey(t *testing.T) {
	const conflict = "rejected/order_conflict"
	for name, testCase := range map[string]struct {
		first, second []Output
		expected      []string
	}{
		"amount":      {[]Output{newOutput(2, 100)}, []Output{newOutput(2, 110)}, []string{conflict}},
		"recipient":   {[]Output{newOutput(2, 100)}, []Output{newOutput(3, 100)}, []string{conflict}},
		"list's key":  {buildList(2, 50), []Output{newOutput(2, 100)}, []string{conflict}},
		"list":        {[]Output{newOutput(2, 100)}, buildList(2, 50), []string{conflict, conflict}},
		"edited list": {buildList(2, 50), []Output{newOutput(11, 50), newOutput(10, 60)}, []string{"confirmed/already_paid", conflict}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithOlderCopy(t, accountCount, func(phone *testPhone) { phone.payAndConfirm("key", testCase.first...) }, func(phone *testPhone) {
				phone.n.expectRows(phone.settle((*Client).Pay, Order{Key: "key", Outputs: testCase.second, IsRepeat: true}), testCase.expected...)
				phone.waitUntilReplaced()
				phone.n.ExpectSpent(0, 100)
			})
		})
	}
}

func TestOfflineCopyLearnsOfAConflictFromItsReceipt(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		first, second, seller := n.openOfflinePhone(0), n.openOfflinePhone(0), n.connectPhone(1, lossless)
		sale, err := seller.NewSale(0)
		n.Require(err)
		seller.carry(first.signCode(sale.ID, newOutput(1, 5), sale.ID), StatusConfirmed, settleTimeout)
		second.signCode("uncarried", newOutput(2, 1), "")
		refused := seller.carry(second.signCode(sale.ID, newOutput(1, 6), sale.ID), StatusRejected, settleTimeout)
		n.expectRows(second.acceptReceipt(refused), "rejected/order_conflict")
		n.ExpectSpent(0, 5)
	})
}

// A copy holds a code for the order. The user is shown the refusal and pays in cash, or retries.
func TestRefusalIsFinalForEveryCopyAndARetryPaysOnce(t *testing.T) {
	for _, refusal := range []Status{StatusRejected, StatusCancelled} {
		for _, isRetried := range []bool{false, true} {
			t.Run(fmt.Sprint(refusal, ", retried ", isRetried), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					copied, phone, row := n.openOfflinePhone(0), n.connectPhone(0, lossless), newOutput(2, openingBalance+1)
					copied.signUncarriedCodes(5)
					copied.signCode("rent", row, "")
					if phone.pay("rent", row); refusal == StatusCancelled {
						phone.requestCancel("rent")
					}
					phone.waitForStatus("rent", refusal, settleTimeout)
					n.connectPhone(1, lossless).payAndConfirm("gift", newOutput(0, openingBalance))
					if phone.pay("rent", row); !phone.hasStatus("rent", refusal) {
						n.t.Fatal("Pay has retried the payment")
					}
					expectedCount := 0
					if isRetried {
						n.expectRows(phone.settle((*Client).Retry, Order{Key: "rent"}), "confirmed")
						n.connectPhone(3, lossless).payAndConfirm("gift", newOutput(0, openingBalance))
						expectedCount = 1
					}
					n.execute(copied.listSigned()[5])
					time.Sleep(slotLength)
					if count := n.countCredits()[ledger.Output{Recipient: 2, Amount: row.Amount}]; count != expectedCount || len(n.ListExecuted(0)) != 2+count {
						n.t.Errorf("the row is paid %d times, expected %d and an executed code", count, expectedCount)
					}
				})
			})
		}
	}
}

func TestRetryOfACodeGivesANewCodeForTheSale(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		sale, err := seller.NewSale(openingBalance + 1)
		n.Require(err)
		payment, err := buyer.signSale(sale)
		n.Require(err)
		buyer.acceptReceipt(seller.carry(payment.Code, StatusRejected, settleTimeout))
		seller.payAndConfirm("gift", newOutput(0, 1))
		payment, err = buyer.Retry(Order{Key: sale.ID})
		n.Require(err)
		_, err = seller.CarryForSale(sale, payment.Code)
		n.Require(err)
		n.expectRows(buyer.start().acceptReceipt(seller.carry(payment.Code, StatusConfirmed, settleTimeout)), "confirmed")
	})
}

func TestRetryWaitsForThePreviousAttemptAndKeepsItsReceipts(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, rows := n.connectPhone(0, lossless), []Output{newOutput(unknownAccount, 6), newOutput(10, 5)}
		corrected := Order{Key: "week", Outputs: []Output{newOutput(10, 5), newOutput(11, 6)}}
		phone.pay("week", rows...)
		_, err := phone.Retry(corrected)
		n.expectError(err, ErrPaymentOpen)
		phone.settle((*Client).Retry, Order{Key: "week", Outputs: []Output{rows[1], rows[0]}})
		_, err = phone.Pay(corrected)
		n.expectError(err, ErrKeyReused)
		phone.settle((*Client).Retry, corrected)
		files, err := phone.start().ExportReceipts("week")
		n.Require(err)
		var proven []Output
		for _, file := range files {
			receipt, err := n.network.VerifyReceipt(file)
			n.Require(err)
			for _, row := range receipt.Rows {
				proven = append(proven, row.Output)
			}
		}
		if !slices.Equal(proven, corrected.Outputs) || len(n.ListExecuted(0)) != 2 {
			n.t.Errorf("the receipts prove %v, expected %v from two transactions", proven, corrected.Outputs)
		}
		_, err = phone.Retry(Order{Key: "unknown"})
		n.expectError(err, ErrUnknownPayment)
	})
}

func TestCancelledRowStaysVisibleAndAPrunedKeyIsNotRetried(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 1
		phone.start().pay("week", buildList(2, 5)...)
		phone.requestCancel("week")
		phone.waitForStatus("week", StatusCancelled, settleTimeout)
		n.expectRows(phone.settle((*Client).Retry, Order{Key: "week", Outputs: buildList(1, 5)}), "confirmed", "dropped cancelled")
		phone.payAndConfirm("next week", buildList(2, 1)...)
		_, err := phone.Retry(Order{Key: "week", Outputs: buildList(2, 5)})
		n.expectError(err, ErrAlreadyFinal)
		n.expectSpentFinally(7)
	})
}

// The list "week" has paid two of three rows from the account's own money, or under the payout.
func TestOneKeySpansOwnMoneyAndAPayout(t *testing.T) {
	rows, payoutID := buildList(3, 5), DerivePayoutID("week")
	for name, openSecond := range map[string]func(phone *testPhone, backup Store) *testPhone{
		"same wallet": func(phone *testPhone, _ Store) *testPhone { return phone.start() },
		"restored":    func(phone *testPhone, _ Store) *testPhone { return phone.n.restoreFromPhrase(0) },
		"stale copy":  (*testPhone).restore,
	} {
		for _, payoutIDs := range [][2][]byte{{nil, payoutID}, {payoutID, nil}} {
			t.Run(fmt.Sprint(name, ", payout first ", payoutIDs[0] != nil), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					isPayoutFirst, lastRow := payoutIDs[0] != nil, "confirmed"
					if isPayoutFirst {
						n.ApprovePayout(ledger.PayoutID(payoutID), 0, convertOutputs(rows))
					}
					phone := n.connectPhone(0, lossless)
					backup := phone.copyStore()
					phone.signUncarriedCodes(1)
					phone.settle((*Client).Pay, Order{Key: "week", Outputs: rows[:2], PayoutID: payoutIDs[0]})
					if n.Require(phone.Close()); !isPayoutFirst {
						n.ApprovePayout(ledger.PayoutID(payoutID), 0, convertOutputs(rows))
					} else if name == "stale copy" {
						lastRow = "rejected/needs_payout" // That wallet does not know the list's payout.
					}
					payment := openSecond(phone, backup).settle((*Client).Retry, Order{Key: "week", Outputs: rows, PayoutID: payoutIDs[1], IsRepeat: true})
					n.expectRows(payment, "confirmed/already_paid", "confirmed/already_paid", lastRow)
					for row, count := range n.countCredits() {
						if count != 1 {
							n.t.Errorf("%+v is paid %d times, expected 1", row, count)
						}
					}
				})
			})
		}
	}
}

func TestCodeOfAPayoutsRowDoesNotRepeatOwnMoney(t *testing.T) {
	rows := buildList(2, 5)
	runWithOlderCopy(t, accountCount, func(phone *testPhone) { phone.payAndConfirm("week", rows...) }, func(phone *testPhone) {
		n := phone.n
		n.ApprovePayout(ledger.PayoutID(DerivePayoutID("week")), 0, convertOutputs(rows))
		payment, err := phone.SignCode(Order{Key: "week", Outputs: rows[:1], PayoutID: DerivePayoutID("week"), IsList: true, IsRepeat: true}, "")
		n.Require(err)
		if carried := n.connectPhone(1, lossless).carry(payment.Code, StatusRejected, settleTimeout); carried.Reason != ReasonAlreadyPaid {
			n.t.Errorf("the carrier has %+v, expected ReasonAlreadyPaid", carried)
		}
	})
}

func TestQueuedPayoutRowGetsACancelCode(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		_, err := phone.Pay(Order{Key: "week", Outputs: buildList(1, 5), PayoutID: DerivePayoutID("week"), IsList: true})
		n.Require(err)
		code, err := phone.SignCancelCode("week")
		n.Require(err)
		phone.acceptReceipt(n.connectPhone(1, lossless).carry(code, StatusCancelled, settleTimeout))
	})
}

// If the ledger had forgotten the first parts, it would otherwise take the rest for the whole list.
func TestLatePartDoesNotBeginItsList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.pay("week", slices.Repeat(buildList(250, 5), 2)...)
		phone.waitForStatus("week", StatusConfirmed, recoveryTimeout)
		for index, transaction := range n.ListExecuted(0) { // The third packet is the first that may depend on a reply.
			if part := transaction.Orders[0]; part.IsContinuation != (index >= outbox.ReplyLag) {
				n.t.Errorf("transaction %d has IsContinuation %v", index, part.IsContinuation)
			}
		}
	})
}
