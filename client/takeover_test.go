package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// restoreOffline returns a phone with the key of account 0 that has never connected, and will not.
func (n *testNetwork) restoreOffline() *testPhone {
	phone := n.newPhone(0, lossless)
	phone.config.Offline, phone.config.Credentials.Restored, phone.config.Credentials.Enrolled = true, true, false
	return phone.start()
}

func (p *testPhone) signSale(sale Sale) (Payment, error) {
	return p.SignCode(Order{Key: sale.ID, Outputs: []Output{{sale.Recipient, sale.Amount}}}, sale.ID)
}

// buy pays a new sale of seller with one code and its receipt.
func (p *testPhone) buy(seller *testPhone) {
	p.n.t.Helper()
	sale, err := seller.NewSale(5)
	p.n.Require(err)
	payment, err := p.signSale(sale)
	p.n.Require(err)
	_, err = seller.CarryForSale(sale, payment.Code)
	p.n.Require(err)
	p.acceptReceipt(seller.carry(payment.Code, StatusConfirmed, settleTimeout))
}

func (n *testNetwork) countRequests() (count int) {
	n.Update(func() { count = len(n.Requests) })
	return count
}

func TestRestoredWalletBuysWithinThreeOrFourSlotsWhateverItsHistory(t *testing.T) {
	for _, entryCount := range []int{0, 60, 1000} {
		for _, origin := range []string{"phrase", "new key"} {
			t.Run(fmt.Sprint(entryCount, " entries, ", origin), func(t *testing.T) {
				runWithEachAccountCount(t, func(n *testNetwork) {
					seller := n.connectPhone(1, lossless)
					n.addEntries(entryCount)
					n.dropPageAnswers()
					time.Sleep(2 * slotLength)
					buyer := n.replaceKey
					if origin == "phrase" {
						buyer = func() *testPhone { return n.restoreFromPhrase(0) }
					}
					phone := buyer()
					sale, err := seller.NewSale(5)
					n.Require(err)
					n.WaitUntil("the sale is paid", selectByAccountCount(n, 3*slotLength, 4*slotLength), func() bool {
						payment, err := phone.signSale(sale)
						if errors.Is(err, ErrNotSynchronized) {
							return false
						}
						n.Require(err)
						carried, err := seller.CarryForSale(sale, payment.Code)
						n.Require(err)
						return carried.Status == StatusConfirmed
					})
					n.ExpectSpent(0, 5)
				})
			})
		}
	}
}

func TestRestoredWalletBuysAfterOneCarriedCodeWhateverItsHistory(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		seller := n.connectPhone(1, lossless)
		n.addEntries(1000)
		buyer := n.restoreOffline()
		buyer.carryQuery(seller, buyer.SignBalanceCode)
		for range 2 {
			buyer.start().buy(seller)
		}
		if health := buyer.GetHealth(); health.IsTakingOver || health.IsReplaced || health.QueuedRows != 0 {
			n.t.Errorf("health is %+v, expected an active wallet without open rows", health)
		}
		n.ExpectSpent(0, 10)
	})
}

