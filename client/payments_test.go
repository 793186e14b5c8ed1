package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Mix delays are random, and a few packets in a thousand miss their block or reply frame.
// settleTimeout allows for several such misses.
const settleTimeout = 55 * time.Second

// useShortDelays makes a missed block or reply frame practically impossible, for tests that count slots.
func TestPaymentIsConfirmedWithinOneSlotAndThePipeline(t *testing.T) {
	runWithEachAccountCount(t, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.AdvanceToOffset(0)
		phone.pay("rent", newOutput(1, 250))
		queuedEstimate := time.Now().Add(phone.GetHealth().Estimate)
		phone.waitForStatus("rent", StatusSent, slotLength)
		time.Sleep(time.Second)
		sentEstimate := time.Now().Add(phone.GetHealth().Estimate)
		payment, _ := phone.waitForStatus("rent", StatusConfirmed, 6*time.Second)
		if max(time.Since(queuedEstimate).Abs(), time.Since(sentEstimate).Abs()) > 2*time.Second {
			n.t.Errorf("confirmed at %v, but estimated %v while queued and %v once sent", time.Now(), queuedEstimate, sentEstimate)
		}
		if statuses := phone.listStatuses("rent"); !slices.Equal(statuses, []Status{StatusQueued, StatusSent, StatusConfirmed}) {
			n.t.Errorf("OnUpdate reported %v", statuses)
		}
		if executed := n.ListExecuted(0); len(executed) != 1 || executed[0].ID.String() != payment.Rows[0].TransactionID {
			n.t.Errorf("ledger has %v, the phone reports %v", executed, payment)
		}
		// Only a proof of one part brings the balance to a wallet that has never checked it.
		if balance := phone.GetBalance(); balance.Known != selectByAccountCount(n, true, false) ||
			balance.Known && (balance.Amount != openingBalance-250 || balance.AccountCount != smallAccountCount) {
			n.t.Errorf("balance is %+v", balance)
		}
	})
}

func TestPaymentsAreConfirmedOnEveryLinkUnderBothSchedules(t *testing.T) {
	for name, adjust := range map[string]func(*chain.Parameters){"slotted": nil, "poisson": usePoisson} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, adjust, func(n *testNetwork) {
				var phones []*testPhone
				for account, link := range []string{"4g", "3g", "2g"} {
					phones = append(phones, n.connectPhone(uint32(account), link))
					phones[account].pay("p", newOutput(9, 7))
				}
				for account, phone := range phones {
					phone.waitForStatus("p", StatusConfirmed, 10*time.Minute)
					n.ExpectSpent(uint32(account), 7)
				}
			})
		})
	}
}

func TestNetworkWithRetiredParametersPaysOnOnePath(t *testing.T) {
	adjust := func(parameters *chain.Parameters) {
		useShortDelays(parameters)
		parameters.RetiredPaths, parameters.RetiredMixes = 1, true
	}
	runNetwork(t, 1, adjust, func(n *testNetwork) {
		const paymentCount = 12
		phone := n.connectPhone(0, lossless)
		for i := range paymentCount {
			n.AdvanceToOffset(8 * time.Second)
			phone.pay(fmt.Sprint(i), newOutput(1, 1))
			phone.waitForStatus(fmt.Sprint(i), StatusConfirmed, 9*time.Second)
		}
		n.ExpectSpent(0, paymentCount)
		// One of the packets may have a probe beside it.
		if frameCount := n.Validators[0].Mixer.GetStatistics().PayloadFrames; frameCount > paymentCount+1 || phone.GetHealth().Usage.Drops != 0 {
			n.t.Errorf("entry received %d payload frames, expected %d; usage is %+v", frameCount, paymentCount, phone.GetHealth().Usage)
		}
	})
}

func TestListOf250RowsIsConfirmedWithinAMinute(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.AdvanceToOffset(0)
		phone.pay("list", buildList(250, 3000)...)
		phone.waitForStatus("list", StatusConfirmed, time.Minute)
		n.ExpectSpent(0, 250*3000)
	})
}

func TestRowsHaveTheirOwnOutcomesAndReasons(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.pay("mixed", newOutput(1, 5), newOutput(2, openingBalance), newOutput(accountCount, 5), newOutput(3, 6))
		phone.pay("rejected", newOutput(1, openingBalance))
		payment, _ := phone.waitForStatus("mixed", StatusConfirmed, settleTimeout)
		expectedReasons := []Reason{"", ReasonInsufficientFunds, ReasonUnknownAccount, ""}
		for i, row := range payment.Rows {
			if row.Reason != expectedReasons[i] || (row.Status == StatusRejected) != (row.Reason != "") {
				n.t.Errorf("row %d is %+v, expected reason %q", i, row, expectedReasons[i])
			}
		}
		phone.waitForStatus("rejected", StatusRejected, settleTimeout)
		n.ExpectSpent(0, 11)
	})
}

