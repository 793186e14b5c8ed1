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

// The copy's sequence number is still open, so nothing tells it of the other payment before it signs.
func TestCopyWithoutACollisionDoesNotPayAKeyAtAnotherAmount(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("invoice", newOutput(2, 100)) }, func(phone *testPhone) {
		phone.pay("invoice", newOutput(2, 110))
		phone.n.Require(phone.n.checkSpent(100, 210))
	})
}

func TestCopyWithoutACollisionDoesNotPayAListsKeyToAnotherAccount(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("invoice", buildList(2, 50)...) }, func(phone *testPhone) {
		phone.pay("invoice", newOutput(2, 100))
		phone.n.Require(phone.n.checkSpent(100, 200))
		phone.payHeldAgain("invoice")
		phone.n.Require(phone.n.checkSpent(200, 100))
	})
}

func TestRequestIsPaidOnceAfterAKeyReplacementAndARestore(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		paySale := func(phone *testPhone) {
			phone.readHistory().signCode("sale", newOutput(1, 5), strings.Repeat("aa", saleIDSize))
			phone.sendDirectly("sale")
			time.Sleep(settleTimeout)
		}
		paySale(n.connectPhone(0, lossless))
		phone := n.replaceKey()
		phone.config.Credentials.IsSeedGenerated = false
		paySale(phone.restore(new(MemoryStore)))
		n.Require(n.checkSpent(5, 10))
	})
}

func TestListDoesNotRepeatAnotherCopysPaymentAfterItsCheck(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		other, phone := n.openOfflinePhone(0), n.connectPhone(0, lossless)
		other.signCode("uncarried", newOutput(1, 9), "")
		other.signCode("row", newOutput(10, 5), "")
		_, err := phone.Pay(Order{Key: "list", Outputs: buildList(2, 5), HasRandomKey: true})
		n.Require(err)
		n.WaitUntil("the check", recoveryTimeout, func() bool { return phone.GetBalance().Known })
		n.Update(func() { n.Validators[0].IsCensoring = true })
		phone.waitForStatus("list", StatusSent, recoveryTimeout)
		n.execute(other.listSigned()[1])
		n.Update(func() { n.Validators[0].IsCensoring = false })
		time.Sleep(recoveryTimeout)
		var violation error
		if n.countCredits()[ledger.Output{Recipient: 10, Amount: 5}] > 1 {
			violation = errors.New("the list has paid the row that the other copy had paid")
		}
		n.Require(violation)
	})
}

func TestNewOrderWithTheTagOfAnotherCopysIsPaid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		deriver, keysByTag := n.openOfflinePhone(0), map[ledger.OrderTag]string{}
		for number := uint64(1); ; number++ {
			if number%32 == 0 {
				deriver.restore(new(MemoryStore)) // Few open orders keep the search fast.
			}
			key := fmt.Sprint(number)
			deriver.signCode(key, newOutput(1, number), "")
			signed := deriver.listSigned()
			contents, err := signed[len(signed)-1].Decode()
			n.Require(err)
			if firstKey, found := keysByTag[contents.Parts[0].Tag]; found {
				n.connectPhone(0, lossless).payAndConfirm(firstKey, newOutput(2, 100))
				n.restoreFromPhrase(0).pay(key, newOutput(2, 100))
				n.Require(n.checkSpent(200, 100))
				return
			}
			keysByTag[contents.Parts[0].Tag] = key
		}
	})
}

func TestCodeOfVersion3DoesNotPayASaleAfterAnUpgradedCopy(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		saleID, phone := generateSaleID(), n.connectPhone(0, lossless)
		phone.signCode(saleID, newOutput(1, 5), saleID)
		phone.sendDirectly(saleID)
		phone.waitForStatus(saleID, StatusConfirmed, recoveryTimeout)
		n.execute(n.signSaleAsVersion3(saleID))
		n.Require(n.checkSpent(5, 10))
	})
}

