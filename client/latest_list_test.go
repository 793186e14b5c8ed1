package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// payList enters the same two rows under each key, and does not answer the question about the latest list.
func (p *testPhone) payList(key string) {
	p.n.t.Helper()
	_, err := p.Pay(Order{Key: key, Outputs: buildList(2, 100), IsKeyNew: true})
	p.n.Require(err)
}

func (p *testPhone) expectLatestListError(order Order, rowCount int, isIncomplete bool) LatestListError {
	p.n.t.Helper()
	_, err := p.enter((*Client).Pay, order)
	refusal, isRefused := errors.AsType[*LatestListError](err)
	if !isRefused || !errors.Is(err, ErrRepeatsLatestList) || refusal.RowCount != rowCount || refusal.IsIncomplete != isIncomplete {
		p.n.t.Fatalf("Pay gave %#v, expected a LatestListError with RowCount %d and IsIncomplete %v", err, rowCount, isIncomplete)
	}
	return *refusal
}

func (p *testPhone) expectOtherKey(method func(*Client, Order) (Payment, error), order Order, expected string) {
	p.n.t.Helper()
	_, err := p.enter(method, order)
	if other, isOther := errors.AsType[*OtherKeyError](err); !isOther || other.Key != expected {
		p.n.t.Fatalf("the order %q gave %v, expected an OtherKeyError with Key %q", order.Key, err, expected)
	}
}

// continueList returns order under the key of the newest list that its plan shows.
func (p *testPhone) continueList(order Order) Order {
	p.n.t.Helper()
	_, err := p.enter((*Client).Pay, order)
	p.n.expectError(err, ErrRepeatsLatestList)
	plan, err := p.PlanOrder(order, false)
	p.n.Require(err)
	order.Key, order.IsKeyNew = plan.Earlier[0].Key, false
	return order
}

func TestKeyOfAnEarlierWalletsListOutlastsAFurtherRestore(t *testing.T) {
	for name, test := range map[string]struct {
		laterListCount int
		expected       string
	}{"remembered": {1, "confirmed/already_paid"}, "forgotten": {2, "rejected/key_may_be_forgotten"}} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				n.connectPhone(0, lossless).payAndConfirm("week", buildList(2, 5)...)
				phone := n.restoreFromPhrase(0)
				order := phone.continueList(Order{Key: "second name", Outputs: buildList(3, 5)})
				phone.settle((*Client).Pay, order)
				for index := range test.laterListCount {
					phone.settle((*Client).Pay, Order{Key: fmt.Sprint(index), Outputs: []Output{newOutput(20, 1)}, IsList: true, IsRepeat: true})
				}
				n.Require(phone.Close())
				n.addEntries(orderbook.MaxReadCount)
				phone, order.IsRepeat = n.restoreFromPhrase(0), true
				n.Require(phone.ConfirmNewKeys())
				for range 2 {
					order.PaysAgain = true
					n.expectRows(phone.settle((*Client).Retry, order), slices.Repeat([]string{test.expected}, 3)...)
				}
				n.ExpectSpent(0, 15+uint64(test.laterListCount))
			})
		})
	}
}

func TestListUnderANewKeyIsRefusedUntilTheUserSaysWhichCaseItIs(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, rows := n.newPhone(0, lossless), append(buildList(2, 5), newOutput(12, 1<<40))
		phone.config.HistoryLimit = 1
		_, err := phone.start().Pay(Order{Key: "first", Outputs: rows, ContinuesLatestList: true})
		n.expectError(err, ErrNoLatestList)
		phone.pay("first", rows...)
		order := Order{Key: "second", Outputs: slices.Concat(buildList(4, 5)[1:])}
		phone.expectLatestListError(order, 2, false)
		first, _ := phone.waitForStatus("first", StatusConfirmed, settleTimeout)
		for _, key := range []string{"a", "b"} { // The latest list outlasts HistoryLimit.
			phone.payAndConfirm(key, newOutput(10, 1))
		}
		if refusal := phone.start().expectLatestListError(order, 1, false); refusal.Key != "first" || !refusal.CreatedAt.Equal(first.CreatedAt) {
			n.t.Errorf("the error is %+v, expected the key and the time of the first list", refusal)
		}
		order.Key = "first"
		_, err = phone.Retry(order)
		n.expectError(err, ErrMayBePaid) // The file has lost a paid row, and gained another.
		order.PaysAgain = true
		n.expectRows(phone.settle((*Client).Retry, order), "confirmed/already_paid", "confirmed", "confirmed", "dropped confirmed/already_paid")
		phone.settle((*Client).Pay, Order{Key: "third", Outputs: buildList(4, 5), IsRepeat: true})
		phone.settle((*Client).Pay, Order{Key: "other accounts", Outputs: buildList(6, 5)[4:]})
		n.ExpectSpent(0, 2+20+20+10)
	})
}

