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

func (p *testPhone) payAndConfirm(key string, outputs ...Output) {
	p.n.t.Helper()
	p.pay(key, outputs...)
	p.waitForStatus(key, StatusConfirmed, recoveryTimeout)
}

func (p *testPhone) requestCancel(key string) {
	p.n.t.Helper()
	_, err := p.Cancel(key)
	p.n.Require(err)
}

func (p *testPhone) sendDirectly(key string) {
	p.n.t.Helper()
	_, err := p.SendDirectly(key)
	p.n.Require(err)
}

func (p *testPhone) payWithNewKey(key string, outputs ...Output) {
	p.n.t.Helper()
	_, err := p.Pay(Order{Key: key, Outputs: outputs, IsKeyNew: true})
	p.n.Require(err)
}

// queryBalance returns once the wallet has a new statement.
func (p *testPhone) queryBalance() *testPhone {
	p.n.t.Helper()
	p.n.Require(p.RequestBalance())
	p.n.WaitUntil("the balance is proven", recoveryTimeout, func() bool { return !p.GetBalance().QueryPending })
	return p
}

// restoreOnline starts the phone, connected, on a copy of backup.
func (p *testPhone) restoreOnline(backup Store) *testPhone {
	p.config.Store, p.config.Offline = backup, false
	return p.restore(p.copyStore())
}

func (n *testNetwork) restoreFromPhrase(account uint32) *testPhone {
	restored := n.newPhone(account, lossless)
	credentials, err := RestoreCredentials(restored.config.Credentials.GetRecoveryPhrase())
	n.Require(err)
	credentials.DeviceKey, credentials.Token = restored.config.Credentials.DeviceKey, restored.config.Credentials.Token
	restored.config.Credentials = credentials
	return restored.start()
}

// runWithOlderCopy calls useLaterCopy on a new wallet, and then test on a copy from before that.
func runWithOlderCopy(t *testing.T, accountCount int, useLaterCopy, test func(phone *testPhone)) {
	runWithAccounts(t, accountCount, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		backup := phone.copyStore()
		// This code leaves sequence number 0 unused.
		phone.signCode("uncarried", newOutput(1, 9), "")
		useLaterCopy(phone)
		test(phone.restore(backup))
	})
}

// runWithUncarriedCode calls test with a second wallet of an account whose first wallet has signed, but nobody has
// carried, the payment "rent" of 100 to account 2. Its sequence number is not the next one.
func runWithUncarriedCode(t *testing.T, test func(second *testPhone, uncarried ledger.Transaction)) {
	for name, openSecond := range map[string]func(n *testNetwork) *testPhone{
		"copy":   func(n *testNetwork) *testPhone { return n.newPhone(0, lossless).start() },
		"phrase": func(n *testNetwork) *testPhone { return n.restoreFromPhrase(0) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithEachAccountCount(t, func(n *testNetwork) {
				first := n.openOfflinePhone(0)
				for number := range 3 {
					first.signCode(fmt.Sprint(number), newOutput(1, 9), "")
				}
				first.signCode("rent", newOutput(2, 100), "")
				time.Sleep(2 * slotLength)
				test(openSecond(n), first.listSigned()[3])
			})
		})
	}
}

func TestOlderCopyDoesNotRepeatAnOrderWithTheSequenceNumberOfAnUncarriedCode(t *testing.T) {
	for _, count := range []int{smallAccountCount, largeAccountCount} {
		t.Run(fmt.Sprint(count, " accounts"), func(t *testing.T) { checkRepeatByAnOlderCopy(t, count) })
	}
}

func checkRepeatByAnOlderCopy(t *testing.T, accountCount int) {
	runWithOlderCopy(t, accountCount, func(phone *testPhone) { phone.payAndConfirm("first", newOutput(2, 100)) }, func(phone *testPhone) {
		phone.pay("first", newOutput(2, 100))
		payment, _ := phone.waitForStatus("first", StatusConfirmed, 2*slotLength)
		if _, err := phone.ExportReceipts("first"); payment.Rows[0].Reason != ReasonAlreadyPaid || !errors.Is(err, ErrNoReceipt) {
			phone.n.t.Errorf("the repeat is %+v and its receipt gives %v, expected ReasonAlreadyPaid and ErrNoReceipt", payment, err)
		}
		if accountCount == smallAccountCount {
			phone.expectBalance(openingBalance - 100)
		}
		phone.waitUntilReplaced()
		phone.n.ExpectSpent(0, 100)
	})
}