// The control has few enough transactions for the restored wallet to read them before it holds the order.
func TestResolvingWithALongUnreadHistoryStopsAnotherCopysList(t *testing.T) {
	for name, batchCount := range map[string]int{"control": 1, "unread": 11} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				original, list := n.connectPhone(0, lossless), append(buildList(240, 1), buildList(230, 2)[120:]...)
				const batchSize = 32
				for batch := range batchCount {
					for index := range batchSize {
						original.signCode(fmt.Sprint(batch, index), newOutput(1, 1), "")
					}
					signed := original.listSigned()
					n.execute(signed[len(signed)-batchSize:]...)
					original.checkBalance()
				}
				_, err := original.Pay(Order{Key: "week", Outputs: list, HasRandomKey: true})
				n.Require(err)
				n.WaitUntil("the list has started", recoveryTimeout, func() bool { return len(n.ListExecuted(0)) > batchCount*batchSize })
				time.Sleep(slotLength / 2)
				n.Update(func() { n.Validators[0].IsCensoring = true })
				n.WaitUntil("every part is signed", recoveryTimeout, func() bool {
					payment, err := original.GetPayment("week")
					return err == nil && payment.Rows[349].TransactionID != ""
				})
				n.Require(original.Close())
				n.Update(func() { n.Validators[0].IsCensoring = false })

				restored := n.restoreFromPhrase(0)
				_, err = restored.Pay(Order{Key: "week", Outputs: list[330:], HasRandomKey: true})
				n.Require(err)
				restored.payHeldAgain("week")
				restored.readHistory().waitForStatus("week", StatusConfirmed, recoveryTimeout)
				lastRow := ledger.Output{Recipient: 239, Amount: 2}
				if count := n.countCredits()[lastRow]; count != 1 {
					n.t.Fatalf("the last row is paid %d times before the original reconnects, expected 1", count)
				}
				original.start()
				time.Sleep(recoveryTimeout)
				var violation error
				if count := n.countCredits()[lastRow]; count == 2 {
					violation = errors.New("both copies have paid the last row")
				} else if count != 1 {
					n.t.Fatalf("the last row is paid %d times, expected 1 or 2", count)
				}
				n.Require(violation)
			})
		})
	}
}

func TestUpgradedBackupDoesNotCancelASaleThatVersion3Paid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		saleID := generateSaleID()
		time.Sleep(2 * slotLength)
		n.execute(n.signSaleAsVersion3(saleID))
		phone := n.openUpgradedBackup()
		phone.signCode(saleID, newOutput(1, 5), saleID)
		phone.requestCancel(saleID)
		time.Sleep(recoveryTimeout)
		n.ExpectSpent(0, 5)
		payment, err := phone.GetPayment(saleID)
		n.Require(err)
		var violation error
		if payment.Status == StatusCancelled {
			violation = errors.New("the sale is cancelled, although version 0.3.0 has paid it")
		} else if payment.Status != StatusHeld && payment.Status != StatusConfirmed {
			n.t.Fatalf("the sale is %s, expected held, confirmed or cancelled", payment.Status)
		}
		n.Require(violation)
	})
}

// The other copy's payment reaches the ledger first, and the user then chooses to pay the second amount as well.
func TestOrderThatConflictsInTheLedgerIsHeldUntilResolved(t *testing.T) {
	for name, resolve := range map[string]func(*testPhone){
		"paid": func(phone *testPhone) {
			phone.payHeldAgain("invoice")
			phone.waitForStatus("invoice", StatusConfirmed, recoveryTimeout)
			phone.n.ExpectSpent(0, 210)
		},
		"dismissed": func(phone *testPhone) {
			_, err := phone.ResolveHeld("invoice", false)
			phone.n.Require(errors.Join(err, phone.n.checkSpent(100, 210)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("invoice", newOutput(2, 100)) }, func(phone *testPhone) {
				phone.pay("invoice", newOutput(3, 110))
				phone.waitForStatus("invoice", StatusHeld, recoveryTimeout)
				resolve(phone.start())
			})
		})
	}
}

func TestCopyWithoutACollisionDoesNotPayAKeyWithAnEditedList(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("week", buildList(3, 5)...) }, func(phone *testPhone) {
		phone.pay("week", buildList(4, 5)...)
		phone.waitForStatus("week", StatusHeld, recoveryTimeout)
		phone.n.ExpectSpent(0, 15)
	})
}

