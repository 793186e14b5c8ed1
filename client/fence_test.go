package client

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// checkBalance returns once the wallet has read its history.
func (p *testPhone) checkBalance() *testPhone {
	p.n.t.Helper()
	p.n.Require(p.RequestBalance())
	p.n.WaitUntil("the history is read", recoveryTimeout, func() bool {
		return !p.GetBalance().QueryPending && !readWallet(p, (*wallet).isHistoryUnread)
	})
	return p
}

// runWithUncarriedCode calls test with a second wallet of an account whose first wallet has signed, but nobody has
// carried, the payment of 100 to account 2. Its sequence number is not the next one.
func runWithUncarriedCode(t *testing.T, test func(second *testPhone, uncarried ledger.Transaction)) {
	for name, openSecond := range map[string]func(n *testNetwork) *testPhone{
		"copy": func(n *testNetwork) *testPhone {
			second := n.newPhone(0, lossless)
			n.Require(MarkCopied(second.config.Store))
			return second.start()
		},
		"phrase": func(n *testNetwork) *testPhone {
			second := n.newPhone(0, lossless)
			credentials := &second.config.Credentials
			restored, err := RestoreCredentials(credentials.GetRecoveryPhrase())
			n.Require(err)
			restored.DeviceKey, restored.Token = credentials.DeviceKey, credentials.Token
			*credentials = restored
			return second.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				first := n.openOfflinePhone(0)
				for number := range 3 {
					first.signCode(fmt.Sprint(number), Output{1, 9}, "")
				}
				first.signCode("rent", Output{2, 100}, "")
				time.Sleep(2 * slotLength)
				test(openSecond(n), first.listSigned()[3])
			})
		})
	}
}

func TestCodeOfAnotherCopyIsVoidOnceTheOrderIsPaid(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.payAndConfirm("rent", Output{2, 100})
		second.n.execute(uncarried)
		second.n.ExpectSpent(0, 100)
		second.start().pay("next", Output{2, 7})
		second.waitForStatus("next", StatusConfirmed, 2*slotLength)
	})
}

func TestCodeOfAnotherCopyIsVoidOnceItsSaleIsSentDirectly(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.checkBalance().signCode("rent", Output{2, 100}, strings.Repeat("ab", saleIDSize))
		_, err := second.SendDirectly("rent")
		second.n.Require(err)
		second.waitForStatus("rent", StatusConfirmed, recoveryTimeout)
		second.n.execute(uncarried)
		second.n.ExpectSpent(0, 100)
	})
}

func TestCodeThatExecutesAfterTheCheckHoldsTheOrder(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.checkBalance().n.execute(uncarried)
		second.payAndExpectHeld("rent", Output{2, 100})
		second.n.ExpectSpent(0, 100)
	})
}

func TestCopyThatOnlyChecksItsBalanceVoidsNoCode(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.checkBalance()
		time.Sleep(settleTimeout)
		second.n.execute(uncarried)
		second.n.ExpectSpent(0, 100)
	})
}

func TestCopyPaysAndCancelsInSessionsOfOnePacket(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.pay("rent", Output{2, 100})
		_, err := second.start().Cancel("rent")
		second.n.Require(err)
		second.restartUntil("the order is cancelled", 4, func() bool { return second.hasStatus("rent", StatusCancelled) })
		second.n.execute(uncarried)
		second.n.ExpectSpent(0, 0)
	})
}

func TestOriginalPaysNothingAgainAfterACopyHasPaid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		original, moved := phone.config.Store, phone.copyStore()
		n.Require(MarkCopied(moved))
		// This code leaves the original's next sequence number unused.
		phone.restore(moved).checkBalance().signCode("uncarried", Output{1, 9}, "")
		phone.payAndConfirm("rent", Output{2, 100})

		phone.restore(original).signCode("rent", Output{2, 100}, "")
		n.execute(phone.listSigned()...)
		n.ExpectSpent(0, 100)
		_, err := phone.SendDirectly("rent")
		n.Require(err)
		phone.waitForStatus("rent", StatusConfirmed, recoveryTimeout)
		phone.payAndConfirm("new", Output{2, 7})
		n.ExpectSpent(0, 107)
	})
}

func TestCopiedFenceIsSignedAgain(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		n.Require(MarkCopied(phone.config.Store))
		phone.start().pay("first", Output{1, 5})
		n.WaitUntil("the fence is signed", recoveryTimeout, func() bool {
			return readWallet(phone, func(w *wallet) bool { return w.account.Fence != nil })
		})
		backup := phone.copyStore()
		n.Require(MarkCopied(backup))
		phone.waitForStatus("first", StatusConfirmed, recoveryTimeout)
		phone.signCode("uncarried", Output{1, 9}, "")
		phone.signCode("rent", Output{2, 100}, "")
		uncarried := phone.listSigned()[1]
		phone.restore(backup).payAndConfirm("rent", Output{2, 100})
		n.execute(uncarried)
		n.ExpectSpent(0, 105)
	})
}

func TestTwoPhonesThatFenceAtOnceEachPayOnce(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phones := []*testPhone{n.newPhone(0, lossless), n.newPhone(0, lossless)}
		for index, phone := range phones {
			n.Require(MarkCopied(phone.config.Store))
			phone.start().pay("same", Output{1, uint64(50 + index)})
		}
		for _, phone := range phones {
			phone.waitForStatus("same", StatusConfirmed, recoveryTimeout)
		}
		n.ExpectSpent(0, 101)
	})
}

