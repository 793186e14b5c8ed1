package client

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// executeUninferableCodes signs and executes codeCount rejected codes, whose outcomes only a history scan proves.
func (p *testPhone) executeUninferableCodes(codeCount int) {
	for number := range codeCount {
		p.signCode(fmt.Sprint(number), newOutput(accountCount, 1), "")
	}
	p.n.execute(p.listSigned()...)
	p.config.Offline = false
}

func TestHistoryScanResumesAcrossSessionsOf30Seconds(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const codeCount, maxSessionCount = 60, 17
		phone := n.openOfflinePhone(0)
		phone.config.HistoryLimit = 2 * codeCount
		phone.executeUninferableCodes(codeCount)
		n.Require(phone.start().RequestBalance())
		for session := range maxSessionCount {
			time.Sleep(3 * slotLength)
			phone.pay(fmt.Sprint("session-", session), newOutput(1, 1))
			phone.start()
		}
		phone.waitForStatus("0", StatusRejected, 0)
		files, err := phone.ExportReceipts("0")
		n.Require(err)
		_, err = n.network.VerifyReceipt(files[0])
		n.Require(err)
		phone.waitForStatus(fmt.Sprint("session-", maxSessionCount-1), StatusConfirmed, recoveryTimeout)
		n.ExpectSpent(0, maxSessionCount)
		if records, _ := phone.config.Store.Load(); records["scan"] != nil {
			n.t.Error("the record of the finished scan is still stored")
		}
	})
}

func TestBackupThatResumesAScanPaysNothingAgain(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.executeUninferableCodes(12)
		n.Require(phone.start().RequestBalance())
		n.WaitUntil("the scan has started", recoveryTimeout, func() bool {
			return readWallet(phone, func(w *wallet) bool { return w.scanner.scan != nil })
		})
		phone.signCode("uncarried", newOutput(1, 5), "")
		phone.pay("queued", newOutput(2, 100))
		backup := phone.copyStore()
		phone.signCode("gap", newOutput(1, 6), "")
		phone.waitForStatus("queued", StatusConfirmed, recoveryTimeout)
		phone.restore(backup).waitForStatus("queued", StatusConfirmed, recoveryTimeout)
		n.ExpectSpent(0, 100)
	})
}

// reopenUntil runs sessions that each send one packet and get its reply, until condition holds.
func (p *testPhone) reopenUntil(description string, maxSessionCount int, condition func() bool) {
	p.n.t.Helper()
	p.config.Offline = false
	p.n.AdvanceToOffset(6 * time.Second)
	for session := 0; !condition(); session++ {
		if session == maxSessionCount {
			p.n.t.Fatalf("%d sessions of one packet ended before %s", maxSessionCount, description)
		}
		p.start()
		time.Sleep(slotLength)
	}
}

func (p *testPhone) hasStatus(key string, expected Status) bool {
	payment, err := p.GetPayment(key)
	p.n.Require(err)
	return payment.Status == expected
}

func (p *testPhone) isCarriedConfirmed(id string) bool {
	carried, err := p.GetCarried(id)
	p.n.Require(err)
	return carried.Status == StatusConfirmed
}

func (n *testNetwork) executeCancels(account uint32, firstSequence, count uint64) {
	for sequence := range count {
		n.execute(n.signAs(account, ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: firstSequence + sequence}))
	}
}

func TestQueuedPaymentConfirmsInOneSessionOfOnePacket(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		time.Sleep(2 * slotLength)
		phone.pay("first", newOutput(1, 5))
		orderCount := 0
		phone.reopenUntil("the payment is confirmed", 1, func() bool {
			orderCount++
			phone.pay(fmt.Sprint(orderCount), newOutput(1, 1))
			return phone.hasStatus("first", StatusConfirmed)
		})
	})
}

func TestRowsThatAReplyUnblocksLeaveTwoPacketsAfterTheQuery(t *testing.T) {
	runWithEachAccountCount(t, func(n *testNetwork) {
		time.Sleep(2 * slotLength)
		phone := n.restoreFromPhrase(0)
		phone.pay("queued", newOutput(1, 5))
		phone.waitForStatus("queued", StatusConfirmed, settleTimeout)
		queryCount := selectByAccountCount(n, 2, 3)
		n.Update(func() {
			if len(n.Requests) != queryCount+1 || slices.IndexFunc(n.Requests, func(r ledger.Request) bool { return r.Query == nil }) != queryCount {
				n.t.Errorf("requests are %+v, expected %d queries and a submission", n.Requests, queryCount)
			}
		})
	})
}

func TestOldRejectionIsProvenInSessionsOfOnePacket(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.signCode("rejected", newOutput(accountCount, 1), "")
		phone.signCode("later", newOutput(accountCount, 1), "")
		for _, transaction := range phone.listSigned() {
			n.execute(transaction)
		}
		for number := range 20 {
			phone.signCode(fmt.Sprint(number), newOutput(1, 1), "")
			n.execute(phone.listSigned()[2+number])
		}
		phone.start().sendDirectly("rejected") // An earlier call would be followed by an outage.
		phone.reopenUntil("the rejection is proven", 14, func() bool { return phone.hasStatus("rejected", StatusRejected) })
	})
}

func TestIdleWalletStopsAScanThatNoExitAnswers(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.executeUninferableCodes(12)
		n.dropPageAnswers()
		n.Require(phone.start().RequestBalance())
		time.Sleep(recoveryTimeout)
		n.Update(func() { n.Requests = nil })
		phone.start()
		time.Sleep(settleTimeout)
		n.Update(func() {
			if len(n.Requests) > 0 {
				n.t.Errorf("exits received %d requests after the scan had timed out, expected none", len(n.Requests))
			}
		})
	})
}

func TestCarrierPagesBackInSessionsOfOnePacket(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		buyer, carrier := n.openOfflinePhone(0), n.openOfflinePhone(1)
		carried, err := carrier.Carry(buyer.signCode("p", newOutput(1, 5), ""))
		n.Require(err)
		n.execute(buyer.listSigned()...)
		n.executeCancels(0, 1, 40)
		carrier.reopenUntil("the code is confirmed", 7, func() bool { return carrier.isCarriedConfirmed(carried.ID) })
		buyer.acceptReceipt(carrier.carry(buyer.signCode("p", newOutput(1, 5), ""), StatusConfirmed, 0))
		records, _ := carrier.config.Store.Load()
		for key := range records {
			if strings.HasPrefix(key, "carried-scan/") {
				n.t.Errorf("record %q of the finished scan is still stored", key)
			}
		}
	})
}

func TestVoidCodeDoesNotTakeEverySessionOfOnePacket(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		carrier := n.openOfflinePhone(9)
		time.Sleep(2 * slotLength)
		n.executeCancels(0, 2*ledger.WindowSize, 1)
		var carried Carried
		for account := range uint32(2) {
			var err error
			carried, err = carrier.Carry(n.openOfflinePhone(account).signCode("p", newOutput(9, 5), ""))
			n.Require(err)
		}
		carrier.reopenUntil("the second code is confirmed", 2, func() bool { return carrier.isCarriedConfirmed(carried.ID) })
	})
}

func TestCodeWaitsOnePacketForTheCarriersOwnPayment(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		seller := n.openOfflinePhone(1)
		time.Sleep(2 * slotLength)
		seller.pay("own", newOutput(2, 1))
		seller.config.Offline = false
		n.AdvanceToOffset(6 * time.Second)
		seller.start().carry(n.openOfflinePhone(0).signCode("p", newOutput(1, 5), ""), StatusConfirmed, 2*slotLength)
	})
}
