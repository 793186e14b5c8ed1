package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// payList enters the same two rows under each key.
func (p *testPhone) payList(key string) {
	p.n.t.Helper()
	_, err := p.Pay(Order{Key: key, Outputs: buildList(2, 100), HasRandomKey: true})
	p.n.Require(err)
}

func (p *testPhone) requireListIsHeld(key string) {
	p.n.t.Helper()
	p.waitForStatus(key, StatusHeld, 2*maxSpread)
	if count := p.n.countCredits()[ledger.Output{Recipient: 10, Amount: 100}]; count != 1 {
		p.n.t.Errorf("the list is paid %d times, expected 1", count)
	}
}

// payListFromCopy closes the phone, pays the list from store, and leaves the phone closed with its own store.
func (p *testPhone) payListFromCopy(store Store) {
	p.n.t.Helper()
	ownStore := p.config.Store
	p.restoreOnline(store).payList("other key")
	p.waitForStatus("other key", StatusConfirmed, 2*maxSpread)
	p.n.Require(p.Close())
	p.Client, p.config.Store = nil, ownStore
}

// A scan ends at the proof that started it, which in a backup is older than the original's payment.
func TestResumedScanDoesNotCheckANewList(t *testing.T) {
	for _, hasScan := range []bool{false, true} {
		t.Run(fmt.Sprint(hasScan), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.openOfflinePhone(0)
				phone.executeUninferableCodes(12)
				n.Require(phone.start().RequestBalance())
				n.WaitUntil("the scan has started", recoveryTimeout, func() bool {
					return readWallet(phone, func(w *wallet) bool { return w.queries.scan != nil })
				})
				backup := phone.copyStore()
				phone.waitForStatus("0", StatusRejected, recoveryTimeout)
				if !hasScan {
					backup = phone.copyStore()
				}
				phone.signCode("uncarried", newOutput(1, 5), "")
				phone.payList("first")
				phone.waitForStatus("first", StatusConfirmed, recoveryTimeout)
				phone.restoreOnline(backup).payList("second")
				phone.requireListIsHeld("second")
			})
		})
	}
}

// The user of an offline phone gives up waiting, and pays the file from a second phone.
func TestCarriedBalanceDoesNotCheckAListThatWaitsForTheEndOfAnOutage(t *testing.T) {
	for _, checksBalance := range []bool{false, true} {
		t.Run(fmt.Sprint(checksBalance), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone, carrier := n.openOfflinePhone(0), n.connectPhone(1, lossless)
				secondPhone := phone.copyStore()
				phone.signCode("uncarried", newOutput(1, 5), "")
				phone.payList("list")
				if checksBalance {
					phone.carryQuery(carrier, phone.SignBalanceCode)
				}
				time.Sleep(2 * maxBriefOutage)
				phone.payListFromCopy(secondPhone)
				phone.start().requireListIsHeld("list")
			})
		})
	}
}

// The list has had its check. A later proof has another copy's entry, which may be the wallet's own code until a scan
// discloses it.
func TestListWaitsForAnEntryThatAProofLeftUnexplained(t *testing.T) {
	for _, hasCode := range []bool{false, true} {
		t.Run(fmt.Sprint(hasCode), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				secondPhone := phone.copyStore()
				if hasCode {
					phone.signCode("uncarried", newOutput(1, 5), "")
				}
				phone.payList("list")
				n.WaitUntil("the list is checked", recoveryTimeout, func() bool {
					return readWallet(phone, func(w *wallet) bool { return !w.book.NeedsCheck })
				})
				phone.payListFromCopy(secondPhone)

				carrier := n.connectPhone(1, lossless)
				phone.config.Offline = true
				phone.start()
				phone.carryQuery(carrier, phone.SignBalanceCode)
				phone.config.Offline = false
				phone.start().requireListIsHeld("list")
			})
		})
	}
}

func TestEstimateIncludesTheCheckOfAList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		time.Sleep(2 * slotLength)
		n.AdvanceToOffset(0)
		phone.payList("list")
		estimate := phone.GetHealth().Estimate
		_, elapsed := phone.waitForStatus("list", StatusConfirmed, recoveryTimeout)
		if (elapsed - estimate).Abs() > 2*time.Second {
			n.t.Errorf("the list took %v, expected the estimate of %v", elapsed, estimate)
		}
	})
}

func TestListIsPaidInSessionsOfOnePacketBetweenOutages(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.payList("list")
		phone.config.Offline = false
		for session := 0; !phone.hasStatus("list", StatusConfirmed); session++ {
			if session == 200 {
				n.t.Fatalf("the list is not paid after %d sessions", session)
			}
			n.Require(phone.Close())
			phone.Client = nil
			time.Sleep(maxBriefOutage + slotLength)
			n.AdvanceToOffset(6 * time.Second)
			phone.start()
			time.Sleep(slotLength)
		}
	})
}

// Rejected rows cannot be inferred, so each lost answer leaves an own entry unexplained.
func TestLostAnswersCauseNoFurtherCheckOfAList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		rows := slices.Repeat([]Output{newOutput(1, 1), newOutput(accountCount, 1)}, 1000)
		_, err := phone.Pay(Order{Key: "list", Outputs: rows, HasRandomKey: true})
		n.Require(err)
		phone.waitForStatus("list", StatusSent, recoveryTimeout)
		answerCount := 0
		n.Update(func() {
			n.RewriteAnswer = func(_ ledger.Request, answer []byte) []byte {
				if answerCount++; answerCount%3 == 0 {
					return nil
				}
				return answer
			}
		})
		n.WaitUntil("the list is confirmed", time.Hour, func() bool {
			if readWallet(phone, func(w *wallet) bool { return w.book.NeedsHistory() }) {
				n.t.Fatal("the list waits for the history, expected no wait after its check")
			}
			return phone.hasStatus("list", StatusConfirmed)
		})
	})
}