func TestReplacedPhoneSaysSoAndStops(t *testing.T) {
	runWithEachAccountCount(t, func(n *testNetwork) {
		lost, seller := n.connectPhone(0, lossless), n.connectPhone(1, lossless)
		code := lost.signCode("code", newOutput(1, 9), "")
		lost.pay("executed", newOutput(2, 100))
		n.WaitUntil("the payment executes", settleTimeout, func() bool { return len(n.ListExecuted(0)) == 1 })
		n.Require(lost.Close())
		lost.config.Offline = true
		lost.start().pay("queued", newOutput(2, 7))

		restored := n.restoreFromPhrase(0)
		n.Require(restored.TakeOver())
		n.WaitUntil("the takeover", selectByAccountCount(n, 4*slotLength, 5*slotLength), func() bool { return !restored.GetHealth().IsTakingOver })
		n.Require(restored.Close())
		seller.carry(code, StatusCancelled, recoveryTimeout)

		lost.restoreOnline(lost.config.Store).waitUntilReplaced()
		time.Sleep(settleTimeout)
		for range 2 {
			for key, expected := range map[string]Status{"executed": StatusConfirmed, "code": StatusDismissed, "queued": StatusDismissed} {
				if payment, _ := lost.waitForStatus(key, expected, 0); payment.Code != "" || payment.NeedsCode {
					n.t.Errorf("payment %q offers a code", key)
				}
			}
			_, payErr := lost.Pay(Order{Key: "new", Outputs: buildList(1, 1)})
			_, codeErr := lost.SignCode(Order{Key: "code", Outputs: []Output{newOutput(1, 9)}}, "")
			_, cancelErr := lost.Cancel("queued")
			_, carryErr := lost.Carry(seller.signCode("other", newOutput(2, 1), ""))
			_, saleErr := lost.NewSale(1)
			for _, err := range []error{payErr, codeErr, cancelErr, carryErr, saleErr, lost.TakeOver()} {
				n.expectError(err, ErrReplaced)
			}
			requestCount, packetCount := n.countRequests(), lost.GetHealth().Usage.PacketsSent
			time.Sleep(10 * slotLength)
			if health := lost.GetHealth(); n.countRequests() != requestCount || health.Usage.PacketsSent < packetCount+9 || health.Ready {
				n.t.Errorf("health is %+v after %d requests, expected only cover", health, n.countRequests()-requestCount)
			}
			lost.start()
		}
		n.ExpectSpent(0, 100)
	})
}

func TestReplacedPhoneLearnsThatItsLatePaymentIsVoid(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost := n.connectPhone(0, lossless)
		lost.payAndConfirm("before", newOutput(2, 1))
		successor := n.restoreFromPhrase(0)
		successor.payAndConfirm("takeover", newOutput(2, 2))
		lost.pay("late", newOutput(2, 21))
		payment, _ := lost.waitForStatus("late", StatusDismissed, recoveryTimeout)
		n.expectRows(payment, "dismissed/wallet_replaced")
		n.ExpectSpent(0, 3)
		successor.payAndConfirm("late", newOutput(2, 21))
		n.ExpectSpent(0, 24)
	})
}

// A copy of the files takes no number far ahead, so it closes none of the original's but those that it uses.
func TestCodeOfAReplacedWalletIsUnconfirmedWhileItCanExecute(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		original, seller := n.connectPhone(0, lossless), n.connectPhone(1, lossless)
		original.queryBalance()
		original.signCode("void", newOutput(1, 7), "")
		code := original.signCode("open", newOutput(1, 9), "")
		n.addEntries(1)
		n.Require(original.RequestBalance())
		original.waitForStatus("void", StatusDismissed, recoveryTimeout)
		original.waitForStatus("open", StatusUnconfirmed, 0)
		seller.carry(code, StatusConfirmed, recoveryTimeout)
		n.Require(original.RequestBalance())
		original.waitForStatus("open", StatusConfirmed, recoveryTimeout)
	})
}

func TestTakeoverWaitsForARandomOnlineTime(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const phoneCount = 12
		var phones []*testPhone
		for account := range uint32(phoneCount) {
			phones = append(phones, n.restoreFromPhrase(account))
		}
		countActive := func() int {
			return len(slices.DeleteFunc(slices.Clone(phones), func(phone *testPhone) bool { return phone.GetHealth().IsTakingOver }))
		}
		time.Sleep(6 * slotLength)
		if count := countActive(); count > phoneCount/2 {
			n.t.Errorf("%d of %d phones have taken over after a minute, expected about one in 60", count, phoneCount)
		}
		time.Sleep(maxSpread)
		for account, phone := range phones {
			if executed := n.ListExecuted(uint32(account)); len(executed) != 1 || len(phone.ListPayments())+len(phone.listStatuses("")) > 0 {
				n.t.Errorf("account %d has %d transactions, expected one takeover that is no payment", account, len(executed))
			}
		}
		if count := countActive(); count != phoneCount {
			n.t.Errorf("%d phones have taken over, expected %d", count, phoneCount)
		}
	})
}

