package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

// imitateDeepestTree returns answer or, if that has an item, the one for which the deepest tree leaves room. If none fits,
// it returns answer.
func imitateDeepestTree(state *ledgerstate.State, blocks ledgerstate.BlockSource, request ledger.Request, answer []byte) []byte {
	confirmation, err := ledger.DecodeConfirmation(answer, request.Account, request.Submission.Transactions)
	if err != nil || confirmation.Proof == nil || confirmation.Proof.Item == nil {
		return answer
	}
	padding := make([]byte, (merkle.MaxItemDepth-confirmation.Proof.Item.Path.GetDepth())*merkle.NodeSize-ledger.SealedBalanceSize)
	if short := state.AnswerBatch([]ledger.Request{request}, blocks, len(answer)-len(padding))[0]; short != nil {
		return append(short, padding...)
	}
	return answer
}

// largeNetwork has largeAccountCount accounts, and the room for confirmations of a block with 100,000 transactions.
type largeNetwork struct {
	*testNetwork
	// isLost, unless it is nil, selects the answers to drop.
	isLost func(request ledger.Request, answer []byte) bool
}

func runLargeNetwork(t *testing.T, test func(n *largeNetwork)) {
	t.Helper()
	runWithAccounts(t, largeAccountCount, func(base *testNetwork) {
		n := &largeNetwork{testNetwork: base}
		n.Update(func() {
			n.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
				if answer == nil || n.isLost != nil && n.isLost(request, answer) {
					return nil
				}
				return imitateDeepestTree(n.State, n.Network, request, answer)
			}
		})
		// Another account's payments give every block a new salt.
		busy := n.connectPhone(20, lossless)
		var payNext func()
		payNext = func() {
			if _, err := busy.Pay(Order{Key: busy.NewKey(), Outputs: []Output{newOutput(21, 1)}}); err == nil {
				time.AfterFunc(slotLength, payNext)
			}
		}
		payNext()
		time.Sleep(2 * slotLength)
		test(n)
		n.Require(busy.Close())
		time.Sleep(slotLength)
	})
}

// loseAnswer drops the answer with the given index, from 0, among the further ones to account for which matches is true.
func (n *largeNetwork) loseAnswer(account uint32, index int, matches func(answer []byte) bool) {
	n.Update(func() {
		n.isLost = func(request ledger.Request, answer []byte) bool {
			if request.Account != account || !matches(answer) {
				return false
			}
			index--
			return index == -1
		}
	})
}

func matchAnyAnswer([]byte) bool { return true }

// countSlots calls start at the beginning of a slot, and returns the number of packets after whose reply condition holds.
func (n *largeNetwork) countSlots(start func(), condition func() bool) int {
	n.AdvanceToOffset(0)
	startTime := time.Now()
	start()
	n.WaitUntil("the request is answered", recoveryTimeout, condition)
	return int(time.Since(startTime) / slotLength)
}

func (n *largeNetwork) countQueries(account uint32) (count int) {
	n.Update(func() {
		for _, request := range n.Requests {
			if request.Query != nil && request.Account == account {
				count++
			}
		}
	})
	return count
}

func TestBalanceOfALargeNetworkTakesTwoSlots(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		phone := n.connectPhone(0, lossless)
		// The first check also fetches the view key. A lost second part costs one slot, and a lost first part two.
		for _, test := range []struct{ lostIndex, expected int }{{-1, 2}, {-1, 2}, {1, 3}, {0, 4}} {
			time.Sleep(3 * slotLength)
			n.loseAnswer(0, test.lostIndex, matchAnyAnswer)
			start := func() { n.Require(phone.RequestBalance()) }
			if count := n.countSlots(start, func() bool { return !phone.GetBalance().QueryPending }); count != test.expected {
				n.t.Errorf("with answer %d lost, the check took %d slots, expected %d", test.lostIndex, count, test.expected)
			}
			phone.expectBalance(openingBalance)
		}
	})
}

func TestLostConfirmationOfALargeNetworkCostsOneSlot(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		phone := n.connectPhone(0, lossless)
		for lostIndex, expected := range map[int]int{-1: 1, 0: 2} {
			key := fmt.Sprint(lostIndex)
			time.Sleep(3 * slotLength)
			n.loseAnswer(0, lostIndex, matchAnyAnswer)
			start := func() { phone.pay(key, newOutput(1, 5)) }
			if count := n.countSlots(start, func() bool { return phone.hasStatus(key, StatusConfirmed) }); count != expected {
				n.t.Errorf("with answer %d lost, the payment took %d slots, expected %d", lostIndex, count, expected)
			}
			files, err := phone.ExportReceipts(key)
			n.Require(err)
			_, err = n.network.VerifyReceipt(files[0])
			n.Require(err)
		}
		if count := readWallet(phone, func(w *wallet) uint64 { return w.book.Base.Count }); count != 2 || n.countQueries(0) > 0 {
			n.t.Errorf("the wallet has accounted for %d entries with %d queries, expected 2 and none", count, n.countQueries(0))
		}
	})
}

