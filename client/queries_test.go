package client

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

func TestRequestDuringAReadingListsTheNewestPayment(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		payer, seller := n.connectPhone(0, lossless), n.connectPhone(1, lossless)
		const olderCount = 60
		for index := range olderCount {
			payer.payAndConfirm(fmt.Sprint(index), newOutput(1, 1))
		}
		isReading := func() bool {
			return readWallet(seller, func(w *wallet) bool { return w.reader.incomingCursor != nil })
		}
		n.Require(seller.RequestIncoming())
		n.WaitUntil("the reading has its statement", time.Minute, isReading)
		payer.payAndConfirm("newest", newOutput(1, 7))
		if !isReading() {
			n.t.Fatal("the first reading has ended, expected it to need more pages")
		}
		n.Require(seller.RequestIncoming())
		n.WaitUntil("the request is answered", 10*time.Minute, func() bool { return !seller.GetBalance().QueryPending })
		if newest := seller.ListIncoming()[0]; newest.Amount != 7 {
			n.t.Errorf("the newest incoming payment is %+v, expected the amount 7", newest)
		}
	})
}

// One delay in 360 is shorter than a slot.
func TestBalanceRequestOfAnOutageIsDelayed(t *testing.T) {
	runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
		var phones []*testPhone
		for account := range uint32(5) {
			phones = append(phones, n.connectPhone(account, lossless))
		}
		for _, phone := range phones {
			n.Update(func() { phone.socket.IsOffline = true })
			n.Require(phone.RequestIncoming())
		}
		time.Sleep(maxSpread)
		queriedAccounts := map[uint32]bool{}
		n.Update(func() {
			n.RewriteAnswer = func(request ledger.Request, answer []byte) []byte {
				if request.Query != nil {
					queriedAccounts[request.Query.Account] = true
				}
				return answer
			}
		})
		for _, phone := range phones {
			n.Update(func() { phone.socket.IsOffline = false })
			n.WaitUntil("the phone is connected", 5*time.Minute, func() bool { return phone.GetHealth().Connected })
			time.Sleep(4 * slotLength)
		}
		var promptCount int
		if n.Update(func() { promptCount = len(queriedAccounts) }); promptCount == len(phones) {
			n.t.Errorf("all %d queries left at the reconnection", promptCount)
		}
		n.Require(phones[0].RequestBalance())
		n.WaitUntil("a new request is answered", 6*slotLength, func() bool { return !phones[0].GetBalance().QueryPending })
		for _, phone := range phones {
			n.WaitUntil("the delayed request is answered", maxSpread+time.Minute, func() bool { return !phone.GetBalance().QueryPending })
		}
	})
}
