package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// laterWallets open the wallet that enters an order after phone has paid.
var laterWallets = map[string]func(phone *testPhone) *testPhone{
	"same wallet": func(phone *testPhone) *testPhone { return phone },
	"pruned": func(phone *testPhone) *testPhone {
		phone.config.HistoryLimit = 1
		phone.start().payAndConfirm("other accounts", newOutput(30, 1), newOutput(31, 1))
		return phone.start()
	},
	"pruned by release 0.5.0": func(phone *testPhone) *testPhone {
		phone.config.HistoryLimit = 1
		phone.start().payAndConfirm("other accounts", newOutput(30, 1), newOutput(31, 1))
		phone.n.Require(readWallet(phone, func(w *wallet) error {
			for _, order := range w.paidLog.pruned {
				w.batch.stage(formatRecordKey(paidPrefix, order.Number), nil)
			}
			w.paidLog.paidLogRecord = paidLogRecord{}
			w.batch.stageAccount()
			return w.commit()
		}))
		return phone.start()
	},
	"restored": func(phone *testPhone) *testPhone { return phone.n.restoreFromPhrase(0) },
	"new key":  func(phone *testPhone) *testPhone { return phone.n.replaceKey() },
}

// expectQuestion requires that method refuses order with expected, and that its plan shows one payment of total.
func (p *testPhone) expectQuestion(order Order, isRetry bool, expected error, total uint64) Plan {
	p.n.t.Helper()
	_, err := p.enter(func(c *Client, order Order) (Payment, error) { return c.wallet.enterOrder(order, isRetry) }, order)
	p.n.expectError(err, expected)
	plan, err := p.PlanOrder(order, isRetry)
	p.n.Require(err)
	if len(plan.Earlier) != 1 || plan.Earlier[0].Total != total || time.Since(plan.Earlier[0].Time).Abs() > time.Hour {
		p.n.t.Fatalf("the plan shows %+v, expected one recent payment of %d", plan.Earlier, total)
	}
	return plan
}

func TestRenamedListIsQuestionedWhateverFollowedIt(t *testing.T) {
	for name, openLater := range laterWallets {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				phone.payAndConfirm("north", buildList(2, 5)...)
				phone.payAndConfirm("south", newOutput(20, 1), newOutput(21, 1))
				phone = openLater(phone)
				order := Order{Key: "north (1)", Outputs: buildList(3, 5), IsKeyNew: true}
				order.Key, order.IsKeyNew = phone.expectQuestion(order, false, ErrRepeatsLatestList, 10).Earlier[0].Key, false
				n.expectRows(phone.settle((*Client).Retry, order), "confirmed/already_paid", "confirmed/already_paid", "confirmed")
			})
		})
	}
}

func TestListIsFinishedAfterTheLedgerHasForgottenIt(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("week", buildList(2, 5)...)
		for index := range uint32(2) {
			lost.payAndConfirm(fmt.Sprint(index), newOutput(20+index, 1), newOutput(30+index, 1))
		}
		n.dropOrderRecords()
		payment := n.restoreFromPhrase(0).settle((*Client).Retry, Order{Key: "week", Outputs: buildList(3, 5)})
		n.expectRows(payment, "confirmed/already_paid", "confirmed/already_paid", "confirmed")
	})
}

func TestRetryOfARowThatWasPaidSeparatelyIsQuestioned(t *testing.T) {
	for _, name := range []string{"same wallet", "pruned", "restored"} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone, order := n.connectPhone(0, lossless), Order{Key: "week", Outputs: []Output{newOutput(10, 5), newOutput(11, 1<<40)}}
				phone.settle((*Client).Pay, order)
				phone.payAndConfirm("instead", newOutput(11, 6))
				order.Outputs[1].Amount = 7
				if name == "pruned" { // The latest list outlasts the payment.
					phone.config.HistoryLimit = 1
					phone.start().payAndConfirm("purchase", newOutput(2, 1))
				} else {
					phone = laterWallets[name](phone)
				}
				order.IsRepeat = true
				phone.expectQuestion(order, true, ErrMayBePaid, 6)
			})
		})
	}
}