// Each copy is restored from the phrase, and its user enters the same edited list and resolves it.
func TestResolvedListSkipsTheRowsThatItsKeyHasPaid(t *testing.T) {
	original := buildList(200, 5)
	for name, edited := range map[string][]Output{
		"replaced": slices.Concat(original[:2], []Output{newOutput(2, 5)}, original[3:]),
		"inserted": slices.Concat(original[:2], []Output{newOutput(2, 1<<8)}, original[2:]),
		"repeated": slices.Concat(original[100:], original[:101]),
	} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				phone := n.connectPhone(0, lossless)
				phone.payAndConfirm("week", original...)
				for range 2 {
					n.Require(phone.Close())
					phone = n.restoreFromPhrase(0).readHistory()
					_, err := phone.Pay(Order{Key: "week", Outputs: edited, HasRandomKey: true})
					n.Require(err)
					if name == "repeated" { // One account has a second row.
						phone.payAllHeld("week")
					} else {
						phone.payHeldAgain("week")
					}
					phone.waitForStatus("week", StatusConfirmed, recoveryTimeout)
					n.ExpectSpent(0, 1000+map[string]uint64{"replaced": 5, "inserted": 1 << 8, "repeated": 5}[name])
				}
			})
		})
	}
}

// repeatSaleAfterAnEqualPurchase has version 0.3.0 pay a sale, and a new key pay an equal one and then send the first.
// It returns an error if that is paid again.
func (n *testNetwork) repeatSaleAfterAnEqualPurchase(saleID string) error {
	time.Sleep(2 * slotLength)
	n.execute(n.signSaleAsVersion3(saleID))
	phone, purchaseID := n.replaceKey().readHistory(), generateSaleID()
	for _, id := range []string{purchaseID, saleID} {
		_, err := phone.SignCode(Order{Key: id, Outputs: []Output{newOutput(1, 5)}}, id)
		n.Require(err)
		if phone.sendDirectly(id); id == purchaseID {
			phone.payHeldAgain(id)
			phone.waitForStatus(id, StatusConfirmed, recoveryTimeout)
		}
	}
	return n.checkSpent(10, 15)
}

func TestRequestOfVersion3IsHeldAfterAKeyReplacementAndAnEqualPurchase(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.Require(n.repeatSaleAfterAnEqualPurchase(strings.Repeat("aa", saleIDSize)))
	})
}

func TestOfflineCopyLearnsOfAConflictFromItsReceipt(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		first, second, seller := n.openOfflinePhone(0), n.openOfflinePhone(0), n.connectPhone(1, lossless)
		sale, err := seller.NewSale(0)
		n.Require(err)
		seller.carry(first.signCode(sale.ID, newOutput(1, 5), sale.ID), StatusConfirmed, settleTimeout)
		second.signCode("uncarried", newOutput(2, 1), "")
		refused := seller.carry(second.signCode(sale.ID, newOutput(1, 6), sale.ID), StatusRejected, settleTimeout)
		payment, err := second.AcceptReceiptCode(refused.ReceiptCode)
		if err != nil || refused.Reason != ReasonOrderConflict || payment.Status != StatusHeld || payment.Code != "" {
			n.t.Fatalf("the code has the reason %q, and its receipt gives %+v and %v; expected a conflict and a hold", refused.Reason, payment, err)
		}
		payment, err = second.start().ResolveHeld(sale.ID, true)
		n.Require(err)
		_, err = seller.CarryForSale(sale, payment.Code)
		n.Require(err)
		second.acceptReceipt(seller.carry(payment.Code, StatusConfirmed, settleTimeout))
		n.ExpectSpent(0, 11)
	})
}

// repeatKeyAsPayout enters the list "week" under a payout, and returns an error unless the wallet holds it.
func (p *testPhone) repeatKeyAsPayout() error {
	_, err := p.Pay(Order{Key: "week", Outputs: buildList(2, 5), PayoutID: DerivePayoutID("week")})
	p.n.Require(err)
	if time.Sleep(recoveryTimeout); !p.hasStatus("week", StatusHeld) {
		return errors.New("the wallet has sent a payout whose key had paid from its own money")
	}
	return nil
}

func TestPayoutIsHeldIfItsKeyHasPaidOwnMoney(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original := n.connectPhone(0, lossless)
		original.payAndConfirm("week", buildList(2, 5)...)
		n.Require(original.Close())
		phone := n.restoreFromPhrase(0).readHistory()
		n.Require(phone.repeatKeyAsPayout())
		phone.payAllHeld("week")
		phone.waitForStatus("week", StatusRejected, recoveryTimeout) // No such payout is approved.
	})
}

