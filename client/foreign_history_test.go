package client

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// replaceKey moves account 0 to a new key, and returns the new phone.
func (n *testNetwork) replaceKey() *testPhone {
	phone := n.newPhone(0, lossless)
	phone.config.Credentials.AccountSeed, phone.config.Credentials.Restored = generateSecret(), true
	phone.config.Credentials.IsSeedGenerated = true
	n.ReplaceKey(0, phone.config.Credentials.AccountSeed)
	return phone.start()
}

// dropOrderRecords makes the ledger forget the orders of account 0.
func (n *testNetwork) dropOrderRecords() {
	n.executeCancels(0, 2*ledger.OrderGeneration, 1)
	n.executeCancels(0, 3*ledger.OrderGeneration, 1)
}

func (p *testPhone) payHeldAgain(key string) {
	p.n.t.Helper()
	p.waitForStatus(key, StatusHeld, recoveryTimeout)
	_, err := p.ResolveHeld(key, true)
	p.n.Require(err)
}

func TestKeyIsNotPaidAgainAfterAKeyReplacement(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("invoice", newOutput(2, 100))
		lost.payAndConfirm("list", buildList(200, 1)...)
		phone := n.replaceKey()
		phone.pay("invoice", newOutput(2, 110))
		phone.pay("list", buildList(200, 1)[150:]...)
		phone.requestCancel("list")
		phone.payAndConfirm("other recipient", newOutput(3, 7))
		phone.waitForStatus("invoice", StatusHeld, 0)
		phone.waitForStatus("list", StatusHeld, 0)
		n.ExpectSpent(0, 307)
	})
}

func TestKeyOfAnotherCopyIsHeldWhateverItsAgeOrRows(t *testing.T) {
	list, sorted := buildList(200, 1), buildList(200, 1)
	slices.Reverse(sorted)
	for _, origin := range []string{"copy", "phrase"} {
		for name, outputs := range map[string][]Output{"old": list, "sorted": sorted, "other row": {newOutput(2, 5)}} {
			t.Run(origin+", "+name, func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					first := n.connectPhone(0, lossless)
					_, err := first.Pay(Order{Key: "week", Outputs: list, HasRandomKey: true})
					n.Require(err)
					first.waitForStatus("week", StatusConfirmed, recoveryTimeout)
					if name == "old" {
						n.dropOrderRecords()
					}
					phone := n.newPhone(0, lossless)
					phone.config.Credentials.Restored = origin == "phrase"
					phone.start().pay("week", outputs...)
					phone.waitForStatus("week", StatusHeld, recoveryTimeout)
					phone.start().payAndConfirm("next week", list...)
					n.ExpectSpent(0, 400)
				})
			})
		}
	}
}

func TestRestoredBuyerPaysANewKeyToItsShop(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, saleID := n.openOfflinePhone(0), generateSaleID()
		time.Sleep(2 * slotLength)
		buyer.signCode(saleID, newOutput(1, 5), saleID)
		n.execute(buyer.listSigned()...)
		n.restoreFromPhrase(0).readHistory().pay("rent", newOutput(1, 11))
		n.Require(n.checkSpent(16, 5))
	})
}

func TestKeyIsHeldIfAPaymentWithoutATagHasItsRecipient(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.execute(n.signAs(0, ledger.UnsignedTransaction{Kind: ledger.KindPayment, Outputs: []ledger.Output{{Recipient: 1, Amount: 100}}}))
		phone := n.restoreFromPhrase(0)
		phone.pay("rent", newOutput(1, 100))
		phone.payAndConfirm("other recipient", newOutput(2, 5))
		phone.waitForStatus("rent", StatusHeld, 0)
	})
}

