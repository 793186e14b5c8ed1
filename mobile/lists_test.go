package mobile

import (
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

func TestCorrectedListAndFurtherBuyer(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		first, second, seller := openFundedWallet(t, n, 0), openFundedWallet(t, n, 2), openFundedWallet(t, n, 1)
		sale := decodeJSON[wallet.Sale](seller.CreateSale(5))
		signCode := func(buyer *Wallet) string {
			return decodeJSON[client.Payment](buyer.Pay(must(buyer.NewOrderForRequest("", sale.Request, "")))).Code
		}
		must(seller.Collect(sale.ID, signCode(first)))
		requireKind(t, getError(seller.Collect(sale.ID, signCode(second))), "sale_closed")
		if further := decodeJSON[wallet.Sale](seller.CollectFromFurtherBuyer(signCode(second))); further.ID == sale.ID {
			t.Errorf("the further buyer's sale is %+v", further)
		}
		requireKind(t, getError(seller.CloseSale(sale.ID, "")), "sale_finished")

		must(0, seller.Start(nil))
		buildList := func(key string, lastAccount uint32) *Order {
			order := NewOrder(key)
			must(0, order.AddRow(ledger.FormatAccount(0), 5))
			must(0, order.AddRow(ledger.FormatAccount(lastAccount), 5))
			return order
		}
		payList := func(order *Order) (payment client.Payment) {
			payment = decodeJSON[client.Payment](seller.Pay(order))
			n.WaitUntil("the list's outcome", func() bool {
				payment = decodeJSON[client.Payment](seller.GetPayment(payment.Key))
				return payment.Status.IsFinal()
			})
			return payment
		}
		payList(buildList("first", 5000))
		corrected, renamed := buildList("first", 2), buildList("second", 3)
		requireKind(t, getError(seller.Pay(corrected)), "key_reused")
		requireKind(t, getError(seller.Pay(renamed)), "repeated_list")
		corrected.AllowRetry()
		plan := decodeJSON[client.Plan](seller.PlanOrder(renamed))
		if plan.Question != client.QuestionIsNew || len(plan.Earlier) != 1 || plan.Earlier[0].Key != "first" || plan.Earlier[0].Total != 5 {
			t.Errorf("the plan is %+v, expected a question about the paid row of the first list", plan)
		}
		renamed.AllowRepeat()
		renamed.SetPlanDigest("another plan")
		requireKind(t, getError(seller.Pay(renamed)), "plan_changed")
		extended := buildList("first", 3)
		extended.AllowRetry()
		extended.AllowAgain()
		for _, order := range []*Order{corrected, extended} {
			if rows := payList(order).Rows; rows[0].Reason != client.ReasonAlreadyPaid || rows[1].Status != client.StatusConfirmed || rows[1].Reason != "" {
				t.Errorf("the rows are %+v, expected one that was paid earlier and one that is paid now", rows)
			}
		}
	})
}