// The lost phone has paid the same accounts in the week before, and then part of this week's list.
func TestInterruptedListIsFinishedOrRepeatedUnderAnotherKey(t *testing.T) {
	rows, reversed := buildList(200, 5), buildList(200, 5)
	slices.Reverse(reversed)
	for name, openSuccessor := range map[string]func(*testNetwork) *testPhone{
		"phrase":  func(n *testNetwork) *testPhone { return n.restoreFromPhrase(0) },
		"new key": (*testNetwork).replaceKey,
		"later purchases": func(n *testNetwork) *testPhone {
			n.addEntries(100)
			return n.restoreFromPhrase(0)
		},
	} {
		for _, isRepeat := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", IsRepeat ", isRepeat), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					lost := n.connectPhone(0, lossless)
					lost.payAndConfirm("week before", rows...)
					paidCount := lost.payFirstPartAndClose("week", rows)
					phone, order := openSuccessor(n), Order{Key: "random", Outputs: reversed, IsKeyNew: true}
					phone.expectLatestListError(order, len(rows), false)
					if order.IsRepeat = isRepeat; !isRepeat {
						order = phone.continueList(order)
						_, err := phone.Pay(order)
						n.expectError(err, ErrMayBePaid) // The week before has paid the rows that the lost phone never sent.
						order.IsRepeat = true
					}
					phone.start().settle((*Client).Pay, order)
					expected := uint64(2000)
					if isRepeat {
						expected += 5 * uint64(paidCount)
					}
					lost.start()
					n.expectSpentFinally(expected)
				})
			})
		}
	}
}

func TestFirstKeyOfAContinuedListIsNoSecondPayment(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("week", buildList(2, 5)...)
		phone, first := n.restoreFromPhrase(0), Order{Key: "week", Outputs: buildList(3, 5), IsRepeat: true}
		continued := phone.continueList(Order{Key: "random", Outputs: first.Outputs})
		_, err := phone.Pay(continued)
		n.Require(err)
		_, err = phone.Pay(first)
		n.expectError(err, ErrPaymentOpen)
		phone.waitForStatus(continued.Key, StatusConfirmed, settleTimeout)
		n.expectRows(phone.settle((*Client).Pay, first), slices.Repeat([]string{"confirmed/already_paid"}, 3)...)
		phone.start().expectOtherKey((*Client).Retry, continued, "week")
		phone.expectOtherKey((*Client).Retry, Order{Key: continued.Key}, "week")
		if n.ExpectSpent(0, 15); len(phone.ListPayments()) != 1 {
			n.t.Errorf("the payments are %+v, expected one", phone.ListPayments())
		}
	})
}

// The lost phone's last parts are signed and never arrive. The restored wallet pays one of their rows under another key.
func TestSignedPartsOfTheLostPhoneDoNotPayAfterATakeover(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, rows := n.connectPhone(0, lossless), buildList(280, 1)
		lost.pay("week", rows...)
		n.WaitUntil("the list has started", recoveryTimeout, func() bool { return len(n.ListExecuted(0)) > 0 })
		time.Sleep(slotLength / 2)
		n.Update(func() { n.Validators[0].IsCensoring = true })
		n.WaitUntil("every part is signed", recoveryTimeout, func() bool { return lost.ListPayments()[0].Rows[279].TransactionID != "" })
		signed := lost.listSigned()
		n.Require(lost.Close())
		n.Update(func() { n.Validators[0].IsCensoring = false })

		n.restoreFromPhrase(0).settle((*Client).Pay, Order{Key: "rest", Outputs: rows[260:], IsKeyNew: true})
		n.execute(signed...)
		lost.start().waitUntilReplaced()
		if count := n.countCredits()[ledger.Output{Recipient: 289, Amount: 1}]; count != 1 {
			n.t.Errorf("the last row is paid %d times, expected 1", count)
		}
	})
}