// The key has paid two of three rows from the account's own money. With 280 later transactions the payout is held unread.
func TestResolvedPayoutSkipsTheRowsThatItsKeyHasPaid(t *testing.T) {
	for _, laterCount := range []uint64{0, 280} {
		t.Run(fmt.Sprint(laterCount), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				original := n.connectPhone(0, lossless)
				original.payAndConfirm("week", buildList(2, 5)...)
				n.Require(original.Close())
				n.executeCancels(0, 1, laterCount)
				phone := n.restoreFromPhrase(0)
				_, err := phone.Pay(Order{Key: "week", Outputs: buildList(3, 5), PayoutID: DerivePayoutID("week")})
				n.Require(err)
				phone.payHeldAgain("week")
				phone.waitForStatus("week", StatusConfirmed, time.Hour)
				payment, err := phone.GetPayment("week")
				n.Require(err)
				// No such payout is approved, so a row that is sent is rejected.
				for index, expected := range []Status{StatusConfirmed, StatusConfirmed, StatusRejected} {
					if status := payment.Rows[index].Status; status != expected {
						t.Errorf("row %d is %s, expected %s", index, status, expected)
					}
				}
			})
		})
	}
}

func TestPayoutWaitsForTheUnreadPaymentOfItsKey(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original := n.connectPhone(0, lossless)
		original.payAndConfirm("week", buildList(2, 5)...)
		n.executeCancels(0, 1, 30)
		n.Require(original.Close())
		n.Require(n.restoreFromPhrase(0).repeatKeyAsPayout())
	})
}

func TestPayoutWithAnUnusedKeyIsSentOnceTheHistoryIsRead(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.executeCancels(0, 0, 30)
		phone := n.restoreFromPhrase(0)
		_, err := phone.Pay(Order{Key: "week", Outputs: buildList(2, 5), PayoutID: DerivePayoutID("week")})
		n.Require(err)
		phone.waitForStatus("week", StatusRejected, recoveryTimeout) // No such payout is approved.
	})
}

func TestOwnPaymentsDoNotStarveAList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const paymentCount = 30
		phone := n.connectPhone(0, lossless)
		for number := range paymentCount {
			phone.pay(fmt.Sprint(number), newOutput(10, 1))
			if number == 3 {
				_, err := phone.Pay(Order{Key: "list", Outputs: buildList(3, 100), HasRandomKey: true, IsRepeat: true})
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

// payListAndAllHeld is payListAndResolve with PayAllHeld.
func (p *testPhone) payListAndAllHeld(outputs []Output) {
	_, err := p.Pay(Order{Key: "week", Outputs: outputs, HasRandomKey: true})
	p.n.Require(err)
	p.payAllHeld("week")
	p.waitForStatus("week", StatusConfirmed, recoveryTimeout)
	p.n.Require(p.Close())
}

func (p *testPhone) payListAndResolve(outputs []Output) {
	_, err := p.Pay(Order{Key: "week", Outputs: outputs, HasRandomKey: true})
	p.n.Require(err)
	p.payHeldAgain("week")
	p.waitForStatus("week", StatusConfirmed, recoveryTimeout)
	p.n.Require(p.Close())
}

func TestResolvedListSkipsARowThatTheNextEditHasMoved(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original, rows := n.connectPhone(0, lossless), buildList(4, 5)
		original.payAndConfirm("week", rows[0], rows[1], newOutput(accountCount, 5))
		n.Require(original.Close())
		n.restoreFromPhrase(0).readHistory().payListAndResolve(rows[:3])
		n.restoreFromPhrase(0).readHistory().payListAndResolve(slices.Concat(rows[3:], rows[:3]))
		n.ExpectSpent(0, 20)
	})
}

func (p *testPhone) payFirstPartAndClose(rows []Output) {
	_, err := p.Pay(Order{Key: "week", Outputs: rows, HasRandomKey: true})
	p.n.Require(err)
	p.n.WaitUntil("the list has started", recoveryTimeout, func() bool {
		payment, err := p.GetPayment("week")
		return err == nil && payment.Rows[0].Status == StatusConfirmed
	})
	p.n.Require(p.Close())
}

