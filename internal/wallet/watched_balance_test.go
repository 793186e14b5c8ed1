package wallet

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// The page of an open sale calls WatchSale once a second, here always just before the balance command polls.
func TestBalanceOfABusyShopIsAnsweredWhileASaleIsWatched(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		const warmUpSeconds, totalSeconds, timeoutSeconds = 100, 400, 90
		sale := must(s.seller.CreateSale(77))
		var first Reply
		answerSecond, hasQueryEnded := totalSeconds, false
		for second := range totalSeconds {
			if second%10 == 0 {
				must(s.buyer.Pay(Order{Key: fmt.Sprint(second), Outputs: []ledger.Output{{Recipient: 1, Amount: 1}}}))
			}
			must(s.seller.WatchSale(sale))
			if second == warmUpSeconds {
				first = must(s.seller.executeCommand(Command{Action: ActionRefresh}))
			} else if reply := must(s.seller.executeCommand(Command{})); second > warmUpSeconds && reply.HasAnswered(&first) {
				answerSecond = min(answerSecond, second)
			}
			time.Sleep(time.Second)
			hasQueryEnded = hasQueryEnded || second >= warmUpSeconds && !s.seller.Client.GetBalance().QueryPending
		}
		if count := len(s.seller.Client.ListIncoming()); count < 30 {
			s.t.Fatalf("the seller has read %d payments, expected at least 30", count)
		}
		if !hasQueryEnded || answerSecond > warmUpSeconds+timeoutSeconds {
			s.t.Errorf("a query has ended: %t; the command is answered after %d s", hasQueryEnded, answerSecond-warmUpSeconds)
		}
	})
}
