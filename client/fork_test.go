package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// The validators return to genesis after a payment is confirmed, and certify a second chain.
func TestForkIsReportedAndNothingMoreIsConfirmed(t *testing.T) {
	for name, test := range map[string]struct {
		// closedSlotCount is the time for which the wallet is closed after the rollback, if isClosed.
		closedSlotCount         int
		isClosed, changesRoster bool
		// An idle wallet has only headers to compare.
		isIdle bool
	}{
		"running":                          {},
		"running and idle":                 {isIdle: true},
		"reopened below its last height":   {isClosed: true},
		"reopened and idle":                {isClosed: true, isIdle: true},
		"reopened above its last height":   {isClosed: true, closedSlotCount: 30},
		"the rollback undoes a new roster": {changesRoster: true, isIdle: true, isClosed: true, closedSlotCount: 30},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				time.Sleep(15 * slotLength)
				if test.changesRoster {
					n.Update(func() {
						n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Parameters: &n.Chain.Genesis.Parameters})
					})
				}
				phone.pay("first", newOutput(1, 400))
				phone.waitForStatus("first", StatusConfirmed, settleTimeout)
				phone.pay("next", newOutput(1, 11))
				phone.waitForStatus("next", StatusConfirmed, settleTimeout)
				if test.isClosed {
					n.Require(phone.Close())
				}
				n.RollBackToGenesis()
				if time.Sleep(time.Duration(test.closedSlotCount) * slotLength); test.isClosed {
					phone.start()
				}
				if !test.isIdle {
					phone.pay("second", newOutput(1, 100))
				}
				reportsFork := func() bool { return strings.Contains(phone.GetHealth().Problem, ErrFork.Error()) }
				n.WaitUntil("the fork is reported", 20*slotLength, reportsFork)

				phone.start()
				time.Sleep(10 * slotLength)
				health := phone.GetHealth()
				if !reportsFork() || !health.IsForked || health.Ready {
					n.t.Errorf("health after a reopening is %+v, expected the fork", health)
				}
				// No phone that knows the new roster accepts a session with a header of the retired one.
				if health.Usage.PacketsSent < 9 && !test.changesRoster {
					n.t.Errorf("the phone sent %d packets in 10 slots", health.Usage.PacketsSent)
				}
				if payment, _ := phone.GetPayment("second"); payment.Status.IsFinal() {
					n.t.Errorf("the payment on the second chain is %s", payment.Status)
				}
				if _, err := phone.Pay(Order{Key: "first", Outputs: []Output{newOutput(1, 400)}}); !errors.Is(err, ErrFork) {
					n.t.Errorf("repeating the reverted payment returned %v, expected ErrFork", err)
				}
			})
		})
	}
}

func TestUncertifiedHeaderIsNoFork(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.pay("first", newOutput(1, 5))
		phone.waitForStatus("first", StatusConfirmed, settleTimeout)
		var forged chain.BlockProof
		n.Update(func() { forged = n.Chain.Proof })
		forged.Header.AccountRoot[0]++
		n.Require(n.GetServer(0).ListSessions()[0].Send(message.Downlink{Proof: &forged}.Encode(), slotLength))
		n.WaitUntil("the header is dropped", slotLength, func() bool { return phone.GetHealth().Usage.Drops > 0 })
		phone.pay("second", newOutput(1, 7))
		phone.waitForStatus("second", StatusConfirmed, settleTimeout)
	})
}

// checkRevertedSale reverts a carried sale while its seller is closed, and returns an error unless the seller's next
// balance shows the fork. The second chain pays the seller otherCount other payments.
func checkRevertedSale(n *testNetwork, otherCount int) error {
	seller, buyer := n.connectPhone(1, lossless), n.connectPhone(0, lossless)
	sale, err := seller.NewSale(7)
	n.Require(err)
	code, err := seller.CarryForSale(sale, buyer.signCode("sale", newOutput(1, 7), sale.ID))
	n.Require(err)
	n.WaitUntil("the sale is paid", settleTimeout, func() bool {
		code, _ = seller.GetCarried(code.ID)
		return code.Status == StatusConfirmed
	})
	n.Require(errors.Join(seller.Close(), buyer.Close()))
	if n.RollBackToGenesis(); otherCount > 0 {
		n.connectPhone(2, lossless).pay("other", slices.Repeat([]Output{newOutput(1, 3)}, otherCount)...)
	}
	time.Sleep(20 * slotLength)
	n.Require(seller.start().RequestBalance())
	if time.Sleep(6 * slotLength); !seller.GetHealth().IsForked {
		return errors.New("the seller reports no fork, and its reverted sale stays paid")
	}
	return nil
}

func TestSellerWithTooFewIncomingPaymentsReportsTheFork(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) { n.Require(checkRevertedSale(n, 0)) })
}

func TestOfflineSellerWithAnotherPaymentReportsTheFork(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) { n.Require(checkRevertedSale(n, 1)) })
}