func TestSinglePaymentIsQuestionedIfItsKeyProvesNothing(t *testing.T) {
	for _, name := range []string{"same wallet", "restored", "new key"} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				phone.payAndConfirm("first", newOutput(2, 25))
				phone.payAndConfirm("week", buildList(2, 5)...)
				phone = laterWallets[name](phone).queryBalance()
				order := Order{Key: "random", Outputs: []Output{newOutput(2, 25)}, IsKeyNew: true, MayBeRerun: true}
				phone.expectQuestion(order, false, ErrMayBePaid, 25)
				phone.expectQuestion(Order{Key: "row", Outputs: buildList(1, 5), IsKeyNew: true}, false, ErrMayBePaid, 5)
				order.MayBeRerun = false
				n.expectRows(phone.settle((*Client).Pay, order), "confirmed")
			})
		})
	}
}

func TestEditThatPaysMoreThanTheListIsQuestioned(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.settle((*Client).Pay, Order{Key: "week", Outputs: []Output{newOutput(10, 5), newOutput(11, 6), newOutput(unknownAccount, 7)}})
		replaced := []Output{newOutput(10, 5), newOutput(12, 6), newOutput(unknownAccount, 7)}
		phone.expectQuestion(Order{Key: "week", Outputs: replaced}, true, ErrMayBePaid, 6)
		phone.expectQuestion(Order{Key: "week", Outputs: []Output{newOutput(10, 5), newOutput(11, 6), newOutput(10, 7)}}, true, ErrMayBePaid, 5)
	})
}

func TestRestoredWalletReadsItsListsBeforeARetryOfASinglePayment(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("week", buildList(2, 5)...)
		n.restoreFromPhrase(0).expectQuestion(Order{Key: "invoice", Outputs: buildList(1, 5)}, true, ErrMayBePaid, 5)
	})
}

func TestFileUnderAnotherListsKeyIsQuestioned(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.payAndConfirm("week 1", buildList(3, 5)...)
		phone.payAndConfirm("week 2", buildList(2, 5)...)
		phone.expectQuestion(Order{Key: "week 2", Outputs: buildList(3, 5)}, true, ErrMayBePaid, 5)
	})
}

func TestLaterAttemptOfAnOlderListCountsAsALaterPayment(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, rows := n.connectPhone(0, lossless), []Output{newOutput(10, openingBalance+1), newOutput(unknownAccount, 1)}
		for _, key := range []string{"week", "again"} {
			phone.settle((*Client).Pay, Order{Key: key, Outputs: rows})
		}
		n.connectPhone(1, lossless).payAndConfirm("gift", newOutput(0, 10))
		phone.settle((*Client).Retry, Order{Key: "week"})
		phone.settle((*Client).Retry, Order{Key: "week", Outputs: []Output{rows[0], newOutput(11, 1)}})
		phone.expectQuestion(Order{Key: "again"}, true, ErrMayBePaid, rows[0].Amount)
	})
}

func TestRetryAsksWhatItsFirstAttemptDidNot(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, rows := n.connectPhone(0, lossless), buildList(2, openingBalance/2)
		phone.payAndConfirm("north", rows...)
		phone.settle((*Client).Pay, Order{Key: "renamed", Outputs: rows, IsRepeat: true})
		phone.settle((*Client).Retry, Order{Key: "renamed"})
		readWallet(phone, func(w *wallet) bool { // As release 0.5.0 stored it.
			w.history.byKey["renamed"].IsCompared = false
			return true
		})
		phone.expectQuestion(Order{Key: "renamed"}, true, ErrMayBePaid, openingBalance)
	})
}

