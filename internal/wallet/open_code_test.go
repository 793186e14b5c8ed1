package wallet

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
)

// corruptSignature keeps the transaction's ID, so that the code stays open until its genuine form is scanned.
func corruptSignature(code string) string {
	payload := must(textcode.Decode(client.PaymentCodePrefix, code, 0))
	payload[len(payload)-16] ^= 1
	return textcode.Encode(client.PaymentCodePrefix, payload)
}

// A buyer's valid code has no outcome when a second code of that buyer is rejected. That rejection is final for the
// sale, so the first code gets it too.
func TestFailedCodeDoesNotHideAnOpenCodeOfItsBuyer(t *testing.T) {
	for name, hasFailedCode := range map[string]bool{"control": false, "failed code": true} {
		t.Run(name, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(0)
				buyer, seller := openSession(t, config, true), openSeller(t, n, 0)
				config.Store = new(client.MemoryStore)
				backup, sale := openSession(t, config, true), must(seller.CreateSale(0))
				code := must(buyer.Pay(must(ParseOrder(testCurrency, sale.Request, "0.05")))).Code
				id := must(seller.Collect(sale.ID, corruptSignature(code))).Carried.ID
				if hasFailedCode {
					signSaleCode(backup, must(seller.CreateSale(1))) // This takes the sequence number of code.
					excessive := must(backup.Pay(must(ParseOrder(testCurrency, sale.Request, "1000000000"))))
					// Collect refuses a second amount, but an earlier release may have stored one.
					request := client.Sale{ID: sale.ID, Recipient: client.AccountFromIndex(1)}
					failedID := must(seller.Client.CarryForSale(request, excessive.Code)).ID
					n.WaitUntil("the rejection", func() bool {
						return must(seller.Client.GetCarried(failedID)).Status == client.StatusRejected
					})
				}
				if collected := must(seller.Collect(sale.ID, code)); !collected.IsOpen() || collected.Carried.ID != id {
					t.Errorf("the sale has the notice %+v, expected the open code",
						seller.GetOverview().DescribeSale(collected))
				}
				n.WaitUntil("the outcome", func() bool { return !must(seller.GetSale(sale.ID)).IsOpen() })
				if final := must(seller.GetSale(sale.ID)); final.IsPaid == hasFailedCode {
					t.Errorf("the sale has the notice %+v", seller.GetOverview().DescribeSale(final))
				}
			})
		})
	}
}

// The buyer sent a code directly, and then made other payments. Its proof takes longer than that of a void code.
func TestVoidCodeDoesNotHideAnOlderPaymentOfItsSale(t *testing.T) {
	t.Parallel()
	for _, laterCount := range []int{0, 12} {
		t.Run(fmt.Sprint(laterCount, " later payments"), func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(0)
				buyer, seller := openSession(t, config, false), openSeller(t, n, 0)
				n.QueryBalance(buyer.Client.(*client.Client))
				sale := must(seller.CreateSale(5))
				payment := signSaleCode(buyer, sale)
				waitForOutcome(n, buyer, must(buyer.SendDirectly(payment.Key)).Key)
				config.Store = new(client.MemoryStore)
				backup := openSession(t, config, true)
				for index := range laterCount {
					n.ConfirmPayment(buyer.Client.(*client.Client), fmt.Sprint("later", index), 2, 1)
					signSaleCode(backup, must(seller.CreateSale(1)))
				}
				must(seller.Collect(sale.ID, payment.Code))
				must(seller.Collect(sale.ID, signSaleCode(backup, sale).Code))
				n.WaitUntil("the outcome", func() bool {
					sale = must(seller.GetSale(sale.ID))
					return !sale.IsOpen()
				})
				if !sale.IsPaid {
					t.Errorf("the notice is %+v, expected a paid sale", seller.GetOverview().DescribeSale(sale))
				}
			})
		})
	}
}
