package wallet

import (
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Each of two sales is paid directly before the next begins, and the seller accepts both payments afterwards.
func TestSaleTakesTheSelectedArrival(t *testing.T) {
	for name, c := range map[string]struct {
		secondPayer              uint32
		saleAmount, secondAmount uint64
	}{
		"control":               {2, 5, 5},
		"one payer":             {0, 5, 5},
		"one payer, any amount": {0, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			phonenet.Run(t, 1, phonenet.UseShortDelays, func(t *testing.T, n *phonenet.Network) {
				seller := openSession(t, buildPhoneConfig(n, 1), false)
				buyers := map[uint32]*Session{
					0: openSession(t, buildPhoneConfig(n, 0), false), 2: openSession(t, buildPhoneConfig(n, 2), false),
				}
				waitForIncoming(n, seller, 0)
				first := must(seller.CreateSale(c.saleAmount))
				payDirectly(n, buyers[0], "first", ledger.Output{Recipient: 1, Amount: 5})
				time.Sleep(time.Minute)
				second := must(seller.CreateSale(c.saleAmount))
				payDirectly(n, buyers[c.secondPayer], "second", ledger.Output{Recipient: 1, Amount: c.secondAmount})
				waitForIncoming(n, seller, 2)

				if c.secondPayer == 0 {
					_, err := seller.CloseSale(first.ID, ledger.FormatAccount(0))
					requireKind(t, err, KindInvalidArgument)
					if !strings.Contains(err.Error(), "arrival-0, arrival-1") {
						t.Errorf("an account with two payments has the error %q, expected both IDs", err)
					}
				}
				for index, id := range []string{first.ID, second.ID} {
					arrivals := must(seller.GetSale(id)).Arrivals
					if len(arrivals) != 2-index {
						t.Fatalf("sale %d has %d arrivals, expected %d", index, len(arrivals), 2-index)
					}
					selected := arrivals[len(arrivals)-1]
					if accepted := must(seller.CloseSale(id, selected.ID)).Accepted; accepted.Index != selected.Index {
						t.Errorf("sale %d took the payment with index %d, expected %d", index, accepted.Index, selected.Index)
					}
				}
			})
		})
	}
}