func TestListIsRefusedIfTheLatestOneCannotBeRead(t *testing.T) {
	for name, hideList := range map[string]func(n *testNetwork){
		"no pages": func(n *testNetwork) {
			n.addEntries(10)
			n.dropPageAnswers()
		},
		"too old": func(n *testNetwork) { n.addEntries(orderbook.MaxReadCount + 50) },
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				n.connectPhone(0, lossless).payAndConfirm("week", buildList(2, 5)...)
				hideList(n)
				phone := n.restoreFromPhrase(0)
				phone.expectLatestListError(Order{Key: "random", Outputs: buildList(3, 5), IsKeyNew: true}, 0, true)
				_, err := phone.Pay(Order{Key: "random", Outputs: buildList(3, 5), ContinuesLatestList: true})
				n.expectError(err, ErrNoLatestList)
				// Under its own key the ledger recognises the list.
				phone.settle((*Client).Pay, Order{Key: "week", Outputs: buildList(3, 5), IsRepeat: true})
				n.ExpectSpent(0, 15)
			})
		})
	}
}

func TestListReadingContinuesAfterATimeout(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("week", buildList(2, 5)...)
		n.addEntries(150)
		pageCount := 0
		n.Update(func() {
			n.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
				if request.Query != nil && request.Query.End.Count > 0 {
					if pageCount++; pageCount > 4 && pageCount <= 4+pageTimeoutPackets {
						return nil
					}
				}
				return answer
			}
		})
		n.restoreFromPhrase(0).expectLatestListError(Order{Key: "random", Outputs: buildList(3, 5), IsKeyNew: true}, 2, false)
	})
}

// Every second row is rejected, so a full transaction and its outcomes exceed a page.
func TestListWithAnUndisclosedTransactionPaysNoRowAgain(t *testing.T) {
	for _, key := range []string{"week", "random"} {
		t.Run(key, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				lost, rows := n.connectPhone(0, lossless), buildScatteredList(200)
				lost.payAndConfirm("week", rows...)
				n.Require(lost.Close())
				rows[1].Recipient = AccountFromIndex(1)
				phone, order := n.restoreFromPhrase(0), Order{Key: key, Outputs: rows}
				if key != "week" {
					order = phone.continueList(order)
				}
				if payment := phone.settle((*Client).Retry, order); payment.Rows[1].Status != StatusConfirmed {
					n.t.Errorf("the corrected row is %+v, expected it to be paid", payment.Rows[1])
				}
				for row, count := range n.countCredits() {
					if count != 1 {
						n.t.Errorf("%+v is paid %d times, expected 1", row, count)
					}
				}
			})
		})
	}
}

// The lost phone has paid an account of the payout from its own money, or under another payout.
func TestPayoutIsRefusedOnlyAfterAListOfOwnMoney(t *testing.T) {
	for name, testCase := range map[string]struct {
		earlier  []Order
		rowCount int
	}{
		"list":            {[]Order{{Outputs: buildList(2, 4)}}, 2},
		"list of one row": {[]Order{{Outputs: buildList(1, 4), IsList: true}}, 1},
		"last row":        {[]Order{{Outputs: append(buildList(250, 4)[3:], newOutput(10, 4))}}, 1},
		"payout":          {[]Order{{Outputs: buildList(2, 5), PayoutID: DerivePayoutID("other")}}, 0},
		"purchase":        {[]Order{{Outputs: buildList(1, 4)}}, 0},
		"equal purchase":  {[]Order{{Outputs: buildList(1, 5)}}, 1},
		"merged purchase": {append([]Order{{Outputs: buildList(9, 4)[7:]}}, slices.Repeat([]Order{{Outputs: buildList(1, 1)}}, 11)...), 0},
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				lost := n.newPhone(0, lossless).start()
				for index, order := range testCase.earlier {
					order.Key, order.IsRepeat = fmt.Sprint(index), true
					_, err := lost.Pay(order)
					n.Require(err)
				}
				time.Sleep(settleTimeout)
				phone, order := n.replaceKey(), Order{Key: "week", Outputs: buildList(3, 5), PayoutID: DerivePayoutID("week"), IsKeyNew: true}
				if testCase.rowCount > 0 {
					phone.expectLatestListError(order, testCase.rowCount, false)
				} else if payment := phone.settle((*Client).Pay, order); payment.Rows[0].Reason != ReasonUnknownPayout {
					n.t.Errorf("the payment is %+v, expected the ledger's outcome", payment)
				}
			})
		})
	}
}

func TestOfflineWalletReadsTheLatestListByCodes(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("week", buildList(200, 5)...)
		phone, carrier := n.restoreOffline(), n.connectPhone(1, lossless)
		order := Order{Key: "random", Outputs: buildList(3, 5), IsKeyNew: true}
		_, err := phone.Pay(order)
		n.expectError(err, ErrReadingHistory)
		phone.carryQuery(carrier, phone.SignBalanceCode)
		code, err := phone.SignTakeoverCode()
		n.Require(err)
		_, err = phone.AcceptReceiptCode(carrier.carry(code, StatusCancelled, settleTimeout).ReceiptCode)
		n.Require(err)
		for phone.start().carryQuery(carrier, phone.SignHistoryCode) {
		}
		phone.expectLatestListError(order, 3, false)
	})
}