func TestCorrectedAmountIsComparedAgain(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.payAndConfirm("advance", newOutput(10, 5))
		phone.settle((*Client).Pay, Order{Key: "week", Outputs: []Output{newOutput(10, 1<<40)}, IsList: true})
		phone.expectQuestion(Order{Key: "week", Outputs: buildList(1, 5)}, true, ErrMayBePaid, 5)
	})
}

func TestOwnPaymentsFollowAnotherWalletsFirstAttempt(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		order := Order{Key: "invoice", Outputs: []Output{newOutput(10, 1<<40)}}
		n.connectPhone(0, lossless).settle((*Client).Pay, order)
		phone := n.restoreFromPhrase(0)
		phone.payWithNewKey("instead", newOutput(10, 5))
		n.expectRows(phone.settle((*Client).Retry, order), "rejected/already_rejected")
		phone.expectQuestion(order, true, ErrMayBePaid, 5)
	})
}

func TestSinglePaymentSeesWhatTheEarlierPhonePaidAfterTheRestore(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.restoreFromPhrase(0).queryBalance()
		n.Require(phone.Close())
		n.connectPhone(0, lossless).payAndConfirm("first", newOutput(10, 5))
		phone.start().expectQuestion(Order{Key: "random", Outputs: buildList(1, 5), IsKeyNew: true, MayBeRerun: true}, false, ErrMayBePaid, 5)
	})
}

func TestPaymentThatWasLeftToAPayoutIsQuestionedUnderANewKey(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		rows, phone := buildList(1, 5), n.connectPhone(0, lossless)
		n.ApprovePayout(ledger.PayoutID(DerivePayoutID("week")), 0, convertOutputs(rows))
		n.expectRows(phone.settle((*Client).Pay, Order{Key: "first", Outputs: rows}), "rejected/needs_payout")
		_, err := phone.Pay(Order{Key: "second", Outputs: rows})
		n.expectError(err, ErrMayBePaid)
		n.expectRows(phone.settle((*Client).Pay, Order{Key: "random", Outputs: rows, IsKeyNew: true, PaysAgain: true}), "confirmed")
	})
}

func TestConsentCoversOnlyThePayoutRowsThatItCounted(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		rows, phone := buildList(2, 5), n.connectPhone(0, lossless)
		phone.pay("week", rows...)
		phone.requestCancel("week")
		phone.waitForStatus("week", StatusCancelled, recoveryTimeout)
		n.ApprovePayout(ledger.PayoutID(DerivePayoutID("week")), 0, convertOutputs(rows))
		phone.settle((*Client).Pay, Order{Key: "single", Outputs: rows[:1]})
		n.expectRows(phone.settle((*Client).Retry, Order{Key: "week", PaysAgain: true}), "confirmed", "rejected/needs_payout")
	})
}

func TestAbandonedRowDoesNotHideAnotherWalletsPaymentOfIt(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		rows := buildList(2, 5)
		n.connectPhone(0, lossless).payAndConfirm("week", rows...)
		phone := n.restoreFromPhrase(0)
		phone.settle((*Client).Pay, Order{Key: "week", Outputs: rows})
		readWallet(phone, func(w *wallet) bool { // As in a copy that had the list queued.
			for index := range rows {
				row := &w.history.byKey["week"].Rows[index]
				row.Status, row.IsAbandoned, row.TransactionID = "dismissed", true, ""
			}
			return true
		})
		phone.expectQuestion(Order{Key: "again", Outputs: rows}, false, ErrRepeatsLatestList, 10)
	})
}

func TestConsentAppliesOnlyToItsPlan(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, order := n.connectPhone(0, lossless), Order{Key: "week 2", Outputs: buildList(2, 5)}
		phone.payAndConfirm("week 1", order.Outputs...)
		order.PlanDigest, order.IsRepeat = phone.expectQuestion(order, false, ErrRepeatsLatestList, 10).Digest, true
		phone.payAndConfirm("week 2 (1)", order.Outputs...)
		_, err := phone.Pay(order)
		n.expectError(err, ErrPlanChanged)
	})
}

