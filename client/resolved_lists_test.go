package client

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

func (p *testPhone) payAllHeld(key string) {
	p.n.t.Helper()
	p.waitForStatus(key, StatusHeld, recoveryTimeout)
	_, err := p.PayAllHeld(key)
	p.n.Require(err)
}

// enterList queues outputs as the page does for a new week.
func (p *testPhone) enterList(key string, outputs []Output) *testPhone {
	_, err := p.Pay(Order{Key: key, Outputs: outputs, HasRandomKey: true, IsKeyNew: true, IsRepeat: true})
	p.n.Require(err)
	return p
}

// payUnpaidAccounts resolves the list with key, and expects heldCount rows to be held again.
func (p *testPhone) payUnpaidAccounts(key string, heldCount int) {
	p.n.t.Helper()
	p.payHeldAgain(key)
	p.waitForStatus(key, StatusHeld, time.Hour)
	payment, err := p.GetPayment(key)
	p.n.Require(err)
	if rows := slices.DeleteFunc(payment.Rows, func(row Row) bool { return row.Status != StatusHeld }); len(rows) != heldCount {
		p.n.t.Fatalf("%d rows are held, expected %d", len(rows), heldCount)
	}
}

// No tag relates the lost phone's part to the new list. The second decision must change nothing.
func TestResolvedListPaysNoAccountThatAnotherCopyHasPaid(t *testing.T) {
	rows := buildList(200, 5)
	for name, list := range map[string][]Output{"unchanged": rows, "edited": slices.Concat(rows[1:], []Output{newOutput(10, 7)})} {
		for _, isKeyReplaced := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", key replaced ", isKeyReplaced), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					n.connectPhone(0, lossless).payFirstPartAndClose(rows)
					paidCount := len(n.ListExecuted(0)[0].Outputs)
					var phone *testPhone
					if isKeyReplaced {
						phone = n.replaceKey()
					} else {
						phone = n.restoreFromPhrase(0)
					}
					phone.enterList("random", list)
					for range 2 {
						phone.payUnpaidAccounts("random", paidCount)
						n.ExpectSpent(0, 200*5)
					}
				})
			})
		}
	}
}

func TestResolvedListOfTheNextWeekIsPaidWhole(t *testing.T) {
	for _, rowCount := range []int{150, 151, 245} {
		t.Run(fmt.Sprint(rowCount), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				lost := n.connectPhone(0, lossless)
				lost.payAndConfirm("week before", buildList(150, 5)...)
				n.Require(lost.Close())
				phone := n.restoreFromPhrase(0).enterList("random", buildList(rowCount, 5))
				phone.payUnpaidAccounts("random", 150)
				phone.payAllHeld("random")
				phone.waitForStatus("random", StatusConfirmed, recoveryTimeout)
				n.ExpectSpent(0, uint64(150+rowCount)*5)
			})
		})
	}
}

func TestNewWeekAfterAnInterruptedOneIsPaidWhole(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		rows := buildList(200, 5)
		n.connectPhone(0, lossless).payFirstPartAndClose(rows)
		phone := n.restoreFromPhrase(0).enterList("random", rows)
		phone.payAllHeld("random")
		phone.waitForStatus("random", StatusConfirmed, recoveryTimeout)
		n.ExpectSpent(0, uint64(len(n.ListExecuted(0)[0].Outputs)+200)*5)
	})
}

// The payment is not among the latest 256 transactions, and at first no exit supplies any.
func TestResolvedListOfANewKeyWaitsForEveryUnreadTransaction(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("week", buildList(2, 5)...)
		n.Require(lost.Close())
		n.executeCancels(0, 1, 280)
		n.dropPageAnswers()
		phone := n.restoreFromPhrase(0).enterList("random", buildList(3, 5))
		phone.payUnpaidAccounts("random", 3)
		n.Update(func() { n.RewriteAnswer = nil })
		phone.payUnpaidAccounts("random", 2)
		n.ExpectSpent(0, 15)
	})
}

