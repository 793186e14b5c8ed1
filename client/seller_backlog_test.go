package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// sellerWorkload describes the slots in which account 1 watches a sale.
type sellerWorkload struct {
	// arrivalsPerSlot is repeated cyclically.
	arrivalsPerSlot []int
	// ownPaymentPeriod is the number of slots between the seller's own payments, or 0 for none.
	ownPaymentPeriod int
}

// limitArrivals leaves the arrivals of seller the room that an item tree of depth 11 does, as with 500 payments a block.
func (n *largeNetwork) limitArrivals(seller *testPhone) {
	const imitatedDepth, actualDepth = 11, 5
	padding := make([]byte, (imitatedDepth-actualDepth)*merkle.NodeSize)
	n.Update(func() {
		rewrite := n.RewriteAnswer
		n.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
			if !ledger.IsArrivals(answer) {
				return rewrite(request, answer)
			}
			if short := n.State.AnswerBatch([]ledger.Request{request}, n.Network, len(answer)-len(padding))[0]; ledger.IsArrivals(short) || ledger.IsBacklog(short) {
				return rewrite(request, append(short, padding...))
			}
			query := *request.Query
			query.End.Height += 1 << 20 // Such a query gets a statement.
			signed := query.Sign(n.network.genesis.ID(), seller.wallet.key)
			return rewrite(request, n.State.AnswerBatch(n.State.DecodeRequests([][]byte{signed}), n.Network, len(answer))[0])
		}
	})
}

// measureSellerWaits returns, for each payment of 40 slots, the slots from its block until the seller lists it. A payment that is
// not listed after 12 more slots of the workload counts with its age.
func (n *largeNetwork) measureSellerWaits(workload sellerWorkload) (waits []int) {
	const measuredSlots, totalSlots = 40, 52
	seller, buyer := n.newPhone(1, lossless), n.connectPhone(0, lossless)
	seller.config.HistoryLimit = 1000
	seller.start().queryBalance()
	n.limitArrivals(seller)
	n.AdvanceToOffset(slotLength / 2)
	isListed := map[uint64]bool{}
	for slot := range totalSlots {
		for range workload.arrivalsPerSlot[slot%len(workload.arrivalsPerSlot)] {
			buyer.pay(buyer.NewKey(), newOutput(1, 1000))
		}
		if period := workload.ownPaymentPeriod; period > 0 && slot%period == 0 {
			seller.pay(seller.NewKey(), newOutput(2, 1))
		}
		for range slotLength / time.Second {
			if time.Sleep(time.Second); !seller.GetBalance().QueryPending {
				n.Require(seller.RequestIncoming())
			}
		}
		if account, _ := n.State.GetAccount(1); slot < measuredSlots {
			waits = append(waits, make([]int, int(account.Received.Count)-len(waits))...)
		}
		for _, incoming := range seller.ListIncoming() {
			isListed[incoming.Index] = true
		}
		for index := range waits {
			if !isListed[uint64(index)] {
				waits[index]++
			}
		}
	}
	return waits
}

func TestBusySellerWhoAlsoPaysKeepsUp(t *testing.T) {
	for _, test := range []struct {
		workload sellerWorkload
		maxWait  int
	}{
		{sellerWorkload{[]int{1, 5, 2, 0, 6, 3, 4}, 3}, 4}, {sellerWorkload{[]int{5}, 3}, 4}, {sellerWorkload{[]int{6}, 3}, 4},
		{sellerWorkload{[]int{3}, 2}, 2}, {sellerWorkload{[]int{7}, 0}, 2},
		{sellerWorkload{[]int{4, 7, 6, 10, 7, 7, 10, 8, 9, 2}, 3}, 6}, {sellerWorkload{[]int{8}, 4}, 7},
	} {
		t.Run(fmt.Sprint(test.workload), func(t *testing.T) {
			runLargeNetwork(t, func(n *largeNetwork) {
				if wait := slices.Max(n.measureSellerWaits(test.workload)); wait > test.maxWait {
					n.t.Errorf("a payment is listed after %d slots, expected at most %d", wait, test.maxWait)
				}
			})
		})
	}
}

func TestSellerWithALastingBacklogAsksForNewerPaymentsBesideItsGaps(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		waits := n.measureSellerWaits(sellerWorkload{[]int{10}, 0})
		if wait := slices.Max(waits[len(waits)/2:]); wait > 5 {
			n.t.Errorf("a payment is listed after %d slots, expected at most 5", wait)
		}
	})
}

func TestOwnPaymentOfAWatchingSellerTakesOnePacket(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		if wait := slices.Max(n.measureSellerWaits(sellerWorkload{[]int{1}, 5})); wait > 2 {
			n.t.Errorf("a payment is listed after %d slots, expected at most 2", wait)
		}
	})
}

