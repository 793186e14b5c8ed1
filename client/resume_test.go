package client

import (
	"fmt"
	"testing"
	"time"
)

// executeUninferableCodes signs and executes codeCount rejected codes, whose outcomes only a history scan proves.
func (p *testPhone) executeUninferableCodes(codeCount int) {
	for number := range codeCount {
		p.signCode(fmt.Sprint(number), Output{accountCount, 1}, "")
	}
	p.n.execute(p.listSigned()...)
	p.config.Offline = false
}

func TestHistoryScanResumesAcrossSessionsOf30Seconds(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		const codeCount, maxSessionCount = 60, 12
		phone := n.openOfflinePhone(0)
		phone.config.HistoryLimit = 2 * codeCount
		phone.executeUninferableCodes(codeCount)
		n.require(phone.start().RequestBalance())
		for session := range maxSessionCount {
			// The next session loads this payment, and must check the account before it signs.
			time.Sleep(3 * slotLength)
			phone.pay(fmt.Sprint("session-", session), Output{1, 1})
			phone.start()
		}
		phone.waitForStatus("0", StatusRejected, 0)
		files, err := phone.ExportReceipts("0")
		n.require(err)
		_, err = n.network.VerifyReceipt(files[0])
		n.require(err)
		phone.waitForStatus(fmt.Sprint("session-", maxSessionCount-1), StatusConfirmed, recoveryTimeout)
		n.expectSpent(0, maxSessionCount)
		if records, _ := phone.config.Store.Load(); records["scan"] != nil {
			n.t.Error("the record of the finished scan is still stored")
		}
	})
}

func TestResumedScanDoesNotReplaceTheAccountCheck(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		phone := n.openOfflinePhone(0)
		phone.executeUninferableCodes(12)
		n.require(phone.start().RequestBalance())
		n.waitUntil("the scan has started", recoveryTimeout, func() bool {
			return readWallet(phone, func(w *wallet) bool { return w.queries.scan != nil })
		})
		phone.signCode("uncarried", Output{1, 5}, "")
		phone.pay("queued", Output{2, 100})
		backup := phone.copyStore()
		phone.signCode("gap", Output{1, 6}, "")
		phone.waitForStatus("queued", StatusConfirmed, recoveryTimeout)
		phone.restore(backup).waitForStatus("queued", StatusConfirmed, recoveryTimeout)
		n.expectSpent(0, 100)
	})
}
