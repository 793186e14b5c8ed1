package client

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// enterPayout queues outputs under the key "week". No such payout is approved, so a row that is sent is rejected.
func (p *testPhone) enterPayout(outputs []Output) *testPhone {
	_, err := p.Pay(Order{Key: "week", Outputs: outputs, PayoutID: DerivePayoutID("week"), List: &ListLink{Key: "week"}})
	p.n.Require(err)
	return p
}

// expectResolvedRows passes the held payment "week" to resolve, and compares the statuses of its rows with expected.
func (p *testPhone) expectResolvedRows(resolve func(key string), expected ...Status) {
	p.n.t.Helper()
	resolve("week")
	time.Sleep(recoveryTimeout)
	payment, err := p.GetPayment("week")
	p.n.Require(err)
	if !slices.EqualFunc(payment.Rows, expected, func(row Row, status Status) bool { return row.Status == status }) {
		p.n.t.Fatalf("the rows are %+v, expected %v", payment.Rows, expected)
	}
}

func TestPayoutHoldsTheAccountsThatAReplacedKeyPaidFromOwnMoney(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("week", buildList(2, 5)...)
		phone := n.replaceKey().enterPayout(buildList(3, 5))
		phone.expectResolvedRows(phone.payHeldAgain, StatusHeld, StatusHeld, StatusRejected)
		phone.expectResolvedRows(phone.payAllHeld, StatusRejected, StatusRejected, StatusRejected)
	})
}

func TestPayoutIsSentAfterAPayoutOfAReplacedKey(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).enterPayout(buildList(2, 5)).waitForStatus("week", StatusRejected, recoveryTimeout)
		n.replaceKey().enterPayout(buildList(3, 5)).waitForStatus("week", StatusRejected, recoveryTimeout)
	})
}

func TestUndisclosedTransactionHoldsAPayout(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, rows := n.connectPhone(0, lossless), buildScatteredList(200)
		lost.payAndConfirm("week", rows...)
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0).readHistory().enterPayout([]Output{rows[0], rows[2]})
		phone.expectResolvedRows(phone.payHeldAgain, StatusHeld, StatusHeld)
		phone.expectResolvedRows(phone.payAllHeld, StatusRejected, StatusRejected)
	})
}

// The ledger rejects every row under the key of the list, and a correction pays them.
func TestPayoutHoldsTheAccountsThatAnAmendmentPaidFromOwnMoney(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.pay("week", buildList(2, 1<<40)...)
		lost.waitForStatus("week", StatusRejected, recoveryTimeout)
		lost.payAndConfirm("correction", buildList(2, 5)...)
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0).enterPayout(buildList(2, 5))
		phone.expectResolvedRows(phone.payHeldAgain, StatusHeld, StatusHeld)
	})
}

func TestResolvedPayoutOfOneRowSkipsTheRowThatItsKeyHasPaid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("week", buildList(1, 5)...)
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0).enterPayout(buildList(1, 5))
		phone.expectResolvedRows(phone.payHeldAgain, StatusConfirmed)
	})
}

// The key has paid two of three rows. The later payment to the third account may be a correction or another week.
func TestResolvedPayoutHoldsARowAfterALaterPayment(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("week", buildList(2, 5)...)
		lost.payAndConfirm("next week", buildList(3, 7)...)
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0).enterPayout(buildList(3, 5))
		phone.expectResolvedRows(phone.payHeldAgain, StatusConfirmed, StatusConfirmed, StatusHeld)
		phone.expectResolvedRows(phone.payAllHeld, StatusConfirmed, StatusConfirmed, StatusRejected)
	})
}

// The lost phone paid a list and its correction from the account's own money. Account 12 is due.
func TestCorrectionOfAPayoutHoldsTheAccountsThatOwnMoneyPaid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, corrected := n.connectPhone(0, lossless), newOutput(11, 5)
		rows := []Output{newOutput(10, 5), newOutput(accountCount, 5)}
		lost.payAndConfirm("week", rows...)
		lost.payAndConfirm("correction", corrected)
		n.Require(lost.Close())
		phone := n.restoreFromPhrase(0).enterPayout(rows)
		phone.expectResolvedRows(phone.payHeldAgain, StatusConfirmed, StatusRejected)
		phone.correctPayout("first", corrected)
		phone.payUnpaidAccounts("first", 1)
		phone.correctPayout("second", corrected, newOutput(12, 5))
		phone.payUnpaidAccounts("second", 1)
		phone.payAllHeld("second")
		phone.waitForStatus("second", StatusRejected, recoveryTimeout)
	})
}