// The other copy's part rejected the last row, which it then paid under another key.
func TestResolvedListDoesNotRejectARowThatAnotherCopyHasRetried(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.checkBalance()
		balance := lost.GetBalance().Amount
		rows := []Output{newOutput(10, balance-5), newOutput(11, 6)}
		lost.payAndConfirm("week", rows...)
		lost.payAndConfirm("retry", newOutput(11, 5))
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0)
		phone.payListAndResolve(rows)
		payment, err := phone.start().GetPayment("week")
		if n.Require(err); payment.Rows[1].Status != StatusDismissed {
			n.t.Errorf("the row is %s, expected dismissed", payment.Rows[1].Status)
		}
	})
}

// The first restored wallet holds row 0, so the key has no part that starts there.
func TestKeyWhoseFirstRowWasHeldIsNotPaidAgain(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, order := n.connectPhone(0, lossless), Order{Key: "week", Outputs: buildList(3, 5), HasRandomKey: true, IsRepeat: true}
		lost.payAndConfirm("single", newOutput(10, 1))
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0)
		_, err := phone.Pay(order)
		n.Require(err)
		phone.payUnpaidAccounts("week", 1)
		n.Require(phone.Close())
		n.restoreFromPhrase(0).payListAndAllHeld(order.Outputs)
		n.ExpectSpent(0, 16)
	})
}

// The first restored wallet pays only the new accounts. The second has the file in another order, and pays the rest.
func TestReorderedListSkipsThePartsAfterHeldRows(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, rows := n.connectPhone(0, lossless), buildList(8, 5)
		lost.payAndConfirm("week before", rows[0], rows[1], rows[4])
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0)
		_, err := phone.Pay(Order{Key: "week", Outputs: rows, HasRandomKey: true, IsRepeat: true})
		n.Require(err)
		phone.payUnpaidAccounts("week", 3)
		n.Require(phone.Close())
		slices.Reverse(rows)
		n.restoreFromPhrase(0).payListAndAllHeld(rows)
		n.ExpectSpent(0, (3+8)*5)
	})
}

// The wallet signs the tag of row 0 twice: after the held rows, and then for those.
func TestListIsFinishedAfterItsNewAccounts(t *testing.T) {
	for _, hasRandomKey := range []bool{false, true} {
		t.Run(fmt.Sprint("HasRandomKey ", hasRandomKey), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				lost, rows := n.connectPhone(0, lossless), buildList(6, 5)
				lost.payAndConfirm("week before", rows[:3]...)
				n.Require(lost.Close())
				phone := n.replaceKey()
				_, err := phone.Pay(Order{Key: "week", Outputs: rows, HasRandomKey: hasRandomKey})
				n.Require(err)
				phone.payUnpaidAccounts("week", 3)
				phone.payAllHeld("week")
				phone.waitForStatus("week", StatusConfirmed, recoveryTimeout)
				n.ExpectSpent(0, (3+6)*5)
			})
		})
	}
}

// Reading a long history takes hours, and no other decision is possible for a queued list.
func TestCancelledListDoesNotWaitForTheHistory(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.executeCancels(0, 0, 280)
		phone := n.restoreFromPhrase(0).enterList("random", buildList(3, 5))
		phone.payHeldAgain("random")
		phone.waitForStatus("random", StatusQueued, 0)
		phone.requestCancel("random")
		phone.waitForStatus("random", StatusHeld, 0)
		phone.payAllHeld("random")
		phone.waitForStatus("random", StatusConfirmed, time.Hour)
		n.ExpectSpent(0, 15)
	})
}