func TestBusyPhoneOfALargeNetworkKeepsUpWithoutQueries(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 100
		phone.start()
		var keys []string
		for slot := range 24 {
			if slot%4 == 0 {
				n.loseAnswer(0, 0, matchAnyAnswer)
			}
			for _, recipient := range []uint32{1, 2, 3 + largeAccountCount*uint32(slot%3/2)} {
				keys = append(keys, phone.NewKey())
				phone.pay(keys[len(keys)-1], newOutput(recipient, 1))
			}
			time.Sleep(slotLength)
			for _, key := range keys[:max(len(keys)-9, 0)] {
				if payment, _ := phone.GetPayment(key); !payment.Status.IsFinal() {
					n.t.Fatalf("in slot %d, a payment that is over two slots old is %+v", slot, payment)
				}
			}
		}
		if count := n.countQueries(0); count > 0 {
			n.t.Errorf("the phone sent %d queries, expected none", count)
		}
	})
}

func TestCopyStopsAtItsFirstConfirmationOfALargeNetwork(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		phone := n.connectPhone(0, lossless)
		backup := phone.copyStore()
		phone.signCode("uncarried", newOutput(1, 9), "")
		phone.payAndConfirm("first", newOutput(2, 100))
		n.Require(phone.Close())
		stale := phone.restoreOnline(backup)
		stale.pay("other", newOutput(3, 1))
		stale.waitForStatus("other", StatusConfirmed, recoveryTimeout)
		if !stale.GetHealth().IsReplaced {
			n.t.Error("the copy has not noticed the other wallet's entry")
		}
	})
}

func TestTakeoverOfALargeNetworkPassesAnEntryOfTheOldPhone(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		old := n.connectPhone(0, lossless)
		restored := n.restoreFromPhrase(0)
		n.WaitUntil("the account is found", 4*slotLength, func() bool { return restored.GetBalance().Known })
		old.payAndConfirm("late", newOutput(2, 100))
		n.Require(restored.TakeOver())
		n.WaitUntil("the takeover", recoveryTimeout, func() bool { return !restored.GetHealth().IsTakingOver })
		restored.payAndConfirm("next", newOutput(2, 1))
	})
}

func TestOldOutcomeOfALargeNetworkTakesThreeSlots(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		code := buyer.signCode("old", newOutput(1, 5), "")
		n.execute(buyer.listSigned()...)
		time.Sleep(10 * slotLength)
		var carried Carried
		start := func() {
			var err error
			carried, err = seller.Carry(code)
			n.Require(err)
		}
		if count := n.countSlots(start, func() bool { return seller.isCarriedConfirmed(carried.ID) }); count != 3 {
			n.t.Errorf("the outcome took %d slots, expected 3", count)
		}
		buyer.acceptReceipt(seller.carry(code, StatusConfirmed, 0))
		buyer.waitForStatus("old", StatusConfirmed, 0)
	})
}

func TestOfflineBuyerOfALargeNetworkUsesCodes(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		buyer.carryQuery(seller, buyer.SignBalanceCode)
		buyer.expectBalance(openingBalance)
		n.connectPhone(2, lossless).payAndConfirm("gift", newOutput(0, 30))
		buyer.acceptReceipt(seller.carry(buyer.signCode("p", newOutput(1, 5), ""), StatusConfirmed, 3*slotLength))
		buyer.waitForStatus("p", StatusConfirmed, 0)
		buyer.expectBalance(openingBalance + 25)
	})
}