// The lost phone paid two of the three accounts under a key that no later order has.
func TestPayoutOfAnotherKeyHoldsTheAccountsThatOwnMoneyPaid(t *testing.T) {
	for _, isKeyNew := range []bool{false, true} {
		t.Run(fmt.Sprint("IsKeyNew ", isKeyNew), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				lost := n.connectPhone(0, lossless)
				lost.payAndConfirm("random", buildList(2, 4)...)
				n.Require(lost.Close())
				phone := n.restoreFromPhrase(0)
				_, err := phone.Pay(Order{Key: "week", Outputs: buildList(3, 5), PayoutID: DerivePayoutID("week"), IsKeyNew: isKeyNew})
				n.Require(err)
				phone.expectResolvedRows(phone.payHeldAgain, StatusHeld, StatusHeld, StatusRejected)
				phone.expectResolvedRows(phone.payAllHeld, StatusRejected, StatusRejected, StatusRejected)
			})
		})
	}
}

func TestPayoutIsHeldByASinglePaymentOnlyAtTheAmountOfItsRow(t *testing.T) {
	for amount, expected := range map[uint64]Status{1: StatusRejected, 5: StatusHeld} {
		t.Run(fmt.Sprint("amount ", amount), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				n.connectPhone(0, lossless).payAndConfirm("purchase", newOutput(10, amount))
				n.replaceKey().enterPayout(buildList(3, 5)).waitForStatus("week", expected, recoveryTimeout)
			})
		})
	}
}

// The first phone's code leaves the second one's sequence number free, so no collision reveals the list.
func TestPayoutChecksTheAccountForAnotherCopysOwnMoney(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		second := n.restoreFromPhrase(0)
		second.checkBalance()
		n.Require(second.Close())
		first := n.connectPhone(0, lossless)
		_, err := first.SignCode(Order{Key: "purchase", Outputs: []Output{newOutput(1, 1)}, IsKeyNew: true}, "")
		n.Require(err)
		first.payAndConfirm("week", buildList(3, 5)...)
		n.Require(first.Close())
		second.start().enterPayout(buildList(3, 5))
		second.expectResolvedRows(second.payHeldAgain, StatusConfirmed, StatusConfirmed, StatusConfirmed)
	})
}

// correctPayout queues outputs as a correction of the list of enterPayout.
func (p *testPhone) correctPayout(key string, outputs ...Output) {
	_, err := p.Pay(Order{Key: key, Outputs: outputs, PayoutID: DerivePayoutID("week"), IsKeyNew: true, List: &ListLink{Key: "week"}})
	p.n.Require(err)
}

// The first phone pays the second row while the payout is held. An uncarried code prevents a collision of sequence numbers.
func TestResolvedPayoutHoldsOwnMoneySinceItsHold(t *testing.T) {
	for name, hasCode := range map[string]bool{"collision": false, "no collision": true} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				rows, first := buildList(3, 5), n.connectPhone(0, lossless)
				first.payAndConfirm("first row", rows[0])
				n.Require(first.Close())
				second := n.restoreFromPhrase(0).enterPayout(rows)
				second.waitForStatus("week", StatusHeld, recoveryTimeout)
				n.Require(second.Close())
				if first.start(); hasCode {
					_, err := first.SignCode(Order{Key: "code", Outputs: []Output{newOutput(1, 1)}, IsKeyNew: true}, "")
					n.Require(err)
				}
				first.payAndConfirm("second row", rows[1])
				n.Require(first.Close())
				// No payout is approved, so the row that is sent is rejected.
				second.start().expectResolvedRows(second.payHeldAgain, StatusHeld, StatusHeld, StatusRejected)
			})
		})
	}
}

func TestQueuedPayoutRowGetsACancelCode(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		_, err := n.openOfflinePhone(0).enterPayout(buildList(1, 5)).SignCancelCode("week")
		n.Require(err)
	})
}

func TestOwnMoneyListOfOneRowHoldsAPayout(t *testing.T) {
	for _, key := range []string{"week", "another key"} {
		t.Run(key, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				lost := n.connectPhone(0, lossless)
				_, err := lost.Pay(Order{Key: key, Outputs: buildList(1, 4), HasRandomKey: true, IsKeyNew: true, List: &ListLink{Key: key}})
				n.Require(err)
				lost.waitForStatus(key, StatusConfirmed, recoveryTimeout)
				n.Require(lost.Close())
				var phone *testPhone
				if key == "week" {
					phone = n.replaceKey()
				} else {
					phone = n.restoreFromPhrase(0)
				}
				n.Require(phone.enterPayout(buildList(3, 5)).checkPayoutRowHeld(0))
			})
		})
	}
}
