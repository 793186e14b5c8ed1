package wallet

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A buyer sends a code of 5 directly, and the seller accepts that payment for another sale. The buyer's backup then
// signs a code of 7 for the first sale. The seller collects the codes of amounts, in that order.
func TestSpentCodeDoesNotHideANewPaymentOfItsSale(t *testing.T) {
	t.Parallel()
	for _, amounts := range [][]uint64{{7}, {5, 7}, {7, 5}} {
		t.Run(fmt.Sprint(amounts), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(0)
				buyer, seller := openSession(t, config, false), openSeller(t, n, 0)
				config.Store = new(client.MemoryStore)
				backup := openSession(t, config, true)
				sale, other := must(seller.CreateSale(0)), must(seller.CreateSale(5))
				spent := signUntaggedCode(buyer, sale)
				waitForOutcome(n, buyer, must(buyer.SendDirectly(spent.Key)).Key)
				waitForIncomingCount(n, seller, 1)
				must(seller.CloseSale(other.ID, ledger.FormatAccount(0)))
				signSaleCode(backup, must(seller.CreateSale(1))) // This takes the sequence number of spent.
				unspent := must(backup.Pay(must(ParseOrder(testCurrency, sale.Request, "0.07"))))
				codes := map[uint64]string{5: spent.Code, 7: unspent.Code}
				for index, amount := range amounts {
					code, id := codes[amount], must(seller.Client.InspectCode(codes[amount])).ID
					if amount == 7 && index < len(amounts)-1 { // It stays open until the last Collect.
						must(seller.Collect(sale.ID, corruptSignature(code)))
						continue
					}
					must(seller.Collect(sale.ID, code))
					n.WaitUntil("the confirmation", func() bool {
						return must(seller.Client.GetCarried(id)).Status == client.StatusConfirmed
					})
				}
				if amounts[len(amounts)-1] == 5 {
					notice := seller.GetOverview().DescribeSale(must(seller.Collect(sale.ID, spent.Code)))
					if notice.Label != "Waiting" {
						t.Errorf("the notice is %+v, expected that of the open code", notice)
					}
				}
				must(seller.Collect(sale.ID, unspent.Code))
				n.WaitUntil("the outcome", func() bool {
					sale = must(seller.GetSale(sale.ID))
					return !sale.IsOpen()
				})
				if !sale.IsPaid || sale.GetAmount() != 7 {
					t.Errorf("the sale has the amount %d and the notice %+v, expected a paid sale of 7",
						sale.GetAmount(), seller.GetOverview().DescribeSale(sale))
				}
			})
		})
	}
}