// Version 0.3.0 stored a resolved and started list like one without HasRandomKey, and its account without a key.
func TestUpgradedListIsHeldAfterAnotherCopyHasFinishedIt(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		upgraded, rows := n.connectPhone(0, lossless), buildList(200, 5)
		upgraded.pay("week", rows...)
		n.WaitUntil("the list has started", recoveryTimeout, func() bool {
			payment, err := upgraded.GetPayment("week")
			return err == nil && payment.Rows[0].Status == StatusConfirmed
		})
		n.Require(upgraded.Close())
		record := readWallet(upgraded, func(w *wallet) accountRecord { return accountRecord{w.book.Account, w.account} })
		record.PublicKey = nil
		n.Require(upgraded.config.Store.Commit(map[string][]byte{accountKey: encodeRecord(record)}))

		other := n.restoreFromPhrase(0)
		other.payAndConfirm("single", newOutput(1, 1)) // It shows that the later entries are of the present key.
		other.enterList("random", rows).payUnpaidAccounts("random", len(n.ListExecuted(0)[0].Outputs))
		n.Require(other.Close())
		upgraded.start()
		n.Require(n.checkSpent(200*5+1, 0))
		upgraded.waitForStatus("week", StatusHeld, 0)
	})
}

// Without HasRandomKey, as in version 0.3.0, the ledger does not check the recipients of the signed parts.
func TestResolvedListVoidsTheUncheckedPartsOfAnotherCopy(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original, rows := n.connectPhone(0, lossless), append(buildList(240, 1), buildList(230, 2)[120:]...)
		original.pay("week", rows...)
		n.WaitUntil("the list has started", recoveryTimeout, func() bool { return len(n.ListExecuted(0)) > 0 })
		time.Sleep(slotLength / 2)
		n.Update(func() { n.Validators[0].IsCensoring = true })
		n.WaitUntil("every part is signed", recoveryTimeout, func() bool {
			payment, err := original.GetPayment("week")
			return err == nil && payment.Rows[349].TransactionID != ""
		})
		signed := original.listSigned()
		n.Require(original.Close())
		n.Update(func() { n.Validators[0].IsCensoring = false })

		restored := n.restoreFromPhrase(0).enterList("random", rows[330:])
		restored.payHeldAgain("random")
		restored.waitForStatus("random", StatusConfirmed, recoveryTimeout)
		n.execute(signed[len(signed)-1])
		time.Sleep(settleTimeout)
		if count := n.countCredits()[ledger.Output{Recipient: 239, Amount: 2}]; count != 1 {
			n.t.Errorf("the last row is paid %d times, expected 1", count)
		}
	})
}

// buildScatteredList returns rows of which every second is rejected, so that a full transaction and its outcomes exceed a page.
func buildScatteredList(rowCount int) []Output {
	rows := buildList(rowCount, 5)
	for index := range rows {
		if rows[index].Amount += uint64(index * 37 % 2000); index%2 == 1 {
			rows[index].Recipient = AccountFromIndex(uint32(accountCount + index))
		}
	}
	return rows
}

// payUndisclosedPart pays only the first transaction of order, and makes the ledger drop its record.
func (n *testNetwork) payUndisclosedPart(order Order) {
	lost := n.connectPhone(0, lossless)
	_, err := lost.Pay(order)
	n.Require(err)
	n.WaitUntil("the list has started", recoveryTimeout, func() bool { return len(n.ListExecuted(0)) > 0 })
	n.Require(lost.Close())
	n.executeCancels(0, 1, 2*ledger.OrderGeneration)
}

func TestPayAllFindsItsKeyInAnUndisclosedTransaction(t *testing.T) {
	for _, hasRandomKey := range []bool{false, true} {
		for key, expected := range map[string]Status{"week": StatusHeld, "next week": StatusConfirmed} {
			t.Run(fmt.Sprint(key, ", HasRandomKey ", hasRandomKey), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					order := Order{Key: "week", Outputs: buildScatteredList(200), HasRandomKey: hasRandomKey}
					n.payUndisclosedPart(order)
					phone := n.restoreFromPhrase(0)
					order.Key = key
					_, err := phone.Pay(order)
					n.Require(err)
					phone.payAllHeld(key)
					phone.waitForStatus(key, expected, time.Hour)
					if count := n.countCredits()[ledger.Output{Recipient: 10, Amount: 5}]; (count == 1) != (expected == StatusHeld) {
						t.Errorf("the first row is paid %d times, expected once per key", count)
					}
				})
			})
		}
	}
}