func TestSinglePaymentsMergeOnlyWhenTheyDoNotFitThePacket(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		for account, testCase := range []struct{ paymentCount, expectedTransactionCount int }{{3, 3}, {4, 1}, {18, 1}} {
			phone := n.connectPhone(uint32(account), lossless)
			n.AdvanceToOffset(time.Second)
			for i := range testCase.paymentCount {
				phone.pay(fmt.Sprint(i), newOutput(9, 1))
			}
			phone.waitForStatus(fmt.Sprint(testCase.paymentCount-1), StatusConfirmed, settleTimeout)
			n.ExpectSpent(uint32(account), uint64(testCase.paymentCount))
			if count := len(n.ListExecuted(uint32(account))); count != testCase.expectedTransactionCount {
				n.t.Errorf("%d payments took %d transactions, expected %d", testCase.paymentCount, count, testCase.expectedTransactionCount)
			}
		}
	})
}

func TestIdempotencyKeyPaysOnceEvenAfterItLeavesTheHistory(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 1
		phone.start()
		phone.pay("a", newOutput(1, 10))
		phone.pay("a", newOutput(1, 10))
		if _, err := phone.Pay(Order{Key: "a", Outputs: []Output{newOutput(1, 11)}}); !errors.Is(err, ErrKeyReused) {
			n.t.Errorf("different contents gave %v, expected ErrKeyReused", err)
		}
		phone.pay("b", newOutput(1, 1))
		phone.waitForStatus("b", StatusConfirmed, settleTimeout)
		phone.start()
		if _, err := phone.Pay(Order{Key: "a", Outputs: []Output{newOutput(1, 10)}}); !errors.Is(err, ErrAlreadyFinal) {
			n.t.Errorf("pruned key gave %v, expected ErrAlreadyFinal", err)
		}
		records, _ := phone.config.Store.Load()
		if payments := phone.ListPayments(); len(payments) != 1 || len(records) != 5 {
			n.t.Errorf("%d payments and %d records remain, expected 1 and 5 (account, fork, payment, receipt, used key)", len(payments), len(records))
		}
		n.ExpectSpent(0, 11)
	})
}

func TestPayRefusesInvalidOrdersAndAFullQueue(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.MaxQueuedRows = 3
		phone.start().pay("first", buildList(2, 1)...)
		for name, testCase := range map[string]struct {
			order    Order
			expected error
		}{
			"no key":       {Order{Outputs: buildList(1, 1)}, ErrInvalidPayment},
			"binary key":   {Order{Key: "\xff", Outputs: buildList(1, 1)}, ErrInvalidPayment},
			"no recipient": {Order{Key: "k", Outputs: []Output{{Amount: 1}}}, ErrInvalidPayment},
			"no rows":      {Order{Key: "k"}, ErrInvalidPayment},
			"zero amount":  {Order{Key: "k", Outputs: buildList(1, 0)}, ErrInvalidPayment},
			"overflow":     {Order{Key: "k", Outputs: buildList(1, ledger.MaxAmount+1)}, ErrInvalidPayment},
			"payout id":    {Order{Key: "k", Outputs: buildList(1, 1), PayoutID: []byte{1}}, ErrInvalidPayment},
			"full queue":   {Order{Key: "k", Outputs: buildList(2, 1)}, ErrQueueFull},
		} {
			if _, err := phone.Pay(testCase.order); !errors.Is(err, testCase.expected) {
				n.t.Errorf("%s: error is %v, expected %v", name, err, testCase.expected)
			}
		}
		phone.waitForStatus("first", StatusConfirmed, settleTimeout)
		phone.pay("k", buildList(3, 1)...)
	})
}

func TestPayoutRowsAreNotMergedWithOrdinaryPayments(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phone, payoutID := n.connectPhone(0, lossless), ledger.DerivePayoutID("week 1")
		phone.pay("ordinary", newOutput(1, 5))
		_, err := phone.Pay(Order{Key: "payout", Outputs: buildList(200, 1000), PayoutID: payoutID[:]})
		n.Require(err)
		if payment, _ := phone.waitForStatus("payout", StatusRejected, 2*settleTimeout); payment.Rows[0].Reason != ReasonUnknownPayout {
			n.t.Errorf("reason is %q", payment.Rows[0].Reason)
		}
		n.ExpectSpent(0, 5)
	})
}