func TestPendingTakeoverDelaysNoPaymentOfALaterSession(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.restoreFromPhrase(0).queryBalance()
		n.Require(phone.Close())
		time.Sleep(time.Hour)
		phone.start().pay("p", newOutput(1, 1))
		phone.waitForStatus("p", StatusConfirmed, 2*slotLength)
	})
}

func TestNewlyEnrolledWalletSendsNoTakeover(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.newPhone(0, lossless)
		phone.config.Credentials.Restored, phone.config.Credentials.IsSeedGenerated = true, true
		n.Require(phone.start().TakeOver())
		phone.settle((*Client).Pay, Order{Key: "list", Outputs: buildList(2, 1)})
		if executed := n.ListExecuted(0); len(executed) != 1 || executed[0].Sequence != 0 || executed[0].HasSince {
			n.t.Errorf("the transactions are %+v, expected one with number 0 and no Since", executed)
		}
	})
}

func TestCarriedTakeoverVoidsTheCodesOfTheLostPhone(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, restored, carrier := n.openOfflinePhone(0), n.restoreOffline(), n.connectPhone(1, lossless)
		lost.signUncarriedCodes(ledger.WindowSize)
		_, err := restored.SignTakeoverCode()
		n.expectError(err, ErrNotSynchronized)
		restored.carryQuery(carrier, restored.SignBalanceCode)
		code, err := restored.SignTakeoverCode()
		n.Require(err)
		if again, err := restored.start().SignTakeoverCode(); again != code || err != nil {
			n.t.Fatalf("the second call gave %q and %v, expected the first code", again, err)
		}
		carried := carrier.carry(code, StatusCancelled, settleTimeout)
		_, err = restored.AcceptReceiptCode(carried.ReceiptCode)
		if n.Require(err); !carried.IsTakeover || carried.Reason != "" || restored.start().GetHealth().IsTakingOver {
			n.t.Errorf("the carrier has %+v, expected a finished takeover", carried)
		}
		n.execute(lost.listSigned()...)
		n.expectSpentFinally(0)
	})
}

func TestRestoredWalletToleratesOnlyTheEntriesBeforeItsOwn(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		lost, restored, seller := n.connectPhone(0, lossless), n.restoreOffline(), n.connectPhone(1, lossless)
		restored.carryQuery(seller, restored.SignBalanceCode)
		lost.payAndConfirm("rent", newOutput(2, 100))
		restored.buy(seller)
		repeated := seller.carry(restored.signCode("rent", newOutput(2, 100), ""), StatusRejected, settleTimeout)
		payment, err := restored.AcceptReceiptCode(repeated.ReceiptCode)
		n.Require(err)
		n.expectRows(payment, "confirmed/already_paid")
		n.addEntries(1)
		restored.carryQuery(seller, restored.SignBalanceCode)
		restored.waitUntilReplaced()
		n.ExpectSpent(0, 105)
	})
}

func TestOfTwoRestoredWalletsAtMostOneStaysActive(t *testing.T) {
	runNetwork(t, 1, nil, func(n *testNetwork) {
		phones := []*testPhone{n.restoreFromPhrase(0), n.restoreFromPhrase(0)}
		for _, phone := range phones {
			phone.pay("shared", newOutput(1, 7))
		}
		n.expectSpentFinally(7)
		if !phones[0].queryBalance().GetHealth().IsReplaced && !phones[1].queryBalance().GetHealth().IsReplaced {
			n.t.Error("both wallets are active")
		}
	})
}