// runWithRevertedIncoming calls test with a closed seller that has listed a payment of the first chain. The second chain
// has paid it otherCount other ones.
func runWithRevertedIncoming(t *testing.T, otherCount int, test func(n *testNetwork, seller *testPhone)) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		seller, buyer := n.connectPhone(1, lossless), n.connectPhone(0, lossless)
		buyer.payAndConfirm("first", newOutput(1, 7))
		n.Require(seller.RequestIncoming())
		n.WaitUntil("the payment is listed", settleTimeout, func() bool { return len(seller.ListIncoming()) == 1 })
		n.Require(errors.Join(seller.Close(), buyer.Close()))
		n.RollBackToGenesis()
		time.Sleep(20 * slotLength)
		n.connectPhone(2, lossless).payAndConfirm("other", slices.Repeat([]Output{newOutput(1, 3)}, otherCount)...)
		test(n, seller)
	})
}

func TestReadingOfALongerHistoryReportsTheFork(t *testing.T) {
	runWithRevertedIncoming(t, 2, func(n *testNetwork, seller *testPhone) {
		n.Require(seller.start().RequestIncoming())
		n.WaitUntil("the seller reports the fork", settleTimeout, func() bool { return seller.GetHealth().IsForked })
	})
}

func TestSaleBehindAFullHistoryReportsTheFork(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) { n.Require(checkRevertedSale(n, DefaultHistoryLimit+1)) })
}

func TestListedPaymentBehindAFullHistoryReportsTheFork(t *testing.T) {
	for name, request := range map[string]func(*Client) error{"incoming": (*Client).RequestIncoming, "balance": (*Client).RequestBalance} {
		t.Run(name, func(t *testing.T) {
			runWithRevertedIncoming(t, 6*DefaultHistoryLimit, func(n *testNetwork, seller *testPhone) {
				for range 20 { // No session is long enough for the whole search.
					if seller.start().GetHealth().IsForked {
						return
					}
					n.Require(request(seller.Client))
					time.Sleep(8 * slotLength)
				}
				n.t.Error("the seller reports no fork, and lists a reverted payment")
			})
		})
	}
}

func TestSearchBehindAFullHistoryEndsWithoutAFork(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		seller, buyer := n.connectPhone(1, lossless), n.connectPhone(0, lossless)
		payer := n.connectPhone(2, lossless)
		for _, key := range []string{"first", "second"} {
			sale, err := seller.NewSale(7)
			n.Require(err)
			code, err := seller.CarryForSale(sale, buyer.signCode(sale.ID, newOutput(1, 7), sale.ID))
			n.Require(err)
			n.WaitUntil("the sale is paid", settleTimeout, func() bool { return seller.isCarriedConfirmed(code.ID) })
			payer.payAndConfirm(key, slices.Repeat([]Output{newOutput(1, 3)}, 6*DefaultHistoryLimit)...)
			n.Require(seller.RequestIncoming())
			n.WaitUntil("the reading ends", 20*slotLength, func() bool { return !seller.GetBalance().QueryPending })
			countSearches := func(w *wallet) int { return len(w.fork.Searches) }
			if count := readWallet(seller, countSearches); count != 1 {
				n.t.Fatalf("%d searches outlast the reading, expected 1", count)
			}
			n.WaitUntil("the search ends", 30*slotLength, func() bool { return readWallet(seller, countSearches) == 0 })
		}
		time.Sleep(2 * slotLength)
		n.Update(func() { n.Requests = nil })
		time.Sleep(4 * slotLength)
		n.Update(func() {
			if len(n.Requests) > 0 {
				n.t.Errorf("the idle seller sent %d requests", len(n.Requests))
			}
		})
		if health := seller.GetHealth(); health.IsForked {
			n.t.Errorf("health is %+v, expected no fork", health)
		}
	})
}

func TestRevertedPaymentBehindOtherTransactionsReportsTheFork(t *testing.T) {
	for _, otherCount := range []uint64{2, 3, 30} {
		t.Run(fmt.Sprint(otherCount), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				phone.payAndConfirm("reverted", newOutput(1, 7))
				n.Require(phone.Close())
				n.RollBackToGenesis()
				time.Sleep(20 * slotLength)
				n.executeCancels(0, 1, otherCount)
				n.Require(phone.start().RequestBalance())
				n.WaitUntil("the payer reports the fork", 40*slotLength, func() bool { return phone.GetHealth().IsForked })
			})
		})
	}
}

// A header cannot be linked to an earlier one, and a query that the user has not asked for would identify the phone.
func TestLimitForkIsMissedUntilTheBalanceIsRequested(t *testing.T) {
	runWithRevertedIncoming(t, 1, func(n *testNetwork, seller *testPhone) {
		seller.start()
		time.Sleep(20 * slotLength)
		if seller.GetHealth().IsForked {
			n.t.Error("the seller reports a fork without a balance request, so it has sent a query")
		}
	})
}