func TestCancelIsFinalOnlyWhenProven(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		cancel := func(key string, expected Status) {
			n.t.Helper()
			if payment, err := phone.Cancel(key); err != nil || payment.Status != expected {
				n.t.Fatalf("Cancel(%q) gave %s and %v, expected %s", key, payment.Status, err, expected)
			}
		}
		phone.pay("unsigned", newOutput(1, 1))
		cancel("unsigned", StatusQueued)
		phone.waitForStatus("unsigned", StatusCancelled, settleTimeout)

		phone.pay("executed", newOutput(1, 2))
		phone.waitForStatus("executed", StatusSent, slotLength)
		cancel("executed", StatusSent)
		phone.waitForStatus("executed", StatusConfirmed, settleTimeout)

		// Twenty payments share one transaction, which is lost. Cancelling one must not cancel the others.
		n.Update(func() { n.Validators[0].IsCensoring = true })
		for i := range 20 {
			phone.pay(fmt.Sprint(i), newOutput(1, 100))
		}
		phone.waitForStatus("3", StatusSent, slotLength)
		time.Sleep(2 * time.Second)
		cancel("3", StatusSent)
		n.Update(func() { n.Validators[0].IsCensoring = false })
		phone.start().waitForStatus("3", StatusCancelled, settleTimeout)
		phone.waitForStatus("19", StatusConfirmed, settleTimeout)
		n.ExpectSpent(0, 2+19*100)
	})
}

func TestRecipientVerifiesIncomingPaymentsAcrossPages(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		const paymentCount = 200
		payer, recipient := n.connectPhone(0, lossless), n.newPhone(1, lossless)
		recipient.config.HistoryLimit = paymentCount - 10
		recipient.start()
		var outputs []Output
		for i := range uint64(paymentCount) {
			outputs = append(outputs, newOutput(1, i+1))
		}
		payer.pay("many", outputs...)
		payer.waitForStatus("many", StatusConfirmed, 2*settleTimeout)
		n.Update(func() {
			if slices.ContainsFunc(n.Requests, func(request ledger.Request) bool { return request.Account == 1 }) {
				n.t.Error("the recipient sent a request before its user asked")
			}
		})
		n.Require(recipient.RequestIncoming())
		n.WaitUntil("the query is answered", 10*time.Minute, func() bool { return !recipient.GetBalance().QueryPending })
		incoming := recipient.start().ListIncoming()
		if len(incoming) != paymentCount-10 || recipient.GetBalance().Amount != openingBalance+paymentCount*(paymentCount+1)/2 {
			n.t.Fatalf("%d incoming payments, balance %+v", len(incoming), recipient.GetBalance())
		}
		for i, entry := range incoming {
			if expected := uint64(paymentCount - i); entry.Amount != expected || entry.Index != expected-1 || entry.Sender != AccountFromIndex(0) {
				n.t.Fatalf("entry %d is %+v, expected amount %d", i, entry, expected)
			}
		}
	})
}

func TestReceiptVerifiesOfflineAndAForgedOneFails(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.pay("p", newOutput(1, 5), newOutput(2, openingBalance))
		if _, err := phone.ExportReceipts("p"); !errors.Is(err, ErrNoReceipt) {
			n.t.Errorf("open payment gave %v, expected ErrNoReceipt", err)
		}
		payment, _ := phone.waitForStatus("p", StatusConfirmed, settleTimeout)
		files, err := phone.start().ExportReceipts("p")
		n.Require(err)
		receipt, err := n.network.VerifyReceipt(files[0])
		if err != nil || !slices.Equal(receipt.Rows, payment.Rows) {
			n.t.Fatalf("receipt has rows %v and error %v, expected %v", receipt.Rows, err, payment.Rows)
		}
		// Encode recomputes the file's checksum, so only the proofs can reject these.
		for name, forge := range map[string]func(*ledger.Receipt){
			"sender":      func(r *ledger.Receipt) { r.Confirmation.Proof.Number++ },
			"outcome":     func(r *ledger.Receipt) { r.Confirmation.Page.Sent[0].Outcomes = nil },
			"header":      func(r *ledger.Receipt) { r.Proof[0] ^= 1 },
			"certificate": func(r *ledger.Receipt) { r.Proof[len(r.Proof)-2] ^= 1 },
		} {
			forged, err := ledger.DecodeReceipt(slices.Clone(files[0]))
			n.Require(err)
			forge(forged)
			if _, err := n.network.VerifyReceipt(forged.Encode()); err == nil {
				n.t.Errorf("receipt with a forged %s verifies", name)
			}
		}
	})
}
