package client

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/internal/ledger"
)

// The unexplained entry is another copy's, and could also be that of the payment that this phone is sending.
func TestUnstartedListWaitsForAnEntryThatMayBeItsWalletsOwn(t *testing.T) {
	for _, isSending := range []bool{false, true} {
		for _, lostCount := range []int{0, 3} {
			t.Run(fmt.Sprintf("isSending=%t,lostCount=%d", isSending, lostCount), func(t *testing.T) {
				runNetwork(t, 1, useShortDelays, func(n *testNetwork) {
					phone := n.connectPhone(0, lossless)
					secondPhone := phone.copyStore()
					phone.signCode("code", newOutput(1, 5), "")
					phone.payList("list")
					n.WaitUntil("the list is checked", recoveryTimeout, func() bool {
						return readWallet(phone, func(w *wallet) bool { return !w.book.NeedsCheck })
					})
					if isSending {
						phone.sendDirectly("code")
					}
					phone.payListFromCopy(secondPhone)

					carrier := n.connectPhone(1, lossless)
					phone.config.Offline = true
					phone.start()
					phone.carryQuery(carrier, phone.SignBalanceCode)
					phone.config.Offline = false
					answerCount := 0
					n.Update(func() {
						n.RewriteAnswer = func(_ ledger.Request, answer []byte) []byte {
							if answerCount++; answerCount <= lostCount {
								return nil
							}
							return answer
						}
					})
					phone.start().requireListIsHeld("list")
				})
			})
		}
	}
}