func TestFileThatAnotherCopyPaidLongAgoIsHeld(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("random-1", buildList(3, 10)...)
		phone := n.restoreFromPhrase(0)
		for number := range ledger.WindowSize + 1 {
			phone.payAndConfirm(fmt.Sprint(number), newOutput(1, 1))
		}
		for key, expected := range map[string]Status{"random-2": StatusHeld, "repeat": StatusConfirmed} {
			_, err := phone.Pay(Order{Key: key, Outputs: buildList(3, 10), HasRandomKey: true, IsKeyNew: true, IsRepeat: key == "repeat"})
			n.Require(err)
			phone.waitForStatus(key, expected, recoveryTimeout)
		}
		if !phone.HasOtherPayment(newOutput(11, 10)) || phone.HasOtherPayment(newOutput(1, 1)) {
			n.t.Error("HasOtherPayment does not report exactly the other copy's rows")
		}
	})
}

func TestSignedPartsOfAnotherCopyDoNotPayRowsThatTheUserResolved(t *testing.T) {
	for _, isOriginalFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("original first ", isOriginalFirst), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				original, list := n.connectPhone(0, lossless), slices.Concat(buildList(240, 1), buildList(230, 2)[120:])
				_, err := original.Pay(Order{Key: "week", Outputs: list, HasRandomKey: true})
				n.Require(err)
				n.WaitUntil("the list has started", recoveryTimeout, func() bool { return len(n.ListExecuted(0)) > 0 })
				time.Sleep(slotLength / 2)
				n.Update(func() { n.Validators[0].IsCensoring = true })
				n.WaitUntil("every part is signed", recoveryTimeout, func() bool { return original.ListPayments()[0].Rows[349].TransactionID != "" })
				n.Require(original.Close())
				n.Update(func() { n.Validators[0].IsCensoring = false })

				restored := n.restoreFromPhrase(0)
				_, err = restored.Pay(Order{Key: "week", Outputs: list[330:], HasRandomKey: true})
				n.Require(err)
				restored.waitForStatus("week", StatusHeld, recoveryTimeout)
				if restored.readHistory(); isOriginalFirst {
					original.start().waitForStatus("week", StatusConfirmed, recoveryTimeout)
				}
				restored.payHeldAgain("week")
				time.Sleep(settleTimeout)
				original.start()
				time.Sleep(recoveryTimeout)
				if count := n.countCredits()[ledger.Output{Recipient: 239, Amount: 2}]; count != 1 {
					n.t.Errorf("the last row is paid %d times, expected 1", count)
				}
			})
		})
	}
}

func TestQueuedPaymentIsSentAfterMoreUncarriedCodesThanTheWindow(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.pay("rent", newOutput(2, 50))
		for number := range 3 * ledger.WindowSize {
			phone.signCode(fmt.Sprint(number), newOutput(1, 1), "")
		}
		phone.restoreOnline(phone.config.Store).waitForStatus("rent", StatusConfirmed, recoveryTimeout)
		n.ExpectSpent(0, 50)
	})
}

func TestOwnPrunedPaymentIsNotListedAsAnotherCopys(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 5
		phone.start().signCode("code", newOutput(1, 3), "")
		n.connectPhone(0, lossless).payAndConfirm("foreign", newOutput(1, 7))
		phone.payAndConfirm("own", newOutput(1, 25))
		for number := range 10 {
			phone.pay(fmt.Sprint(number), newOutput(1, 1))
		}
		phone.waitForStatus("9", StatusConfirmed, recoveryTimeout)
		phone.sendDirectly("code")
		time.Sleep(recoveryTimeout)
		if others := phone.ListOtherPayments(); len(others) != 1 || others[0].Row.Amount != 7 {
			n.t.Errorf("the other payments are %+v, expected the one of 7", others)
		}
	})
}

func TestHistoryKeepsTheOrderOfOutcomesAcrossARestart(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 2
		phone.start().signCode("first", newOutput(1, 3), "")
		phone.payAndConfirm("second", newOutput(1, 1))
		phone.sendDirectly("first")
		phone.waitForStatus("first", StatusConfirmed, recoveryTimeout)
		phone.start().payAndConfirm("third", newOutput(1, 1))
		if _, err := phone.GetPayment("first"); err != nil {
			n.t.Errorf("the second newest outcome gave %v, expected it in the history", err)
		}
	})
}