func TestCodesBeyondTheLimitNeedAProof(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.pay("rent", newOutput(2, 50))
		phone.signUncarriedCodes(ledger.WindowSize)
		_, err := phone.SignCode(Order{Key: "late", Outputs: buildList(1, 1)}, "")
		n.expectError(err, ErrNotSynchronized)
		_, err = phone.GetPayment("late")
		n.expectError(err, ErrUnknownPayment)
		// Only the wallet's unused codes keep the queued payment beyond the limit.
		phone.restoreOnline(phone.config.Store).waitForStatus("rent", StatusConfirmed, settleTimeout)
		phone.signCode("late", newOutput(10, 1), "")
		n.ExpectSpent(0, 50)
	})
}

// The backup has both orders queued, and the ledger has forgotten that the original paid them.
func TestStaleCopyPaysNothingThatTheLedgerHasForgotten(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.pay("paid", newOutput(2, 100))
		phone.pay("cancelled", newOutput(2, 7))
		backup := phone.copyStore()
		phone.signCode("uncarried", newOutput(1, 9), "")
		phone.restoreOnline(phone.config.Store).waitForStatus("cancelled", StatusConfirmed, recoveryTimeout)
		n.Require(phone.Close())
		n.dropOrderRecords()

		phone.restoreOnline(backup).requestCancel("cancelled")
		phone.waitUntilReplaced()
		n.expectSpentFinally(107)
		for _, payment := range phone.ListPayments() { // Whichever leaves first stops the wallet, too far behind to read its outcome.
			expected := "unconfirmed"
			if payment.Rows[0].TransactionID == "" {
				expected = "dismissed/wallet_replaced"
			}
			n.expectRows(payment, expected)
		}
	})
}

// The original has signed "bread" with sequence number 1, and the copy with uncarriedCount.
func TestReceiptOfAnotherCopysCodeStopsTheCopy(t *testing.T) {
	for uncarriedCount, expected := range map[int]error{0: ErrReplaced, 1: nil, 3: ErrReplaced} {
		t.Run(fmt.Sprint(uncarriedCount), func(t *testing.T) {
			runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
				buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
				backup := buyer.copyStore()
				buyer.acceptReceipt(seller.carry(buyer.signCode("tea", newOutput(1, 3), ""), StatusConfirmed, settleTimeout))
				paid := seller.carry(buyer.signCode("bread", newOutput(1, 5), ""), StatusConfirmed, settleTimeout)

				buyer.restore(backup).signUncarriedCodes(uncarriedCount)
				buyer.signCode("bread", newOutput(1, 5), "")
				ownCode := buyer.listSigned()[uncarriedCount]
				_, err := buyer.AcceptReceiptCode(paid.ReceiptCode)
				if n.expectError(err, expected); buyer.hasStatus("bread", StatusConfirmed) != (expected == nil) {
					n.t.Errorf("the payments are %+v, expected an outcome only for equal bytes", buyer.ListPayments())
				}
				n.execute(ownCode)
				n.expectSpentFinally(8)
			})
		})
	}
}

func TestBackupFromBeforeARosterChangeAcceptsAReceiptAfterABalanceQuery(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, seller := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		backup := buyer.copyStore()
		n.Update(func() {
			member := n.Chain.Directory.Roster.Members[2]
			member.Stake++
			n.Actions.Change = n.Chain.Approve(n.t, chain.RosterChange{Epoch: n.Chain.Directory.Roster.Epoch, Upsert: []chain.Member{member}})
		})
		time.Sleep(3 * slotLength)
		buyer.carryQuery(seller, buyer.SignBalanceCode)
		paid := seller.carry(buyer.signCode("bread", newOutput(1, 5), ""), StatusConfirmed, settleTimeout)

		buyer.restore(backup).signCode("bread", newOutput(1, 5), "")
		_, err := buyer.AcceptReceiptCode(paid.ReceiptCode)
		n.expectError(err, ErrNotSynchronized)
		buyer.carryQuery(seller, buyer.SignBalanceCode)
		buyer.acceptReceipt(paid)
		n.ExpectSpent(0, 5)
	})
}