func TestPlanHasOnlyTheRowsThatAreSent(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, order := n.connectPhone(0, lossless), Order{Key: "wages", Outputs: buildList(3, 15)}
		phone.payAndConfirm("wages", buildList(2, 10)...)
		if plan, err := phone.PlanOrder(order, true); err != nil || !slices.Equal(plan.Outputs, order.Outputs[2:]) {
			n.t.Errorf("the plan sends %+v with the error %v, expected only the new row", plan.Outputs, err)
		}
		phone.settle((*Client).Retry, order)
		n.ExpectSpent(0, 35)
	})
}

func TestLogDropsOldPaymentsAndReportsTheGapToAnOlderOrder(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 1
		phone.start().settle((*Client).Pay, Order{Key: "week", Outputs: []Output{newOutput(10, 5), newOutput(11, 1<<40)}})
		phone.payAndConfirm("instead", newOutput(11, 6))
		phone.payAndConfirm("purchase", newOutput(2, 1))
		n.Require(readWallet(phone, func(w *wallet) error {
			w.paidLog.pruned[0].FinalAt = w.paidLog.pruned[0].FinalAt.Add(-ComparisonWindow - time.Second)
			return w.commit()
		}))
		if plan, err := phone.start().PlanOrder(Order{Key: "week"}, true); err != nil || !plan.HasGap || len(plan.Earlier) > 0 {
			n.t.Errorf("the plan is %+v with the error %v, expected a gap without earlier payments", plan, err)
		}
		n.expectRows(phone.settle((*Client).Pay, Order{Key: "next", Outputs: []Output{newOutput(11, 6)}, IsList: true}), "confirmed")
	})
}

func TestRightPayoutPaysAfterAWrongOneHasAnswered(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		last, this := DerivePayoutID("last"), DerivePayoutID("this")
		n.ApprovePayout(ledger.PayoutID(last), 0, convertOutputs(buildList(3, 5)))
		rows := []Output{newOutput(10, 5), newOutput(11, 6), newOutput(12, 5)}
		n.ApprovePayout(ledger.PayoutID(this), 0, convertOutputs(rows), ledger.PayoutID(last))
		phone := n.connectPhone(0, lossless)
		phone.settle((*Client).Pay, Order{Key: "week 1", Outputs: buildList(2, 5), PayoutID: last})
		payment := phone.settle((*Client).Pay, Order{Key: "week 2", Outputs: rows, PayoutID: last})
		n.expectRows(payment, "rejected/already_paid_in_payout", "rejected/paid_other_amount", "confirmed")
		payment = phone.settle((*Client).Retry, Order{Key: "week 2", Outputs: rows, PayoutID: this})
		n.expectRows(payment, "confirmed", "confirmed", "confirmed", "dropped confirmed/already_paid")
	})
}

func TestOwnMoneyPaysTheRowOfAnOpenPayoutOnlyWhenAsked(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		order := Order{Key: "week", Outputs: buildList(2, 5)}
		n.ApprovePayout(ledger.PayoutID(DerivePayoutID("week")), 0, convertOutputs(order.Outputs))
		phone := n.connectPhone(0, lossless)
		n.expectRows(phone.settle((*Client).Pay, order), "rejected/needs_payout", "rejected/needs_payout")
		_, err := phone.Retry(order)
		n.expectError(err, ErrMayBePaid)
		order.PaysAgain = true
		n.expectRows(phone.settle((*Client).Retry, order), "confirmed", "confirmed")
	})
}

func TestRestoredListKeepsItsPayout(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		rows, id := buildList(2, 5), DerivePayoutID("week")
		n.ApprovePayout(ledger.PayoutID(id), 0, convertOutputs(rows))
		n.connectPhone(0, lossless).settle((*Client).Pay, Order{Key: "week", Outputs: rows[:1], IsList: true, PayoutID: id})
		payment := n.restoreFromPhrase(0).settle((*Client).Retry, Order{Key: "week", Outputs: rows, IsRepeat: true})
		if n.expectRows(payment, "confirmed/already_paid", "confirmed"); !slices.Equal(payment.PayoutID, id) {
			n.t.Errorf("the payout is %x, expected %x", payment.PayoutID, id)
		}
	})
}

