package client

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// payRowFromCopy is payListFromCopy for a single payment of the list's first row, which leaves no list record.
func (p *testPhone) payRowFromCopy(store Store) {
	p.n.t.Helper()
	ownStore := p.config.Store
	p.restoreOnline(store).pay("other key", buildList(2, 100)[0])
	p.waitForStatus("other key", StatusConfirmed, 2*maxSpread)
	p.n.Require(p.Close())
	p.Client, p.config.Store = nil, ownStore
}

// The ledger accepts a list start after another copy's single payment, so only the wallet can hold the list.
func TestCheckedListIsHeldAfterASinglePaymentOfAnotherCopy(t *testing.T) {
	schedules := map[string]func(phone, carrier *testPhone, payFromCopy func()){
		"outage": func(_, _ *testPhone, payFromCopy func()) {
			time.Sleep(2 * maxBriefOutage)
			payFromCopy()
		},
		"unexplained entry": func(phone, carrier *testPhone, payFromCopy func()) {
			payFromCopy()
			phone.config.Offline = true
			phone.start()
			phone.carryQuery(carrier, phone.SignBalanceCode)
			phone.sendDirectly("list")
			answerCount := 0
			phone.n.Update(func() {
				phone.n.RewriteAnswer = func(_ ledger.Request, answer []byte) []byte {
					if answerCount++; answerCount <= 3 {
						return nil
					}
					return answer
				}
			})
		},
	}
	for name, schedule := range schedules {
		for _, isPaidByCopy := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isPaidByCopy=%t", name, isPaidByCopy), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					phone, carrier := n.openOfflinePhone(0), n.connectPhone(1, lossless)
					secondPhone := phone.copyStore()
					phone.signCode("uncarried", newOutput(1, 5), "")
					phone.payList("list")
					phone.carryQuery(carrier, phone.SignBalanceCode)
					schedule(phone, carrier, func() {
						if isPaidByCopy {
							phone.payRowFromCopy(secondPhone)
						}
					})
					phone.requireListIsPaidOnce(isPaidByCopy)
				})
			})
		}
	}
}

// requireListIsPaidOnce connects the phone, which must hold "list" if isPaidByCopy, and otherwise pay it.
func (p *testPhone) requireListIsPaidOnce(isPaidByCopy bool) {
	p.n.t.Helper()
	p.config.Offline = false
	p.start()
	p.n.WaitUntil("the list is held or confirmed", 2*maxSpread, func() bool {
		return p.hasStatus("list", StatusHeld) || p.hasStatus("list", StatusConfirmed)
	})
	count, isHeld := p.n.countCredits()[ledger.Output{Recipient: 10, Amount: 100}], p.hasStatus("list", StatusHeld)
	if count != 1 || isHeld != isPaidByCopy {
		p.n.t.Errorf("the first row is paid %d times and isHeld is %t, expected 1 and %t", count, isHeld, isPaidByCopy)
	}
}

// The copy's list takes the sequence number of the resolved list's start, so the ledger never refuses that start.
func TestResolvedListIsHeldAfterALaterListOfAnotherCopy(t *testing.T) {
	for _, isPaidByCopy := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPaidByCopy=%t", isPaidByCopy), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				backup := phone.copyStore()
				phone.pay("purchase", newOutput(1, 5))
				phone.waitForStatus("purchase", StatusConfirmed, recoveryTimeout)
				secondPhone := phone.copyStore()
				phone.restoreOnline(backup).payList("list")
				phone.waitForStatus("list", StatusHeld, recoveryTimeout)
				phone.config.Offline = true
				_, err := phone.start().ResolveHeld("list", true)
				n.Require(err)
				if isPaidByCopy {
					phone.payListFromCopy(secondPhone)
				}
				phone.requireListIsPaidOnce(isPaidByCopy)
			})
		})
	}
}

// The copy pays two rows of a start that is signed but lost. Only the later rows are held, and their recipients have
// got nothing, so the user's decision to pay them says nothing about the rows of the start.
func TestResolvingLaterRowsDoesNotPayTheRowsOfAStaleStart(t *testing.T) {
	for _, isResolved := range []bool{false, true} {
		t.Run(fmt.Sprintf("isResolved=%t", isResolved), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone, carrier := n.connectPhone(0, lossless), n.connectPhone(1, lossless)
				secondPhone := phone.copyStore()
				phone.signCode("uncarried", newOutput(1, 5), "")
				_, err := phone.Pay(Order{Key: "list", Outputs: buildList(130, 100), HasRandomKey: true})
				n.Require(err)
				phone.waitForCheck()
				n.Update(func() { phone.socket.IsOffline = true })
				phone.waitForStatus("list", StatusSent, recoveryTimeout)
				phone.payListFromCopy(secondPhone)

				phone.config.Offline = true
				phone.start()
				phone.carryQuery(carrier, phone.SignBalanceCode)
				phone.carryQuery(carrier, phone.SignHistoryCode)
				payment, err := phone.GetPayment("list")
				n.Require(err)
				if first, last := payment.Rows[0].Status, payment.Rows[129].Status; first == StatusHeld || last != StatusHeld {
					n.t.Fatalf("the first row is %s and the last %s, expected only the last to be held", first, last)
				}
				if isResolved {
					if _, err := phone.ResolveHeld("list", true); !errors.Is(err, ErrPartlyHeld) {
						n.t.Errorf("ResolveHeld returned %v, expected ErrPartlyHeld", err)
					}
				}
				phone.requireListIsPaidOnce(true)
			})
		})
	}
}

// Version 0.3.0 stored where the foreign entries end, and not which of the earlier ones are the wallet's own.
func TestUpgradedWalletDoesNotTakeItsOwnPaymentsForAnotherCopys(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 1
		phone.start().payAndConfirm("pruned", newOutput(2, 1))
		phone.payAndConfirm("kept", newOutput(2, 2))
		n.execute(n.signAs(0, ledger.UnsignedTransaction{
			Kind: ledger.KindPayout, Packed: true, Sequence: 2, Outputs: []ledger.Output{{Recipient: 2, Amount: 3}},
		}))
		phone.readHistory()
		record := readWallet(phone, func(w *wallet) accountRecord { return accountRecord{w.book.Account, w.account} })
		record.PublicKey, phone.config.HistoryLimit = nil, DefaultHistoryLimit
		n.Require(phone.Close())
		n.Require(phone.config.Store.Commit(map[string][]byte{accountKey: encodeRecord(record)}))
		others := phone.start().readHistory().ListOtherPayments()
		if len(others) != 1 || !others[0].IsPayout || phone.HasOtherPayment(newOutput(2, 1)) || phone.HasOtherPayment(newOutput(2, 2)) {
			n.t.Errorf("the other payments are %+v, expected only the payout", others)
		}
	})
}
