package wallet

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// openWithReplacedKey returns an offline wallet whose key is not its account's, so its codes never get an outcome.
func openWithReplacedKey(t *testing.T, config client.Config) *Session {
	config.Credentials.AccountSeed[0] ^= 1
	config.Store = new(client.MemoryStore)
	return openSession(t, config, true)
}

func listPaidSaleIDs(seller *Session) (ids []string) {
	for _, sale := range seller.ListSales() {
		if sale.IsPaid {
			ids = append(ids, sale.ID)
		}
	}
	return ids
}

// The first buyer's code gets no outcome, and a further buyer pays. The seller then discards the first code.
func TestFurtherBuyerDoesNotPayTheSaleOfADiscardedCode(t *testing.T) {
	for name, isDiscarded := range map[string]bool{"control": false, "discarded": true} {
		t.Run(name, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(1)
				seller, firstBuyer := openSession(t, config, false), openWithReplacedKey(t, n.GetPhoneConfig(0))
				sale := must(seller.CreateSale(5))
				invalidCode := must(seller.Collect(sale.ID, signSaleCode(firstBuyer, sale).Code)).Carried
				furtherCode := signSaleCode(openSession(t, n.GetPhoneConfig(2), true), sale).Code
				further := must(seller.CollectFromFurtherBuyer(furtherCode))
				n.WaitUntil("the further payment", func() bool { return must(seller.GetSale(further.ID)).IsPaid })
				if isDiscarded {
					requireNoError(t, seller.DiscardCarried(invalidCode.ID))
				}
				requireNoError(t, seller.Client.Close())
				seller = openSession(t, config, false)
				if ids := listPaidSaleIDs(seller); !slices.Equal(ids, []string{further.ID}) {
					t.Fatalf("the paid sales are %v, expected only %s", ids, further.ID)
				}
				if !isDiscarded {
					return
				}

				n.ConfirmPayment(n.OpenPhone(0), "direct", 1, 5)
				waitForIncomingCount(n, seller, 2)
				must(seller.CloseSale(sale.ID, ledger.FormatAccount(0)))
				if ids := listPaidSaleIDs(seller); !slices.Equal(ids, []string{sale.ID, further.ID}) {
					t.Errorf("the paid sales are %v, expected %s and %s", ids, sale.ID, further.ID)
				}
			})
		})
	}
}

// The first buyer's code is rejected, so Collect takes another buyer's without a confirmation.
func TestCollectReturnsTheSaleOfTheBuyerAfterARejectedCode(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		seller := openSession(t, n.GetPhoneConfig(1), false)
		sale := must(seller.CreateSale(0))
		signAmount := func(account uint32, amountText string) string {
			buyer := openSession(t, n.GetPhoneConfig(account), true)
			return must(buyer.Pay(must(ParseOrder(testCurrency, sale.Request, amountText)))).Code
		}
		if !collectAndWait(n, seller, sale, signAmount(0, "1000000000")).hasFailedCode() {
			t.Fatal("the code that exceeds its balance is not rejected")
		}
		further := must(seller.Collect(sale.ID, signAmount(2, "0.05")))
		n.WaitUntil("the further payment", func() bool { return must(seller.GetSale(further.ID)).IsPaid })
		if must(seller.GetSale(sale.ID)).IsPaid {
			t.Errorf("sale %s is paid, expected only %s", sale.ID, further.ID)
		}
	})
}
