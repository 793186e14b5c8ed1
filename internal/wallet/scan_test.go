package wallet

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A buyer has paid a sale of any amount, and shows a code for it. Scan carries the code only for its receipt.
func TestScanTakesNoSecondPaymentForAPaidSale(t *testing.T) {
	t.Parallel()
	type shop struct {
		*inprocess.Network
		buyer, backup, seller *Session
		sale                  Sale
	}
	signAmount := func(buyer *Session, sale Sale, amountText string) client.Payment {
		return must(buyer.Pay(must(ParseOrder(testCurrency, sale.Request, amountText))))
	}
	acceptArrival := func(s shop) {
		waitForIncomingCount(s.Network, s.seller, 1)
		must(s.seller.CloseSale(s.sale.ID, ledger.FormatAccount(0)))
	}
	signWithBackup := func(s shop, amountText string) string {
		collectAndWait(s.Network, s.seller, s.sale, signAmount(s.buyer, s.sale, "0.05").Code)
		signSaleCode(s.backup, must(s.seller.CreateSale(1))) // This takes the used sequence number.
		return signAmount(s.backup, s.sale, amountText).Code
	}
	for name, test := range map[string]struct {
		payAndSign func(shop) (code string)
		isCarried  bool
	}{
		"the code was sent directly": {func(s shop) string {
			payment := signAmount(s.buyer, s.sale, "0.05")
			waitForOutcome(s.Network, s.buyer, must(s.buyer.SendDirectly(payment.Key)).Key)
			acceptArrival(s)
			return payment.Code
		}, true},
		"a separate direct order": {func(s shop) string {
			code := signAmount(s.buyer, s.sale, "0.05").Code
			s.ConfirmPayment(s.buyer.Client.(*client.Client), "direct", 1, 5)
			acceptArrival(s)
			return code
		}, false},
		"a backup signs the same order": {func(s shop) string { return signWithBackup(s, "0.05") }, false},
		"a backup signs another amount": {func(s shop) string { return signWithBackup(s, "0.07") }, false},
	} {
		t.Run(name, func(t *testing.T) {
			inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
				config := n.GetPhoneConfig(0)
				buyer, seller := openSession(t, config, false), openSeller(t, n, 0)
				config.Store = new(client.MemoryStore)
				sale := must(seller.CreateSale(0))
				n.QueryBalance(buyer.Client.(*client.Client))
				before := n.QueryBalance(seller.Client.(*client.Client))
				result, err := seller.Carry(test.payAndSign(shop{n, buyer, openSession(t, config, true), seller, sale}))
				time.Sleep(time.Minute)
				if received := n.QueryBalance(seller.Client.(*client.Client)) - before; received != 5 {
					t.Errorf("the seller has received %d, expected 5", received)
				}
				if !test.isCarried {
					requireKind(t, err, KindSaleFinished)
				} else if err != nil || must(seller.Client.GetCarried(result.Carried.ID)).ReceiptCode == "" {
					t.Errorf("Scan has the error %v, expected a code that gets a receipt", err)
				}
			})
		})
	}
}
