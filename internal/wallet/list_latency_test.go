package wallet

import (
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
)

// A list waits for a proof of the account. One that has had its proof must not wait for those of later lists.
func TestLaterListsDoNotDelayAnEarlierOne(t *testing.T) {
	t.Parallel()
	const slotCount, maxLatencySlots = 12, 5
	for _, periodSlots := range []int{1, 2, slotCount} {
		t.Run(fmt.Sprint(periodSlots), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				payer := openSession(t, n.GetPhoneConfig(0), false)
				n.QueryBalance(payer.Client.(*client.Client))
				for slot := range slotCount {
					if slot%periodSlots == 0 {
						list := buildListOrder(fmt.Sprint(slot), 1, 2)
						list.IsRepeat = true
						must(payer.Pay(list))
					}
					earlier, err := payer.Client.GetPayment(fmt.Sprint(slot - maxLatencySlots))
					if err == nil && earlier.Status != client.StatusConfirmed {
						t.Fatalf("list %s is %s after %d slots", earlier.Key, earlier.Status, maxLatencySlots)
					}
					time.Sleep(10 * time.Second) // One slot on the simulated clock.
				}
			})
		})
	}
}
