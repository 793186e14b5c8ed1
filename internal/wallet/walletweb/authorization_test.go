package walletweb

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

// readingClient refuses to pay while isReading is set, as a restored wallet does until it has read its history.
type readingClient struct {
	wallet.Client
	isReading *bool
	// refusal is the error of Pay after that, if it is not nil.
	refusal error
}

func (c readingClient) GetHealth() client.Health {
	return client.Health{Ready: true, IsReadingHistory: *c.isReading}
}

func (c readingClient) Pay(order client.Order) (client.Payment, error) {
	if *c.isReading {
		return client.Payment{}, client.ErrReadingHistory
	}
	if c.refusal != nil {
		return client.Payment{}, c.refusal
	}
	return c.Client.Pay(order)
}

func TestWaitingPaymentIsPaidOnlyIfTheUserStaysOnItsPage(t *testing.T) {
	postForm := func(path string, values url.Values) func(*testPage) {
		return func(page *testPage) { page.serveRequest(page.buildPost(path, values, nil)) }
	}
	for name, test := range map[string]struct {
		act           func(*testPage)
		expectedCount int
	}{
		"reload":            {func(page *testPage) { page.openPath(page.path, "continues by itself") }, 1},
		"another tab polls": {func(page *testPage) { page.updatePath("history") }, 1},
		"do not pay now":    {func(page *testPage) { page.openPath("") }, 0},
		"changed PIN":       {postForm("pin", url.Values{"pin": {testPIN}, "new_pin": {"1111"}, "new_pin_again": {"1111"}}), 0},
		"wrong PIN":         {postForm("see-phrase", url.Values{"pin": {"0000"}}), 0},
	} {
		t.Run(name, func(t *testing.T) {
			page, isReading := openPageWithPIN(t, nil)
			page.submitForm("confirm", map[string]string{"pin": testPIN}, nil, "continues by itself")
			waitingPath := page.path
			test.act(page)
			response := page.serveRequest(httptest.NewRequest(http.MethodGet, page.GetURL()+waitingPath, nil))
			if isWaiting := response.Code == http.StatusOK; isWaiting != (test.expectedCount == 1) {
				t.Errorf("Back to the waiting page gave status %d", response.Code)
			}
			*isReading = false
			page.submitForm(strings.Replace(waitingPath, "waiting", "continue", 1), nil, nil)
			page.requirePaymentCount(test.expectedCount)
		})
	}
}

func TestQuestionAfterThePINNeedsThePINAgain(t *testing.T) {
	page, isReading := openPageWithPIN(t, wallet.NewError(wallet.KindNotConnected, "error.codes_only"))
	*isReading = false
	page.submitForm("confirm", map[string]string{"pin": testPIN}, nil, `name="pin"`)
	page.session.Client = page.session.Client.(readingClient).Client
	page.submitForm("confirm", nil, nil, "type your PIN")
	page.requirePaymentCount(0)
}

// openPageWithPIN returns the review of a payment in a wallet that has testPIN and a readingClient.
func openPageWithPIN(t *testing.T, refusal error) (page *testPage, isReading *bool) {
	page, isReading = openPage(t, buildOfflineConfig()), new(true)
	must(0, page.session.Settings.ChangePIN("", wallet.NewPIN{First: testPIN, Second: testPIN}))
	page.session.Client = readingClient{page.session.Client, isReading, refusal}
	page.session.IsOffline = false
	page.reviewPayment(ledger.FormatAccount(1), "1")
	return page, isReading
}