func TestOlderCopyGetsTheResultOfEachRowOfARepeatedList(t *testing.T) {
	list := buildList(250, 10)
	for index := 3; index < len(list); index += 9 {
		list[index].Amount += openingBalance
	}
	var original Payment
	runWithOlderCopy(t, accountCount, func(phone *testPhone) {
		phone.pay("list", list...)
		original, _ = phone.waitForStatus("list", StatusConfirmed, recoveryTimeout)
	}, func(phone *testPhone) {
		repeated := phone.n.restoreFromPhrase(0).settle((*Client).Pay, Order{Key: "list", Outputs: list, IsRepeat: true})
		phone.pay("list", list...)
		phone.waitUntilReplaced()
		if !slices.EqualFunc(repeated.Rows, original.Rows, func(a, b Row) bool { return a.Status == b.Status }) {
			phone.n.t.Errorf("the repeat has rows %+v, expected the statuses of %+v", repeated.Rows, original.Rows)
		}
		phone.n.ExpectSpent(0, 222*10)
	})
}

func TestOlderCopyRecognisesAPaymentThatWasMerged(t *testing.T) {
	runWithOlderCopy(t, accountCount, func(phone *testPhone) {
		for number := range 10 {
			phone.pay(fmt.Sprint(number), newOutput(2, 1))
		}
		phone.waitForStatus("9", StatusConfirmed, recoveryTimeout)
	}, func(phone *testPhone) {
		phone.payAndConfirm("3", newOutput(2, 1))
		phone.n.ExpectSpent(0, 10)
		phone.waitUntilReplaced()
	})
}

func TestOlderCopyDoesNotSendASaleThatALaterOnePaid(t *testing.T) {
	paidSaleID := strings.Repeat("ab", saleIDSize)
	sendSale := func(phone *testPhone, saleID string, amount uint64) {
		phone.signCode(saleID, newOutput(1, amount), saleID)
		phone.sendDirectly(saleID)
		phone.waitForStatus(saleID, StatusConfirmed, recoveryTimeout)
	}
	runWithOlderCopy(t, accountCount, func(phone *testPhone) { sendSale(phone, paidSaleID, 5) }, func(phone *testPhone) {
		sendSale(phone, paidSaleID, 5)
		phone.waitUntilReplaced()
		phone.n.ExpectSpent(0, 5)
	})
}

func TestWalletRestoredFromItsPhrasePaysWithinFourOrFiveSlots(t *testing.T) {
	runWithEachAccountCount(t, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("rent", newOutput(2, 100))
		for number := range 60 {
			lost.pay(fmt.Sprint(number), newOutput(3, 1))
			time.Sleep(slotLength / 4)
		}
		lost.waitForStatus("59", StatusConfirmed, recoveryTimeout)
		n.AdvanceToOffset(0)
		restored := n.restoreFromPhrase(0)
		restored.pay("rent", newOutput(2, 100))
		restored.pay("next-rent", newOutput(2, 100))
		restored.payWithNewKey("random", newOutput(2, 100))
		restored.waitForStatus("random", StatusConfirmed, selectByAccountCount(n, 4*slotLength, 5*slotLength))
		restored.waitForStatus("next-rent", StatusConfirmed, 0)
		restored.waitForStatus("rent", StatusConfirmed, 0)
		n.ExpectSpent(0, 360)
	})
}

func TestWalletRestoredFromItsPhraseNeedsNoHistory(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("rent", newOutput(2, 100))
		n.dropPageAnswers()
		restored := n.restoreFromPhrase(0)
		restored.pay("rent", newOutput(2, 100))
		restored.payWithNewKey("random", newOutput(2, 7))
		restored.reopenUntil("the order is confirmed", 3, func() bool { return restored.hasStatus("random", StatusConfirmed) })
		restored.waitForStatus("rent", StatusConfirmed, recoveryTimeout)
		n.ExpectSpent(0, 107)
	})
}

func TestCodeOfAnotherCopyIsVoidOnceTheOrderIsPaid(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.payAndConfirm("rent", newOutput(2, 100))
		second.n.execute(uncarried)
		second.n.ExpectSpent(0, 100)
	})
}