func TestSellerOfALargeNetworkSeesAnArrivalOneSlotAfterThePayer(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		seller, buyer := n.connectPhone(1, lossless), n.connectPhone(0, lossless)
		poll := func(duration time.Duration, isDone func() bool) {
			for end := time.Now().Add(duration); time.Now().Before(end) && !isDone(); time.Sleep(time.Second) {
				if !seller.GetBalance().QueryPending {
					n.Require(seller.RequestIncoming())
				}
			}
		}
		poll(4*slotLength, func() bool { return false })
		// The payments follow each other at once, and then fall into each phase of the seller's first and second parts.
		for index := range 8 {
			poll(time.Duration(2*(index/2))*slotLength, func() bool { return false })
			// The guard answers from the block before the slot's.
			key, amount, timeout := fmt.Sprint(index), uint64(10+index), slotLength+2*time.Second
			if index%2 == 1 {
				n.loseAnswer(1, 0, ledger.IsArrivals)
				timeout += slotLength
			}
			buyer.pay(key, newOutput(1, amount))
			poll(settleTimeout, func() bool { return buyer.hasStatus(key, StatusConfirmed) })
			hasArrived := func() bool {
				return slices.ContainsFunc(seller.ListIncoming(), func(incoming IncomingPayment) bool {
					return incoming.Amount == amount && incoming.Sender == AccountFromIndex(0)
				})
			}
			if poll(timeout, hasArrived); !hasArrived() {
				n.t.Fatalf("payment %d is not listed %v after its confirmation", index, timeout)
			}
			seller.expectBalance(openingBalance + uint64((20+index)*(index+1)/2))
		}
	})
}

func TestFirstPartOfALargeNetworkOutlastsItsSession(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		phone := n.openOfflinePhone(0)
		phone.config.Offline = false
		for range 2 {
			n.AdvanceToOffset(6 * time.Second)
			n.Require(phone.start().RequestBalance())
			time.Sleep(slotLength)
			n.Require(phone.Close())
			phone.Client = nil
			time.Sleep(60 * slotLength)
		}
		if records, _ := phone.config.Store.Load(); records[partsKey] != nil {
			n.t.Error("the joined part is still stored")
		}
		phone.start().expectBalance(openingBalance)
	})
}

func TestCopyWithAnOpenCodeOfALargeNetworkStopsAfterItsConfirmation(t *testing.T) {
	runWithOlderCopy(t, largeAccountCount, func(phone *testPhone) {
		phone.signUncarriedCodes(3) // The original keeps the higher sequence number.
		phone.payAndConfirm("first", newOutput(2, 100))
	}, func(stale *testPhone) {
		stale.signCode("gap", newOutput(1, 8), "")
		stale.signCode("open", newOutput(1, 7), "")
		stale.signCode("still open", newOutput(1, 6), "")
		stale.payAndConfirm("other", newOutput(3, 1))
		stale.n.WaitUntil("the copy stops", 8*slotLength, func() bool { return stale.GetHealth().IsReplaced })
	})
}

func TestSellerOfALargeNetworkWhoIsPaidInEveryBlockGetsItsAnswers(t *testing.T) {
	runLargeNetwork(t, func(n *largeNetwork) {
		seller := n.connectPhone(21, lossless).queryBalance()
		for _, request := range []func() error{seller.RequestIncoming, seller.RequestIncoming, seller.RequestBalance, seller.RequestIncoming} {
			n.Require(errors.Join(request(), seller.RequestIncoming()))
			n.WaitUntil("the request is answered", 8*slotLength, func() bool { return !seller.GetBalance().QueryPending })
			seller.expectBalance(openingBalance + seller.ListIncoming()[0].Index + 1)
		}
	})
}

// The seller's own payments take its packets for a while, so that more entries are unread than one answer holds.
func TestBusySellerOfALargeNetworkCatchesUp(t *testing.T) {
	for _, paymentsPerSlot := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(paymentsPerSlot, " payments a slot"), func(t *testing.T) {
			runLargeNetwork(t, func(n *largeNetwork) {
				seller, buyer := n.connectPhone(1, lossless).queryBalance(), n.connectPhone(0, lossless)
				n.AdvanceToOffset(0)
				var lags []int
				for slot := range 30 {
					for range paymentsPerSlot {
						buyer.pay(buyer.NewKey(), newOutput(1, 1))
					}
					if slot >= 5 && slot < 9 {
						seller.pay(seller.NewKey(), newOutput(2, 1))
					}
					for range slotLength / time.Second {
						if time.Sleep(time.Second); !seller.GetBalance().QueryPending {
							n.Require(seller.RequestIncoming())
						}
					}
					account, _ := n.State.GetAccount(1)
					readCount := readWallet(seller, func(w *wallet) uint64 { return w.incoming.ReadCount })
					lags = append(lags, int(account.Received.Count-readCount)/paymentsPerSlot)
				}
				if slices.Max(lags) > 8 || slices.Max(lags[22:]) > 1 {
					n.t.Errorf("the seller is behind by %v slots, expected at most 8, and 1 in the end", lags)
				}
			})
		})
	}
}