func TestPaymentIsUnconfirmedDirectlyAfterASuspensionOrARestart(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone, wakeAt := n.newPhone(0, lossless), time.Now().Add(time.Second)
		phone.config.Offline, phone.config.WallClock = true, func() time.Time {
			if time.Now().Before(wakeAt) {
				return time.Now()
			}
			return time.Now().Add(2 * time.Minute)
		}
		phone.start().pay("bread", newOutput(1, 1))
		time.Sleep(time.Second)
		for _, event := range []string{"suspension", "restart"} {
			if status := phone.ListPayments()[0].Status; status != StatusUnconfirmed {
				n.t.Errorf("after the %s the payment is %s, expected unconfirmed", event, status)
			}
			phone.start()
		}
	})
}

func TestDeadlineThatPassedWhileClosedIsReportedAfterOpen(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.pay("bread", newOutput(1, 1))
		n.Require(phone.Close())
		time.Sleep(2 * time.Minute)
		phone.start().start() // The first session ends before its report.
		time.Sleep(slotLength)
		if statuses := phone.listStatuses("bread"); !slices.Equal(statuses, []Status{StatusQueued, StatusUnconfirmed}) {
			n.t.Errorf("OnUpdate reported %v, expected queued and unconfirmed", statuses)
		}
	})
}

func TestSaleThatAReplacedKeyMayHavePaidIsHeld(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		signSale := func(phone *testPhone, digits string) string {
			return phone.signCode(digits, newOutput(1, 5), strings.Repeat(digits, saleIDSize))
		}
		lost := n.openOfflinePhone(0)
		time.Sleep(2 * slotLength)
		signSale(lost, "aa")
		n.execute(lost.listSigned()...)
		phone := n.replaceKey().readHistory()
		if signSale(phone, "aa") != "" || signSale(phone, "bb") != "" {
			n.t.Fatal("a sale with the row of the replaced key got a code, expected a hold")
		}
		phone.requestCancel("aa")
		phone.payHeldAgain("bb")
		time.Sleep(settleTimeout)
		if phone.signCode("third", newOutput(1, 5), n.createSale().ID) == "" || !phone.hasStatus("aa", StatusHeld) {
			n.t.Errorf("the payments are %+v, expected the first held and a code for the third", phone.ListPayments())
		}
	})
}

func TestRerunOnARestoredWalletIsHeldAndReadingResumesAfterATimeout(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		for amount := range uint64(12) {
			lost.payAndConfirm(fmt.Sprint(amount), newOutput(1, 1+amount))
		}
		n.dropPageAnswers()
		phone := n.restoreFromPhrase(0)
		time.Sleep(3 * pageTimeoutPackets * slotLength)
		n.Update(func() { n.RewriteAnswer = nil })
		for amount, expected := range map[uint64]Status{1: StatusHeld, 100: StatusConfirmed} {
			key := fmt.Sprint("random-", amount)
			_, err := phone.Pay(Order{Key: key, Outputs: []Output{newOutput(1, amount)}, IsKeyNew: true, MayBeRerun: true})
			n.Require(err)
			phone.waitForStatus(key, expected, recoveryTimeout)
		}
		if count := len(phone.ListOtherPayments()); count != 12 {
			n.t.Errorf("the wallet lists %d payments of the lost phone, expected 12", count)
		}
	})
}

func TestKeyOfAPaidSaleIsNotReportedAsPaidForAnother(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.connectPhone(0, lossless)
		phone.signCode("bread", newOutput(1, 5), strings.Repeat("aa", saleIDSize))
		phone.sendDirectly("bread")
		phone.waitForStatus("bread", StatusConfirmed, recoveryTimeout)
		_, err := phone.SignCode(Order{Key: "bread", Outputs: []Output{newOutput(1, 5)}}, strings.Repeat("bb", saleIDSize))
		if !errors.Is(err, ErrKeyReused) {
			n.t.Errorf("SignCode gave %v, expected ErrKeyReused", err)
		}
	})
}