func TestCodeOfAnotherCopyIsVoidOnceItsSaleIsSentDirectly(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.queryBalance().signCode("rent", newOutput(2, 100), strings.Repeat("ab", saleIDSize))
		second.sendDirectly("rent")
		second.waitForStatus("rent", StatusConfirmed, recoveryTimeout)
		second.n.execute(uncarried)
		second.n.ExpectSpent(0, 100)
	})
}

func TestCodeThatExecutesAfterTheBalanceQueryIsNotPaidAgain(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.queryBalance()
		time.Sleep(slotLength) // The answer to the repeated query precedes the code.
		second.n.execute(uncarried)
		second.n.ExpectSpent(0, 100)
		second.payAndConfirm("rent", newOutput(2, 100))
		second.n.ExpectSpent(0, 100)
	})
}

func TestCopyPaysAndCancelsInSessionsOfOnePacket(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.pay("rent", newOutput(2, 100))
		second.start().requestCancel("rent")
		second.reopenUntil("the order is cancelled", selectByAccountCount(second.n, 2, 3), func() bool { return second.hasStatus("rent", StatusCancelled) })
		second.n.execute(uncarried)
		second.n.ExpectSpent(0, 0)
	})
}

func TestOriginalPaysNothingAgainAfterACopyHasPaid(t *testing.T) {
	runWithOlderCopy(t, accountCount, func(phone *testPhone) { phone.payAndConfirm("rent", newOutput(2, 100)) }, func(phone *testPhone) {
		phone.signCode("rent", newOutput(2, 100), "")
		phone.n.execute(phone.listSigned()...)
		phone.sendDirectly("rent")
		phone.waitForStatus("rent", StatusConfirmed, recoveryTimeout)
		phone.waitUntilReplaced()
		phone.n.ExpectSpent(0, 100)
	})
}

func TestCopyPaysItsSentAndQueuedPaymentsOnceInShortSessions(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		for number := range 12 {
			phone.pay(fmt.Sprint(number), newOutput(2, uint64(1+number)))
			phone.wallet.submitRequest(func(uint64, []byte) {})
			phone.start()
		}
		phone.pay("queued", newOutput(1, 100))
		sent := phone.listSigned()
		n.execute(sent[1])
		phone.restore(phone.copyStore()).reopenUntil("every payment is confirmed", 20, func() bool {
			return !slices.ContainsFunc(phone.ListPayments(), func(payment Payment) bool { return payment.Status != StatusConfirmed })
		})
		n.execute(sent...)
		n.ExpectSpent(0, 178)
	})
}

func TestBackupDoesNotPayAnOrderWhoseCancellationIsProven(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		n.Update(func() { n.Validators[0].IsCensoring = true })
		phone.pay("rent", newOutput(2, 100))
		phone.waitForStatus("rent", StatusSent, settleTimeout)
		backup := phone.copyStore()
		phone.requestCancel("rent")
		time.Sleep(slotLength)
		n.Update(func() { n.Validators[0].IsCensoring = false })
		phone.waitForStatus("rent", StatusCancelled, recoveryTimeout)

		phone.restoreOnline(backup).waitUntilReplaced()
		n.expectSpentFinally(0)
	})
}

func TestBackupDoesNotShowCancelledForACodeThatWasSentDirectly(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.signCode("rent", newOutput(2, 100), "")
		backup := phone.copyStore()
		phone.restoreOnline(backup).sendDirectly("rent")
		phone.waitForStatus("rent", StatusConfirmed, recoveryTimeout)

		phone.restoreOnline(backup).queryBalance().waitForStatus("rent", StatusConfirmed, 0)
		n.ExpectSpent(0, 100)
	})
}

func TestCopyCancelsACodeOnlyAfterTheFence(t *testing.T) {
	runWithUncarriedCode(t, func(second *testPhone, uncarried ledger.Transaction) {
		second.queryBalance().signCode("rent", newOutput(2, 100), "")
		second.requestCancel("rent")
		second.waitForStatus("rent", StatusCancelled, recoveryTimeout)
		second.n.execute(uncarried)
		second.n.ExpectSpent(0, 0)
	})
}