func TestResumedListSkipsTheRowsThatAnotherCopyPaidFromAnEditedFile(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original, rows := n.connectPhone(0, lossless), buildList(200, 5)
		original.payFirstPartAndClose(rows)
		edited := slices.Clone(rows)
		edited[199] = newOutput(2, 5)
		n.restoreFromPhrase(0).readHistory().payListAndResolve(edited)
		original.start().payHeldAgain("week")
		original.waitForStatus("week", StatusConfirmed, recoveryTimeout)
		n.ExpectSpent(0, 201*5)
	})
}

// The edited list's second part starts at a row index that the original has no tag for.
func TestBackupPaysNoLaterPartOfAnEditedList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original, rows := n.connectPhone(0, lossless), buildList(200, 5)
		backup := original.copyStore()
		original.start().payAndConfirm("week", rows[100:]...)
		n.Require(original.Close())
		original.restoreOnline(backup).pay("week", rows...)
		time.Sleep(recoveryTimeout)
		n.ExpectSpent(0, 500)
	})
}

// In the second copy's file the rows that the first has not paid are scattered, or one is alone and far from its index.
func TestResumedListSkipsTheRowsThatAnotherCopyPaidFromASortedFile(t *testing.T) {
	rows := slices.Concat(buildList(200, 5), buildList(200, 6))
	var scattered []Output
	for index := range 100 {
		scattered = append(scattered, rows[399-index], rows[index])
	}
	for name, edited := range map[string][]Output{"scattered": scattered, "alone": {rows[0], rows[399], rows[1]}} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				original := n.connectPhone(0, lossless)
				original.payFirstPartAndClose(rows)
				n.restoreFromPhrase(0).readHistory().payListAndAllHeld(edited)
				original.start().payAllHeld("week")
				original.waitForStatus("week", StatusConfirmed, recoveryTimeout)
				n.ExpectSpent(0, 200*5+200*6)
			})
		})
	}
}

// The page draws a key for each list, so the restored wallet's has no tag of the original's.
func TestResumedListSkipsTheRowsThatAnotherCopyPaidUnderAnotherKey(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original, rows := n.connectPhone(0, lossless), buildList(200, 5)
		original.payFirstPartAndClose(rows)
		restored := n.restoreFromPhrase(0).readHistory()
		_, err := restored.Pay(Order{Key: "rest", Outputs: rows[180:], HasRandomKey: true, IsKeyNew: true})
		n.Require(err)
		restored.payHeldAgain("rest")
		restored.waitForStatus("rest", StatusConfirmed, recoveryTimeout)
		n.Require(restored.Close())
		original.start().payHeldAgain("week")
		original.waitForStatus("week", StatusConfirmed, recoveryTimeout)
		n.ExpectSpent(0, 200*5)
	})
}

func TestResolvedListPaysTheRowsOfTheWeekBefore(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, rows := n.connectPhone(0, lossless), buildList(200, 5)
		lost.payAndConfirm("week before", rows...)
		lost.payFirstPartAndClose(rows)
		n.restoreFromPhrase(0).payListAndAllHeld(rows[1:])
		n.ExpectSpent(0, 2*200*5)
	})
}

// The wallet holds the list at once, because over 256 transactions are unread. The oldest of them has its key.
func TestResolvedListWaitsForEveryUnreadTransaction(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("week", buildList(2, 5)...)
		n.Require(lost.Close())
		n.executeCancels(0, 1, 280)
		phone := n.restoreFromPhrase(0)
		phone.pay("week", buildList(3, 5)...)
		n.dropPageAnswers()
		phone.payHeldAgain("week")
		phone.waitForStatus("week", StatusHeld, 2*recoveryTimeout)
		n.Update(func() { n.RewriteAnswer = nil })
		phone.payHeldAgain("week")
		phone.waitForStatus("week", StatusConfirmed, time.Hour)
		n.ExpectSpent(0, 15)
	})
}

func TestResolvedListSkipsAnAccountThatItsKeyPaidAnotherAmount(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("week", newOutput(10, 57), newOutput(11, 1))
		n.Require(lost.Close())
		n.restoreFromPhrase(0).payListAndResolve([]Output{newOutput(10, 75), newOutput(11, 1), newOutput(12, 2)})
		n.ExpectSpent(0, 60)
	})
}
