package walletweb

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

// fixedPaymentClient is connected, and has payment under every key.
type fixedPaymentClient struct {
	wallet.Client
	payment client.Payment
}

func (c fixedPaymentClient) PlanOrder(order client.Order, isRetry bool) (client.Plan, error) {
	plan, err := fixedClient(c).PlanOrder(order, isRetry)
	if c.payment.Status == client.StatusHeld {
		plan.HeldCount = 1
	}
	return plan, err
}

func (c fixedPaymentClient) GetPayment(string) (client.Payment, error) { return c.payment, nil }

func (fixedPaymentClient) GetHealth() client.Health {
	return client.Health{Connected: true, Ready: true, Estimate: 10 * time.Second}
}

func openPageWithPayment(t *testing.T, payment client.Payment) *testPage {
	page := openPage(t, buildOfflineConfig())
	payment.Rows = []client.Row{{Output: client.Output{Recipient: client.AccountFromIndex(1), Amount: 5}, Status: payment.Status}}
	page.session.Client = fixedPaymentClient{page.session.Client, payment}
	return page
}

func TestDelayedCancellationShowsItsDelayAndCanBeSent(t *testing.T) {
	payment := client.Payment{Status: client.StatusUnconfirmed, CancelRequested: true, LeavesAt: time.Now().Add(3 * time.Hour)}
	page := openPageWithPayment(t, payment)
	if page.openPath("payment?key=rent", "cancellation leaves in about 3 h", `id="send-now"`); page.hasText("Expected in") {
		t.Errorf("the page has the estimate of a payment without a delay:\n%s", page.body)
	}
}

func TestRescannedRequestThatMovedNoMoneyIsNotCalledPaid(t *testing.T) {
	for _, status := range []client.Status{client.StatusRejected, client.StatusCancelled} {
		page := openPageWithPayment(t, client.Payment{Status: status, SaleID: "ab"})
		if page.openPath("payment?key=sale&again=1", "ask the seller for a new code"); page.hasText("already made") {
			t.Errorf("a %s payment reads as made:\n%s", status, page.body)
		}
	}
}

func TestEachReviewOfOneFormPaysWhatItShowed(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	paths := map[string]string{}
	for _, amount := range []string{"5.00", "7.00"} {
		page.submitForm("pay", map[string]string{"key": "form", "recipient": ledger.FormatAccount(1), "amount": amount}, nil)
		paths[amount] = page.path
	}
	for amount, path := range paths {
		page.openPath(path, "Do you want to pay this?", amount)
		page.submitForm("confirm", nil, nil, amount)
		page.openPath(path, "started this payment before", amount)
	}
	page.requirePaymentCount(2)
}

// unansweredClient reaches no entry.
type unansweredClient struct{ wallet.Client }

func (unansweredClient) GetHealth() client.Health {
	return client.Health{IsNetworkDown: true, Problem: "English"}
}

func TestEveryPageSaysThatTheNetworkIsDown(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	page.session.Client, page.session.IsOffline, page.language = unansweredClient{page.session.Client}, false, "fr"
	for _, path := range []string{"", "pay", "more"} {
		if page.openPath(path, "Le réseau est en panne"); page.hasText(": English") {
			t.Errorf("%q has the untranslated problem:\n%s", path, page.body)
		}
	}
}