func TestCopyDoesNotShowCancelledForAnOrderThatItWouldHold(t *testing.T) {
	runWithOlderCopy(t, accountCount, func(phone *testPhone) {
		phone.n.AdvanceToOffset(time.Second)
		for number := range 8 {
			phone.pay(fmt.Sprint(number), newOutput(2, 1))
		}
		phone.waitForStatus("7", StatusConfirmed, recoveryTimeout)
	}, func(phone *testPhone) {
		phone.pay("6", newOutput(2, 1))
		phone.requestCancel("6")
		phone.waitForStatus("6", StatusConfirmed, recoveryTimeout)
		phone.n.ExpectSpent(0, 8)
	})
}

func TestPhraseRestoreDoesNotShowCancelledBeforeItsFirstProof(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("rent", newOutput(2, 100))
		restored := n.restoreFromPhrase(0)
		restored.pay("rent", newOutput(2, 100))
		restored.requestCancel("rent")
		restored.waitForStatus("rent", StatusConfirmed, recoveryTimeout)
		n.ExpectSpent(0, 100)
	})
}

func TestSnapshotDoesNotRepeatAnOrderAfterItsFirstProof(t *testing.T) {
	var earlierCode ledger.Transaction
	runWithOlderCopy(t, accountCount, func(phone *testPhone) {
		phone.signCode("rent", newOutput(2, 100), "")
		earlierCode = phone.listSigned()[1]
	}, func(phone *testPhone) {
		phone.queryBalance().payAndConfirm("rent", newOutput(2, 100))
		phone.n.execute(earlierCode)
		phone.n.ExpectSpent(0, 100)
	})
}

// A copy's transaction is censored, a second copy signs codes, and a third wallet pays one of their orders.
func TestFenceVoidsTheCodesOfACopyThatDroppedAnUnsentFence(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		backup := phone.copyStore()
		phone.signCode("first", newOutput(1, 5), "")
		firstCode := phone.listSigned()[0]

		phone.restoreOnline(backup).queryBalance()
		n.Update(func() { n.Validators[0].IsCensoring = true })
		phone.pay("first", newOutput(1, 5))
		phone.waitForStatus("first", StatusSent, recoveryTimeout)
		n.Require(phone.Close())
		n.execute(firstCode)
		n.Update(func() { n.Validators[0].IsCensoring = false })

		phone.restoreOnline(phone.copyStore()).waitForStatus("first", StatusConfirmed, recoveryTimeout)
		phone.signCode("uncarried-1", newOutput(1, 8), "")
		phone.signCode("uncarried-2", newOutput(1, 9), "")
		phone.signCode("rent", newOutput(2, 100), "")
		rentCode := phone.listSigned()[2]
		n.Require(phone.Close())

		n.restoreFromPhrase(0).payAndConfirm("rent", newOutput(2, 100))
		n.execute(rentCode)
		n.ExpectSpent(0, 105)
	})
}

func TestBackupDoesNotPayAnOrderThatWasCancelledBeforeSigning(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.pay("rent", newOutput(2, 100))
		backup := phone.copyStore()
		phone.requestCancel("rent")
		if !phone.hasStatus("rent", StatusQueued) {
			n.t.Error("the order changed its status before the ledger had the cancellation")
		}
		phone.restoreOnline(phone.config.Store).waitForStatus("rent", StatusCancelled, recoveryTimeout)

		phone.restoreOnline(backup).waitUntilReplaced()
		n.expectSpentFinally(0)
	})
}

// Copies share the device key, and an entry keeps one session per token. The result depends on the reconnection phases.
func TestOneOfThreeRunningCopiesConfirmsAPayment(t *testing.T) {
	for _, startInterval := range []time.Duration{0, 2 * time.Second, 4 * time.Second, 7 * time.Second} {
		t.Run(startInterval.String(), func(t *testing.T) {
			runNetwork(t, 1, nil, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				for range 2 {
					time.Sleep(startInterval)
					next := n.newPhone(0, lossless)
					next.config.Credentials = phone.config.Credentials
					phone = next.restoreOnline(phone.copyStore())
				}
				time.Sleep(time.Minute)
				phone.pay("rent", newOutput(2, 100))
				phone.waitForStatus("rent", StatusConfirmed, 4*recoveryTimeout)
			})
		})
	}
}