func TestRescannedBalanceAnswerDoesNotCheckAList(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		code, err := phone.SignBalanceCode()
		n.Require(err)
		answer := n.connectPhone(1, lossless).carry(code, StatusConfirmed, settleTimeout)
		phone.acceptReceipt(answer)
		_, err = phone.Pay(Order{Key: "list", Outputs: buildList(2, 1), HasRandomKey: true})
		n.Require(err)
		if phone.acceptReceipt(answer); !readWallet(phone, func(w *wallet) bool { return w.book.NeedsHistory() }) {
			n.t.Error("the list no longer waits for a proof")
		}
	})
}

func TestRerunWaitsForExactlyTheLastHourOfTheLostPhone(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("first", newOutput(1, 700))
		n.executeCancels(0, 1, 100)
		rerun := Order{Key: "second", Outputs: []Output{newOutput(1, 700)}, IsKeyNew: true, MayBeRerun: true}
		phone := n.restoreFromPhrase(0).checkBalance()
		if _, err := phone.SignCode(rerun, ""); !errors.Is(err, ErrNotSynchronized) {
			n.t.Errorf("SignCode gave %v, expected ErrNotSynchronized", err)
		}
		_, err := phone.Pay(rerun)
		n.Require(err)
		phone.waitForStatus(rerun.Key, StatusHeld, recoveryTimeout)
		n.Require(phone.Close())

		time.Sleep(RepeatWindow)
		phone = n.restoreFromPhrase(0)
		_, err = phone.Pay(rerun)
		n.Require(err)
		phone.waitForStatus(rerun.Key, StatusConfirmed, 5*slotLength)
	})
}

// signSaleAsVersion3 returns the payment of 5 to account 1 that version 0.3.0 signs for a sale, with sequence number 1.
func (n *testNetwork) signSaleAsVersion3(saleID string) ledger.Transaction {
	seed := phonenet.GetAccountSeed(0)
	hash := hmac.New(sha256.New, seed[:])
	hash.Write([]byte("mxl-order-tag\x00" + saleID))
	tag := sha256.Sum256(append(hash.Sum(nil)[:16], 0))
	return n.signAs(0, ledger.UnsignedTransaction{
		Kind: ledger.KindPayment, Packed: true, Sequence: 1, Outputs: []ledger.Output{{Recipient: 1, Amount: 5}},
		Parts: []ledger.Part{{Tag: ledger.OrderTag(tag[:]), RowCount: 1}},
	})
}

// generateSaleID returns the ID of a new sale of some seller that knows no block.
func generateSaleID() string {
	return orderbook.GenerateSaleID(make(ed25519.PrivateKey, ed25519.PrivateKeySize), 0)
}

// openUpgradedBackup starts a phone of account 0 on the store that version 0.3.0 has before its first payment.
func (n *testNetwork) openUpgradedBackup() *testPhone {
	phone := n.newPhone(0, lossless)
	record := accountRecord{orderbook.Account{Synchronized: true}, accountState{NetworkID: n.network.ID()}}
	n.Require(phone.config.Store.Commit(map[string][]byte{accountKey: encodeRecord(record)}))
	return phone.start()
}

func TestUpgradedBackupDoesNotPayASaleThatVersion3Paid(t *testing.T) {
	for expected, isPaidBefore := range map[Reason]bool{ReasonAlreadyPaid: true, "": false} {
		t.Run(fmt.Sprint(isPaidBefore), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				saleID := generateSaleID()
				if time.Sleep(2 * slotLength); isPaidBefore {
					n.execute(n.signSaleAsVersion3(saleID))
				}
				phone := n.openUpgradedBackup()
				phone.signCode(saleID, newOutput(1, 5), saleID)
				phone.sendDirectly(saleID)
				if payment, _ := phone.waitForStatus(saleID, StatusConfirmed, recoveryTimeout); payment.Rows[0].Reason != expected {
					n.t.Errorf("the row is %+v, expected the reason %q", payment.Rows[0], expected)
				}
				n.ExpectSpent(0, 5)
			})
		})
	}
}
