package client

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// checkSpent lets every open payment finish, and returns an error unless account 0 has then paid expected. It ends the
// test if the total is not knownWrong either.
func (n *testNetwork) checkSpent(expected, knownWrong uint64) error {
	time.Sleep(recoveryTimeout)
	var spent uint64
	for row, count := range n.countCredits() {
		spent += row.Amount * uint64(count)
	}
	if spent != expected && spent != knownWrong {
		n.t.Fatalf("the account has spent %d, expected %d or %d", spent, expected, knownWrong)
	}
	if spent != expected {
		return fmt.Errorf("the account has spent %d, expected %d", spent, expected)
	}
	return nil
}

// The copy's sequence number is still open, so nothing tells it of the other payment before it signs.
func TestKnownIssueCopyWithoutACollisionPaysAKeyAgainAtAnotherAmount(t *testing.T) {
	runWithOlderCopy(t, func(phone *testPhone) { phone.payAndConfirm("invoice", newOutput(2, 100)) }, func(phone *testPhone) {
		phone.pay("invoice", newOutput(2, 110))
		knownissue.ExpectFailure(phone.n.t, phone.n.checkSpent(100, 210))
	})
}

func TestKnownIssueKeyPaysAnotherRecipientAfterAKeyReplacement(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		n.connectPhone(0, lossless).payAndConfirm("invoice", newOutput(2, 100))
		n.replaceKey().pay("invoice", newOutput(3, 100))
		knownissue.ExpectFailure(n.t, n.checkSpent(100, 200))
	})
}

func TestKnownIssueRequestIsPaidAgainAfterAKeyReplacementAndARestore(t *testing.T) {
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
		knownissue.ExpectFailure(n.t, n.checkSpent(5, 10))
	})
}

func TestKnownIssueListMissesAnotherCopysPaymentAfterItsCheck(t *testing.T) {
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
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssueCollidingTagMakesANewOrderPassForAnotherCopys(t *testing.T) {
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
				knownissue.ExpectFailure(n.t, n.checkSpent(200, 100))
				return
			}
			keysByTag[contents.Parts[0].Tag] = key
		}
	})
}

func TestKnownIssueUnlockedWalletDisclosesPrunedPayments(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.HistoryLimit = 1
		phone.start().payAndConfirm("pruned", newOutput(2, 100))
		phone.payAndConfirm("kept", newOutput(1, 1))
		var violation error
		if phone.restore(new(MemoryStore)).readHistory().HasOtherPayment(newOutput(2, 100)) {
			violation = errors.New("the wallet's credentials recover a payment that has left its history")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}

func TestKnownIssueCodeOfVersion3PaysASaleAfterAnUpgradedCopy(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		saleID, phone := orderbook.GenerateSaleID(), n.connectPhone(0, lossless)
		phone.signCode(saleID, newOutput(1, 5), saleID)
		phone.sendDirectly(saleID)
		phone.waitForStatus(saleID, StatusConfirmed, recoveryTimeout)
		n.execute(n.signSaleAsVersion3(saleID))
		knownissue.ExpectFailure(n.t, n.checkSpent(5, 10))
	})
}

// The control has few enough transactions for the restored wallet to read them before it releases the order.
func TestKnownIssueResolvingWithALongUnreadHistoryDoesNotStopAnotherCopysList(t *testing.T) {
	for name, batchCount := range map[string]int{"control": 1, "unread": 11} {
		t.Run(name, func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				original, list := n.connectPhone(0, lossless), append(buildList(240, 1), buildList(110, 2)...)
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
				restored.waitForStatus("week", StatusConfirmed, recoveryTimeout)
				lastRow := ledger.Output{Recipient: 119, Amount: 2}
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
				if name == "control" {
					n.Require(violation)
				} else {
					knownissue.ExpectFailure(n.t, violation)
				}
			})
		})
	}
}

func TestKnownIssueUpgradedBackupCancelsASaleThatVersion3Paid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		saleID := orderbook.GenerateSaleID()
		time.Sleep(2 * slotLength)
		n.execute(n.signSaleAsVersion3(saleID))
		phone := n.newPhone(0, lossless)
		record := accountRecord{orderbook.Account{Synchronized: true}, accountState{NetworkID: n.network.ID()}}
		n.Require(phone.config.Store.Commit(map[string][]byte{accountKey: encodeRecord(record)}))
		phone.start().signCode(saleID, newOutput(1, 5), saleID)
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
		knownissue.ExpectFailure(n.t, violation)
	})
}

// The credentials are those that FinishEnrolment stores for a grant of account 1 to the key of account 0.
func TestKnownIssueGrantWithAWrongAccountGivesNoError(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		openWithAccount := func(account uint32) *testPhone {
			phone := n.newPhone(0, lossless)
			credentials := &phone.config.Credentials
			credentials.Account, credentials.Restored, credentials.IsSeedGenerated = account, true, true
			return phone.start()
		}
		control, phone := openWithAccount(0), openWithAccount(1)
		time.Sleep(recoveryTimeout)
		order := Order{Key: "purchase", Outputs: []Output{newOutput(2, 5)}}
		_, err := control.SignCode(order, "")
		n.Require(err)
		var violation error
		if _, err := phone.SignCode(order, ""); errors.Is(err, ErrNotSynchronized) {
			violation = fmt.Errorf("after %s SignCode returns %q, expected an error about the account", recoveryTimeout, err.Error())
		} else if err == nil {
			n.t.Fatal("SignCode succeeds with the key of another account")
		}
		knownissue.ExpectFailure(n.t, violation)
	})
}