// Copies move to different entries. If there are too few, they get turns of 8 slots in the order of their waiting times,
// which a copy that arrives from another entry can shorten.
func TestEveryRunningCopyGetsReplies(t *testing.T) {
	const copyCount, periodSlots = 4, 6 * 8
	for entryCount, minReplyCount := range map[int]uint64{1: 6, 2: 3, 5: periodSlots / 2} {
		t.Run(fmt.Sprint(entryCount, " entries"), func(t *testing.T) {
			runNetwork(t, entryCount, nil, func(n *testNetwork) {
				phones := []*testPhone{n.connectPhone(0, lossless)}
				for range copyCount - 1 {
					next := n.newPhone(0, lossless)
					next.config.Credentials = phones[0].config.Credentials
					phones = append(phones, next.restoreOnline(phones[0].copyStore()))
				}
				for period := range 3 {
					var replyCounts []uint64
					for _, phone := range phones {
						replyCounts = append(replyCounts, phone.GetHealth().Usage.RepliesReceived)
					}
					time.Sleep(periodSlots * slotLength)
					for index, phone := range phones {
						count := phone.GetHealth().Usage.RepliesReceived - replyCounts[index]
						if count < minReplyCount {
							n.t.Errorf("copy %d got %d replies in period %d, expected %d", index, count, period, minReplyCount)
						}
					}
				}
			})
		})
	}
}

// Wide rows give the list more transactions than the wallet may sign without a proof.
func TestListOfMoreTransactionsThanTheLimitNeverPauses(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const packetCount, rowsPerPacket = ledger.WindowSize + 8, 24
		phone, list := n.connectPhone(0, lossless), buildList(packetCount*rowsPerPacket, 1<<47)
		for index := range list {
			list[index].Amount += uint64(index)
		}
		phone.signCode("uncarried", newOutput(1, 9), "")
		phone.pay("list", list...)
		// The open code makes the list wait for a proof.
		n.WaitUntil("the list is signed", 5*slotLength, func() bool { return len(phone.listSigned()) > 1 })
		time.Sleep((packetCount + 1) * slotLength)
		if phone.waitForStatus("list", StatusRejected, 0); len(n.ListExecuted(0)) <= ledger.WindowSize {
			n.t.Errorf("the list took %d transactions, expected about %d", len(n.ListExecuted(0)), packetCount)
		}
	})
}

// expectNoFalseRefusal fails if the phone shows a row as rejected or cancelled.
func (p *testPhone) expectNoFalseRefusal() {
	p.n.t.Helper()
	for _, payment := range p.ListPayments() {
		if slices.ContainsFunc(payment.Rows, func(row Row) bool { return row.Status == StatusRejected || row.Status == StatusCancelled }) {
			p.n.t.Errorf("payment %q has a refused row, although the original has paid it", payment.Key)
		}
	}
}

func TestOlderCopyNeitherRepeatsNorCancelsWhatALaterOnePaid(t *testing.T) {
	for name, testCase := range map[string]struct{ paymentCount, rowCount int }{"single": {1, 1}, "singles": {4, 1}, "merged": {30, 1}, "lists": {2, 200}} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				n.AdvanceToOffset(time.Second)
				for number := range testCase.paymentCount {
					phone.pay(fmt.Sprint(number), buildList(testCase.rowCount, 7)...)
				}
				backup := phone.copyStore()
				phone.waitForStatus(fmt.Sprint(testCase.paymentCount-1), StatusConfirmed, recoveryTimeout)
				phone.payAndConfirm("later", newOutput(1, 1000))

				phone.restore(backup).requestCancel("0")
				phone.pay("later", newOutput(1, 1000))
				phone.signCode("code", newOutput(1, 5), "")
				phone.waitUntilReplaced()
				n.expectSpentFinally(uint64(1000 + 7*testCase.paymentCount*testCase.rowCount))
				phone.expectNoFalseRefusal()
			})
		})
	}
}

// Each repeated order reproduces its transaction, until a confirmation shows an entry that the copy has not signed.
func TestOlderCopyThatRepeatsOrdersInTurnPaysNoneAgain(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		backup := phone.copyStore()
		for _, key := range []string{"a", "b", "c"} {
			phone.payAndConfirm(key, newOutput(1, 100))
		}
		phone.restore(backup).payAndConfirm("a", newOutput(1, 100))
		_, err := phone.start().Pay(Order{Key: "b", Outputs: []Output{newOutput(1, 100)}})
		n.expectError(err, ErrReplaced)
		n.expectSpentFinally(300)
	})
}
