package mobile

import (
	"fmt"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/wallet"
)

func TestStoppedWalletReadsIncomingPaymentsThroughAnotherPhone(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		recipient, carrier, payer := openFundedWallet(t, n, 0), openFundedWallet(t, n, 1), n.OpenPhone(2)
		must(0, carrier.Start(nil))
		carryQuery := func(code string) wallet.ScanResult {
			query := decodeJSON[wallet.ScanResult](carrier.Scan(code)).Carried
			n.WaitUntil("the answer", func() bool {
				*query = decodeJSON[client.Carried](carrier.GetCarried(query.ID))
				return query.ReceiptCode != ""
			})
			return decodeJSON[wallet.ScanResult](recipient.Scan(query.ReceiptCode))
		}
		for paymentCount := 1; paymentCount <= 2; paymentCount++ {
			n.ConfirmPayment(payer, fmt.Sprint(paymentCount), 0, 7)
			result := carryQuery(must(recipient.SignBalanceCode()))
			if balance := decodeJSON[client.Balance](recipient.GetBalance()); balance.Amount != inprocess.OpeningBalance+7*uint64(paymentCount) {
				t.Fatalf("the balance is %+v after %d payments of 7", balance, paymentCount)
			}
			if code := must(recipient.SignHistoryCode()); code == "" || code != result.NextQuery {
				t.Fatalf("the history code is %q and next_query is %q, expected the query for the incoming payments", code, result.NextQuery)
			}
			nextQuery := carryQuery(result.NextQuery).NextQuery
			incoming, balance := decodeJSON[[]client.IncomingPayment](recipient.ListIncoming()), decodeJSON[client.Balance](recipient.GetBalance())
			if len(incoming) != paymentCount || balance.QueryPending || nextQuery != "" {
				t.Errorf("the wallet has %+v, %+v and next_query %q, expected %d payments and no query", incoming, balance, nextQuery, paymentCount)
			}
		}
	})
}
