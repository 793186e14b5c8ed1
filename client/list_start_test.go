package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

func (p *testPhone) waitForCheck() {
	p.n.t.Helper()
	p.n.WaitUntil("the list is checked", recoveryTimeout, func() bool {
		return readWallet(p, func(w *wallet) bool { return !w.book.NeedsCheck })
	})
}

// runWithSecondPhone runs a schedule that enters "list", and calls payFromCopy while its phone is closed or may be.
// The control omits the copy's payment. An uncarried code keeps the copies' sequence numbers apart.
func runWithSecondPhone(t *testing.T, schedule func(n *testNetwork, phone *testPhone, payFromCopy func())) {
	for _, isPaidByCopy := range []bool{false, true} {
		t.Run(fmt.Sprintf("isPaidByCopy=%t", isPaidByCopy), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				secondPhone := phone.copyStore()
				phone.signCode("uncarried", newOutput(1, 5), "")
				schedule(n, phone, func() {
					if isPaidByCopy {
						phone.payListFromCopy(secondPhone)
					}
				})
				if isPaidByCopy {
					phone.requireListIsHeld("list")
				} else {
					phone.waitForStatus("list", StatusConfirmed, 2*maxSpread)
				}
				time.Sleep(5 * slotLength)
				n.ExpectSpent(0, 200)
			})
		})
	}
}

func TestListWithAnOldCheckIsRefusedAndHeld(t *testing.T) {
	runWithSecondPhone(t, func(n *testNetwork, phone *testPhone, payFromCopy func()) {
		code, err := phone.SignBalanceCode()
		n.Require(err)
		oldAnswer := n.connectPhone(1, lossless).carry(code, StatusConfirmed, settleTimeout)
		payFromCopy()
		phone.config.Offline = true
		phone.start().payList("list")
		phone.acceptReceipt(oldAnswer)
		phone.sendDirectly("list")
		phone.config.Offline = false
		phone.start()
	})
}

func TestResentListIsRefusedAndHeld(t *testing.T) {
	runWithSecondPhone(t, func(n *testNetwork, phone *testPhone, payFromCopy func()) {
		phone.payList("list")
		phone.waitForCheck()
		n.Update(func() { phone.socket.IsOffline = true })
		phone.waitForStatus("list", StatusSent, recoveryTimeout)
		payFromCopy()
		phone.start()
	})
}

func TestCodeOfAListIsRefusedAndHeld(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, carrier := n.connectPhone(0, lossless), n.connectPhone(1, lossless)
		secondPhone := phone.copyStore()
		phone.signCode("uncarried", newOutput(1, 5), "")
		payment, err := phone.SignCode(Order{Key: "list", Outputs: buildList(1, 100), HasRandomKey: true}, "")
		n.Require(err)
		phone.payListFromCopy(secondPhone)
		carried := carrier.carry(payment.Code, StatusRejected, settleTimeout)
		phone.config.Offline = true
		_, err = phone.start().AcceptReceiptCode(carried.ReceiptCode)
		n.Require(err)
		for range 4 {
			phone.carryQuery(carrier, phone.SignBalanceCode)
			phone.carryQuery(carrier, phone.SignHistoryCode)
		}
		phone.requireListIsHeld("list")
	})
}

// The lists have several parts. None of the wallet's own transactions may cause a refusal.
func TestListsOfABusyWalletAreNotRefused(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, carrier := n.connectPhone(0, lossless), n.connectPhone(1, lossless)
		for slot := range 40 {
			key := fmt.Sprint(slot)
			if slot < 3 {
				_, err := phone.Pay(Order{Key: "list " + key, Outputs: buildList(250, 1), HasRandomKey: true})
				n.Require(err)
			}
			phone.pay("payment "+key, newOutput(1, 1))
			_, err := carrier.Carry(phone.signCode("code "+key, newOutput(1, 2), ""))
			n.Require(err)
			time.Sleep(slotLength)
		}
		for index := range 3 {
			if statuses := phone.listStatuses(fmt.Sprint("list ", index)); !slices.Contains(statuses, StatusConfirmed) {
				n.t.Errorf("list %d had the statuses %v, expected confirmed", index, statuses)
			}
		}
		for _, transaction := range n.ListExecuted(0) {
			if slices.Contains(transaction.Outcomes, ledger.OutcomeStaleCheck) {
				n.t.Errorf("transaction %d is refused, expected no refusal", transaction.Sequence)
			}
		}
	})
}