func TestNewlyEnrolledWalletSendsNoFence(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.restoreFromPhrase(0).payAndConfirm("first", Output{1, 5})
		if executed := n.ListExecuted(0); len(executed) != 1 {
			n.t.Errorf("the ledger has %d transactions, expected 1", len(executed))
		}
	})
}

func TestUndetectedOlderCopyHoldsAPaymentThatWasMerged(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		snapshot := phone.copyStore()
		for number := range 10 {
			phone.pay(fmt.Sprint(number), Output{2, 1})
		}
		phone.waitForStatus("9", StatusConfirmed, recoveryTimeout)
		phone.restore(snapshot).payAndExpectHeld("3", Output{2, 1})
		n.ExpectSpent(0, 10)
	})
}

func TestRequeuedSaleIsNotMerged(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, _ ledger.Transaction) {
		second.checkBalance().signCode("sale", Output{2, 100}, strings.Repeat("ab", saleIDSize))
		_, err := second.SendDirectly("sale")
		second.n.Require(err)
		for number := range 10 {
			second.pay(fmt.Sprint(number), Output{3, 1})
		}
		sale, _ := second.waitForStatus("sale", StatusConfirmed, recoveryTimeout)
		if slices.ContainsFunc(second.ListPayments(), func(other Payment) bool {
			return other.Key != sale.Key && other.Rows[0].TransactionID == sale.Rows[0].TransactionID
		}) {
			second.n.t.Error("the sale shares its transaction with another payment")
		}
	})
}

// signFenceOffline makes the only wallet of account 0 sign a fence that never reaches the ledger.
func signFenceOffline(n *testNetwork) *testPhone {
	phone := n.openOfflinePhone(0)
	readWallet(phone, func(w *wallet) bool {
		w.account.NeedsFence = true
		w.signFence(transactionCapacity)
		return w.commit() == nil
	})
	return phone
}

func TestCodeIsRefusedWhileTheFenceIsUnproven(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := signFenceOffline(n)
		for _, order := range []Order{{Key: "other", Outputs: []Output{{1, 9}}}, {Key: "rent", Outputs: []Output{{2, 100}}}} {
			if _, err := lost.SignCode(order, ""); !errors.Is(err, ErrNotSynchronized) {
				n.t.Errorf("SignCode gave %v, expected ErrNotSynchronized", err)
			}
		}
		restored := n.newPhone(0, lossless)
		n.Require(MarkCopied(restored.config.Store))
		restored.start().payAndConfirm("rent", Output{2, 100})
		n.execute(lost.listSigned()...)
		n.ExpectSpent(0, 100)
	})
}

func TestRunningPhoneSignsVoidedPaymentsAgainAndPaysThemOnce(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original := n.openOfflinePhone(0)
		original.pay("rent", Output{2, 100})
		original.signCode("uncarried", Output{1, 9}, "")
		readWallet(original, func(w *wallet) bool {
			w.signQueuedRows(transactionCapacity)
			return w.commit() == nil
		})
		voided := original.listSigned()
		second := n.newPhone(0, lossless)
		n.Require(MarkCopied(second.config.Store))
		second.start().payAndConfirm("other", Output{3, 5})

		original.config.Offline = false
		original.start().waitForStatus("rent", StatusConfirmed, recoveryTimeout)
		original.waitForStatus("uncarried", StatusCancelled, 0)
		n.execute(voided...)
		n.ExpectSpent(0, 105)
	})
}

func TestCopyPaysItsSentAndQueuedPaymentsOnceInShortSessions(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		for number := range 12 {
			phone.pay(fmt.Sprint(number), Output{2, uint64(1 + number)})
			readWallet(phone, func(w *wallet) bool {
				w.signQueuedRows(transactionCapacity)
				return w.commit() == nil
			})
		}
		phone.pay("queued", Output{1, 100})
		sent, moved := phone.listSigned(), phone.copyStore()
		n.execute(sent[1])
		n.Require(MarkCopied(moved))
		phone.restore(moved).restartUntil("every payment is confirmed", 20, func() bool {
			return !slices.ContainsFunc(phone.ListPayments(), func(payment Payment) bool { return payment.Status != StatusConfirmed })
		})
		n.execute(sent...)
		n.ExpectSpent(0, 178)
	})
}

func TestHeldOrderGetsNoCodeWhileTheFenceIsUnproven(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.n.execute(uncarried)
		second.checkBalance().signCode("rent", Output{2, 100}, "")
		second.pay("other", Output{1, 5})
		second.n.WaitUntil("the fence is signed", recoveryTimeout, func() bool {
			return readWallet(second, func(w *wallet) bool { return w.account.Fence != nil })
		})
		if _, err := second.ResolveHeld("rent", true); !errors.Is(err, ErrNotSynchronized) {
			second.n.t.Fatalf("ResolveHeld gave %v, expected ErrNotSynchronized", err)
		}
		second.waitForStatus("other", StatusConfirmed, recoveryTimeout)
		if resolved, err := second.ResolveHeld("rent", true); err != nil || resolved.Code == "" {
			second.n.t.Errorf("ResolveHeld gave code %q and error %v after the fence, expected a code", resolved.Code, err)
		}
	})
}
