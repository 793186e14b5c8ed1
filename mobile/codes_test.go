package mobile

import (
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/wallet"
)

func TestAccountsAndReasonsAreText(t *testing.T) {
	if account := must(ParseAccount("100 008")); account != "100008" {
		t.Errorf("account is %q, expected 100008", account)
	}
	requireKind(t, getError(ParseAccount("42")), "invalid_account")
	if !strings.Contains(must(ListReasons()), `"insufficient_funds"`) || DescribeReason("insufficient_funds") != "insufficient funds" {
		t.Errorf("reasons are %s", must(ListReasons()))
	}
}

func TestStoppedWalletCancelsThroughAnotherPhone(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, seller := openFundedWallet(t, n, 0), openFundedWallet(t, n, 1)
		sale := decodeJSON[wallet.Sale](seller.CreateSale(5))
		payment := decodeJSON[client.Payment](buyer.Pay(must(buyer.NewOrderForRequest("", sale.Request, ""))))
		must(0, seller.Start(nil))
		carried := decodeJSON[wallet.ScanResult](seller.Scan(must(buyer.SignCancelCode(payment.Key)))).Carried
		time.Sleep(time.Minute)
		receipt := decodeJSON[client.Carried](seller.GetCarried(carried.ID)).ReceiptCode
		if result := decodeJSON[wallet.ScanResult](buyer.Scan(receipt)); result.Payment.Status != client.StatusCancelled {
			t.Errorf("the payment is %+v, expected it to be cancelled", result.Payment)
		}
		if code := must(buyer.SignHistoryCode()); code != "" {
			t.Errorf("the wallet asks for the history with %q, expected no code", code)
		}
	})
}