// Each own payment executes between the two parts of a statement, whose balance is then outdated. Those parts and the
// next arrivals each take one query.
func TestSellerWithoutABalanceWhoPaysInEveryOtherSlotKeepsUp(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		seller := n.connectPhone(21, lossless) // runLargeNetwork pays that account in every slot.
		n.loseAnswer(21, 0, matchAnyAnswer)
		n.AdvanceToOffset(slotLength / 2)
		var lags []int
		for slot := range 40 {
			if slot%2 == 1 {
				seller.pay(seller.NewKey(), newOutput(2, 1))
			}
			n.Require(seller.RequestIncoming())
			time.Sleep(slotLength)
			account, _ := n.State.GetAccount(21)
			lags = append(lags, int(account.Received.Count-readWallet(seller, func(w *wallet) uint64 { return w.incoming.ReadCount })))
		}
		if slices.Max(lags[10:]) > 3*incomingQueryPeriod || slices.Max(lags[30:]) > incomingQueryPeriod {
			n.t.Errorf("the seller is behind by %v slots, expected at most %d, and %d in the end", lags, 3*incomingQueryPeriod, incomingQueryPeriod)
		}
	})
}

func TestSellerReadsTheNewestOfABacklogFirstAndCreditsEachOnce(t *testing.T) {
	const paymentCount = 20
	for name, test := range map[string]struct {
		// rewriteBacklog changes the answer with the oldest entries.
		rewriteBacklog func(answer []byte) []byte
		expectedSlots  int
	}{
		"intact": {func(answer []byte) []byte { return answer }, 2},
		"lost":   {func([]byte) []byte { return nil }, 3},
		"forged": {func(answer []byte) []byte {
			page, _ := ledger.DecodeBacklog(answer, ledger.Checkpoint{})
			page.Received[0].Amount++
			return ledger.EncodeBacklog(page.Received, len(answer))
		}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			runLargeNetwork(t, func(n *largeNetwork) {
				seller, buyer := n.connectPhone(1, lossless).queryBalance(), n.connectPhone(0, lossless)
				seller.readIncoming()
				n.limitArrivals(seller)
				n.Update(func() {
					rewrite := n.RewriteAnswer
					n.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
						if answer = rewrite(request, answer); ledger.IsBacklog(answer) {
							return test.rewriteBacklog(answer)
						}
						return answer
					}
				})
				n.AdvanceToOffset(slotLength / 2)
				for index := range paymentCount {
					if buyer.pay(buyer.NewKey(), newOutput(1, 1000)); index%5 == 4 {
						time.Sleep(slotLength)
					}
				}
				start := func() {
					n.Require(seller.RequestIncoming())
					time.Sleep(slotLength * 19 / 10)
					if listed := seller.ListIncoming(); len(listed) == 0 || len(listed) == paymentCount || listed[0].Index != paymentCount-1 {
						n.t.Errorf("the first answer lists %+v, expected only the newest payments", listed)
					}
					seller.expectBalance(openingBalance + 1000*paymentCount)
				}
				if count := n.countSlots(start, func() bool { return !seller.GetBalance().QueryPending }); count != test.expectedSlots {
					n.t.Errorf("the reading took %d slots, expected %d", count, test.expectedSlots)
				}
				time.Sleep(3 * slotLength) // The answers to repeated queries must change nothing.
				seller.expectBalance(openingBalance + 1000*paymentCount)
				if listed := seller.ListIncoming(); len(listed) != paymentCount || listed[paymentCount-1].Amount != 1000 {
					n.t.Errorf("the seller lists %+v, expected %d payments of 1000", listed, paymentCount)
				}
			})
		})
	}
}

func TestKnownIssueSellerWaitsOver15SecondsAfterALostReply(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		seller, buyer := n.connectPhone(1, lossless).queryBalance(), n.connectPhone(0, lossless)
		watchUntil := func(isDone func() bool) time.Duration {
			return n.WaitUntil("the seller's watch ends", recoveryTimeout, func() bool {
				n.Require(seller.RequestIncoming())
				return isDone()
			})
		}
		n.loseAnswer(1, 0, ledger.IsArrivals)
		buyer.pay("sale", newOutput(1, 5))
		watchUntil(func() bool { return buyer.hasStatus("sale", StatusConfirmed) })
		var violation error
		if wait := watchUntil(func() bool { return len(seller.ListIncoming()) > 0 }); wait > 15*time.Second {
			violation = fmt.Errorf("the payment is listed %v after its confirmation, expected at most 15s", wait)
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
