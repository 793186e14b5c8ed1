package wallet

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The page of an open sale calls WatchSale once a second. The wallet balance command waits for QueryPending to end.
func TestKnownIssueWatchedSaleOfABusyShopKeepsTheBalancePending(t *testing.T) {
	runShop(t, 0, func(s *testShop) {
		const warmUpSeconds, totalSeconds = 100, 400
		sale := must(s.seller.CreateSale(77))
		violation := fmt.Errorf("QueryPending stayed set for %d s", totalSeconds-warmUpSeconds)
		for second := range totalSeconds {
			if second%10 == 0 {
				must(s.buyer.Pay(Order{Key: fmt.Sprint(second), Outputs: []ledger.Output{{Recipient: 1, Amount: 1}}}))
			}
			must(s.seller.WatchSale(sale))
			time.Sleep(time.Second)
			if second >= warmUpSeconds && !s.seller.Client.GetBalance().QueryPending {
				violation = nil
			}
		}
		if count := len(s.seller.Client.ListIncoming()); count < 30 {
			s.t.Fatalf("the seller has read %d payments, expected at least 30", count)
		}
		knownissue.ExpectFailure(s.t, violation)
	})
}