// Release 0.4.0 has paid the list, and 0.5.0 has signed its open retry as if it began one.
func TestRowsThatAnEarlierReleasePaidAreQuestionedUnderTheKeyOfTheirRetry(t *testing.T) {
	runOldNetwork(t, func(n *testNetwork) {
		rows := buildList(3, 5)
		n.executeAndWait(n.signV4(0, rows[1:]...))
		n.UpgradeFormat()
		n.restoreFromPhrase(0).settle((*Client).Pay, Order{Key: "random", Outputs: rows[:1], IsList: true, IsKeyNew: true})
		n.restoreFromPhrase(0).expectQuestion(Order{Key: "random", Outputs: rows}, true, ErrMayBePaid, 10)
	})
}

func TestRetriesOfRelease4AreHistory(t *testing.T) {
	runOldNetwork(t, func(n *testNetwork) {
		n.executeAndWait(n.signV4(0, newOutput(2, 25)))
		store := n.newStoreV2(`,"foreign_end":1`)
		store.addOrder("invoice", StatusRejected, "", newOutput(2, 25))
		store.addOrder("taxi", StatusRejected, "", newOutput(3, 5))
		store.addOrder("retry", StatusCancelled, `,"list":{"key":"taxi"}`, newOutput(3, 5))
		n.UpgradeFormat()
		phone := store.open()
		phone.expectQuestion(Order{Key: "invoice"}, true, ErrMayBePaid, 25) // Another phone has retried it.
		if plan, err := phone.PlanOrder(Order{Key: "taxi", Outputs: []Output{newOutput(4, 5)}}, true); err != nil || plan.CancelledCount != 1 {
			n.t.Errorf("the plan is %+v with the error %v, expected one cancelled single payment", plan, err)
		}
	})
}

func TestAbandonedSinglePaymentIsQuestionedUnderANewKey(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		rows := buildList(1, 5)
		n.connectPhone(0, lossless).payAndConfirm("invoice", rows...)
		phone := n.restoreFromPhrase(0)
		phone.settle((*Client).Retry, Order{Key: "invoice", Outputs: rows})
		readWallet(phone, func(w *wallet) bool { // As in a copy that had the payment queued.
			row := &w.history.byKey["invoice"].Rows[0]
			row.Status, row.IsAbandoned, row.TransactionID = "dismissed", true, ""
			return true
		})
		phone.expectQuestion(Order{Key: "again", Outputs: rows}, true, ErrMayBePaid, 5)
	})
}

func TestKnownIssuePaymentBeforeTheFirstBalanceOfANewKeyIsNotCompared(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("first", newOutput(10, 5))
		var violation error
		order := Order{Key: "random", Outputs: buildList(1, 5), IsKeyNew: true, MayBeRerun: true}
		if _, err := n.replaceKey().enter((*Client).Pay, order); err == nil {
			violation = errors.New("the repeated payment is queued without a question")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssueStaleCopyWithAnOpenCodeRetriesAList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, rows := n.connectPhone(0, lossless), buildList(2, 5)
		phone.pay("week", rows...)
		phone.requestCancel("week")
		phone.waitForStatus("week", StatusCancelled, recoveryTimeout)
		backup := phone.copyStore()
		phone.payAndConfirm("again", rows...)
		phone.restoreOnline(backup).signUncarriedCodes(1)
		_, _ = phone.enter((*Client).Retry, Order{Key: "week"}) // A refusal is the right result.
		time.Sleep(recoveryTimeout)
		var violation error
		if n.countCredits()[ledger.Output{Recipient: 10, Amount: 5}] > 1 {
			violation = errors.New("the stale copy has paid the rows again")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
