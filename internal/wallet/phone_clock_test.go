package wallet

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// createSkewedSale is CreateSale on a phone whose clock is ahead by skew. The wallet must have no other sale.
func createSkewedSale(n *phonenet.Network, seller *Session, skew time.Duration) Sale {
	sale := must(seller.CreateSale(5))
	n.Require(seller.updateState(func(state *localState) {
		record := &state.Sales[0]
		record.PhoneTime = record.PhoneTime.Add(skew)
		if seller.IsOffline {
			record.CreatedAt = record.CreatedAt.Add(skew)
		}
	}))
	return sale
}

// Every validator is honest. The payment with index 0 precedes the sale by 5 minutes, and that with index 1 follows it.
func TestOldPaymentIsNoArrivalWhateverTimeThePhoneHas(t *testing.T) {
	for name, c := range map[string]struct {
		skew          time.Duration
		beginsOffline bool
	}{
		"control":             {0, true},
		"slow clock, offline": {-time.Hour, true},
		"slow clock, online":  {-time.Hour, false},
		"fast clock, online":  {time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				config, output := buildPhoneConfig(n, 1), ledger.Output{Recipient: 1, Amount: 5}
				config.WallClock = func() time.Time { return time.Now().Add(c.skew) }
				buyer, seller := openSession(t, buildPhoneConfig(n, 0), false), openSession(t, config, false)
				waitForIncoming(n, seller, 0)
				n.Require(seller.Client.Close())
				time.Sleep(4 * phonenet.SlotLength)
				payDirectly(n, buyer, "old", output)
				time.Sleep(5 * time.Minute)

				seller = openSession(t, config, c.beginsOffline)
				time.Sleep(2 * phonenet.SlotLength)
				sale := createSkewedSale(n, seller, c.skew)
				n.Require(seller.Client.Close())
				seller = openSession(t, config, false)
				waitForIncoming(n, seller, 1)
				if _, err := seller.CloseSale(sale.ID, ledger.FormatAccount(0)); GetErrorKind(err) != KindNoArrival {
					t.Fatalf("accepting the old payment has the error %v, expected %s", err, KindNoArrival)
				}

				payDirectly(n, openSession(t, buildPhoneConfig(n, 2), false), "new", output)
				waitForIncoming(n, seller, 2)
				var indexes []uint64
				for _, arrival := range must(seller.GetSale(sale.ID)).Arrivals {
					indexes = append(indexes, arrival.Index)
				}
				if !slices.Equal(indexes, []uint64{1}) {
					t.Errorf("the arrivals have the indexes %v, expected only 1", indexes)
				}
				if !must(seller.CloseSale(sale.ID, ledger.FormatAccount(2))).IsPaid {
					t.Error("the sale is not paid after it accepted the new payment")
				}
			})
		})
	}
}