// The original pays the list under another key. Its uncarried code leaves the copy's sequence number open.
func TestStaleCopyStopsBeforeItSignsAList(t *testing.T) {
	for name, prepareCopy := range map[string]func(phone *testPhone){
		"idle":           func(*testPhone) {},
		"uncarried code": func(phone *testPhone) { phone.signUncarriedCodes(2) },
		"stored scan": func(phone *testPhone) {
			phone.executeUninferableCodes(12)
			phone.n.Require(phone.start().RequestBalance())
			phone.n.WaitUntil("the scan has started", recoveryTimeout, func() bool {
				return readWallet(phone, func(w *wallet) bool { return w.scanner.scan != nil })
			})
		},
		"earlier proof": func(phone *testPhone) { phone.carryQuery(phone.n.connectPhone(1, lossless), phone.SignBalanceCode) },
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.openOfflinePhone(0)
				prepareCopy(phone)
				backup := phone.copyStore()
				phone.restoreOnline(backup).signCode("gap", newOutput(1, 5), "")
				phone.payList("first")
				phone.waitForStatus("first", StatusConfirmed, recoveryTimeout)
				phone.restoreOnline(backup).payList("second")
				phone.waitUntilReplaced()
				n.expectSpentFinally(200)
			})
		})
	}
}

func TestOwnPaymentsDoNotStarveAList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const paymentCount = 30
		phone := n.connectPhone(0, lossless)
		for number := range paymentCount {
			phone.pay(fmt.Sprint(number), newOutput(10, 1))
			if number == 3 {
				_, err := phone.Pay(Order{Key: "list", Outputs: buildList(3, 100)})
				n.Require(err)
			}
			if time.Sleep(slotLength); number == 15 {
				phone.waitForStatus("list", StatusConfirmed, 0)
			}
		}
		phone.waitForStatus(fmt.Sprint(paymentCount-1), StatusConfirmed, settleTimeout)
		n.ExpectSpent(0, 300+paymentCount)
	})
}

func TestEstimateIncludesTheQueryForAList(t *testing.T) {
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
func TestLostAnswersCauseNoFurtherQueryForAList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		rows := slices.Repeat([]Output{newOutput(1, 1), newOutput(accountCount, 1)}, 1000)
		_, err := phone.Pay(Order{Key: "list", Outputs: rows})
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
			return readWallet(phone, func(w *wallet) bool { return w.history.byKey["list"].Status == orderbook.StatusConfirmed })
		})
	})
}

func TestRescannedBalanceAnswerDoesNotReleaseAList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		code, err := phone.SignBalanceCode()
		n.Require(err)
		answer := n.connectPhone(1, lossless).carry(code, StatusConfirmed, settleTimeout)
		phone.acceptReceipt(answer)
		_, err = phone.start().Pay(Order{Key: "list", Outputs: buildList(2, 1)})
		n.Require(err)
		if phone.acceptReceipt(answer); !readWallet(phone, func(w *wallet) bool { return w.book.NeedsHistory() }) {
			n.t.Error("the list no longer waits for a proof")
		}
	})
}

// The lists have several parts, and the wallet learns the outcomes of its codes only from later proofs.
func TestListsOfABusyWalletAreNotRefused(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, carrier := n.connectPhone(0, lossless), n.connectPhone(1, lossless)
		for slot := range 40 {
			key := fmt.Sprint(slot)
			if slot < 3 {
				_, err := phone.Pay(Order{Key: "list " + key, Outputs: buildList(250, 1), IsRepeat: true})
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
		n.expectSpentFinally(3*250 + 40*3)
	})
}

func TestKnownIssueRestoredWalletWaitsMinutesForItsFirstList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const timeout = 2 * time.Minute
		phone := n.connectPhone(0, lossless)
		for index := range 80 {
			phone.payAndConfirm(fmt.Sprint("single-", index), newOutput(1, 1))
		}
		n.Require(phone.Close())
		restored, startedAt := n.restoreFromPhrase(0), time.Now()
		_, _ = restored.enter((*Client).Pay, Order{Key: "week", Outputs: buildList(3, 5), IsKeyNew: true}) // A question ends the wait too.
		var violation error
		if elapsed := time.Since(startedAt); elapsed > timeout {
			violation = fmt.Errorf("the list waited %v, expected at most %v", elapsed, timeout)
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
