package walletweb

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/qr"
)

func (p *testPage) reviewPayment(recipient, amount string, expected ...string) {
	p.t.Helper()
	p.openPath("pay")
	p.submitForm("pay", map[string]string{"recipient": recipient, "amount": amount}, nil, expected...)
}

// tickRepeat returns the field of the review's box for a repeated payment.
func (p *testPage) tickRepeat() map[string]string {
	return map[string]string{"repeat": "on"}
}

func (p *testPage) requirePaymentCount(expected int) {
	p.t.Helper()
	if payments := p.session.Client.ListPayments(); len(payments) != expected {
		p.t.Fatalf("payments = %+v; expected %d", payments, expected)
	}
}

func (p *testPage) waitForText(n *inprocess.Network, text string) {
	p.t.Helper()
	n.WaitUntil(text, func() bool {
		p.updatePath(p.path)
		return p.hasText(text)
	})
}

func TestOtherSitesAndUsersAreRefused(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	page.reviewPayment(ledger.FormatAccount(1), "1")
	for name, modify := range map[string]func(*http.Request){
		"no secret":          func(r *http.Request) { r.URL.Path = "/confirm" },
		"wrong secret":       func(r *http.Request) { r.URL.Path = "/SECRES/confirm" },
		"rebound host name":  func(r *http.Request) { r.Host = "other.example:8000" },
		"cross-site post":    func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") },
		"another local port": func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "same-site") },
		"another origin":     func(r *http.Request) { r.Header.Set("Origin", "http://127.0.0.1:8001") },
	} {
		request := page.buildPost("confirm", must(url.Parse(page.path)).Query(), nil)
		modify(request)
		if response := page.serveRequest(request); response.Code != http.StatusForbidden || strings.Contains(response.Body.String(), page.secret) {
			t.Errorf("%s gave status %d: %s", name, response.Code, response.Body)
		}
	}
	page.requirePaymentCount(0)
}

func TestRepeatedFormPaysOnceAndARepeatNeedsATick(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	page.openPath("pay")
	form := page.body
	page.submitForm("pay", map[string]string{"recipient": ledger.FormatAccount(1), "amount": "12,50"}, nil, "12.50 XTS")
	reviewPath, review := page.path, page.body
	for range 2 {
		page.body = review
		page.submitForm("confirm", nil, nil, "No time estimate")
	}
	page.openPath(reviewPath, "started this payment before")
	page.body = form
	page.submitForm("pay", map[string]string{"recipient": ledger.FormatAccount(1), "amount": "12.50"}, nil, "started this payment before")
	page.requirePaymentCount(1)

	page.reviewPayment(ledger.FormatAccount(1), "12.5", "the same payment before")
	page.submitForm("confirm", nil, nil, "nothing was paid")
	page.requirePaymentCount(1)
	page.submitForm("confirm", page.tickRepeat(), nil, "Waiting")
	page.requirePaymentCount(2)
}

// Two tabs show the review of one repeated payment. The second review does not name the payment of the first.
func TestTickConfirmsOnlyThePaymentThatItsReviewShowed(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	page.reviewPayment(ledger.FormatAccount(1), "12.50")
	page.submitForm("confirm", nil, nil)
	page.reviewPayment(ledger.FormatAccount(1), "12.50", "the same payment before")
	staleReview := page.body
	page.reviewPayment(ledger.FormatAccount(1), "12.50", "the same payment before")
	page.submitForm("confirm", page.tickRepeat(), nil)
	page.requirePaymentCount(2)

	page.body = staleReview
	page.submitForm("confirm", page.tickRepeat(), nil)
	page.requirePaymentCount(2)
	page.submitForm("confirm", page.tickRepeat(), nil)
	page.requirePaymentCount(3)
}

func TestBadInputIsExplainedAndEscaped(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	if page.reviewPayment("<i>", "1", "not an account number"); strings.Contains(page.body, "<i>") {
		t.Error("the page contains unescaped input")
	}
	page.reviewPayment(ledger.FormatAccount(0), "1", "own")
	page.submitForm("request", map[string]string{"amount": "1.000"}, nil, "ambiguous", `value="1.000"`)
	page.submitForm("confirm", map[string]string{"draft": "unknown"}, nil, "expired")
	page.submitForm("verify", nil, []byte("receipt"), "proves nothing")
	page.submitForm("scan", nil, []byte("photo"), "not a PNG or JPEG")
	page.pasteCode("scan", "hello", "not a payment request")
	page.pasteCode("scan", client.PaymentCodePrefix+"ABCD", "damaged")
	page.openPath("receipt?key=k", "no such payment")
	page.openPath("sale?id=k", "no such sale")
	page.requirePaymentCount(0)
}

func TestListErrorKeepsTheFileAndOffersItsColumns(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	file := fmt.Appendf(nil, "No;<i>Sum\n%s;1,250\n%s;2\n", ledger.FormatAccount(1), ledger.FormatAccount(2))
	choices := map[string]string{"account_column": "No", "amount_column": "<i>Sum", "payout": "<i>"}
	page.openPath("list")
	for index, expected := range []string{"choose the columns", "ambiguous", "1\u00a0252.00 XTS"} {
		page.submitForm("list", choices, file, expected)
		if strings.Contains(page.body, " --") || strings.Contains(page.body, "<i>") || strings.Contains(page.body, "<b>upload") {
			t.Fatalf("the page names a flag, or has unescaped input:\n%s", page.body)
		}
		if file = nil; index == 1 {
			choices["separator"] = "point"
		}
	}
	page.openPath(page.path, `amounts from column B "<i>Sum"`)
}

func TestReviewOfAListShowsItsRemarks(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	page.openPath("list")
	page.submitForm("list", nil, fmt.Appendf(nil, "account,amount,note\n%s,1,<i>left the camp\n", ledger.FormatAccount(1)), "<i>left the camp")
	if strings.Contains(page.body, "<i>") {
		t.Fatalf("the page has unescaped input:\n%s", page.body)
	}
}

func TestViewingAnOfflineWalletStartsNoQuery(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	for _, path := range []string{"", "history", "more", "scan", "pay", "list", "request", "verify", "wipe"} {
		page.openPath(path, "Not connected")
	}
	if page.session.Client.GetBalance().QueryPending {
		t.Fatal("viewing a page started a query")
	}
	if page.submitForm("refresh", nil, nil); !page.session.Client.GetBalance().QueryPending {
		t.Fatal("the button started no query")
	}
}

func TestAddressOfAnEarlierRunIsRefused(t *testing.T) {
	config := buildOfflineConfig()
	first := openPage(t, config)
	must(0, first.session.Close())
	second := openPage(t, config)
	if response := second.serveRequest(first.buildPost("refresh", nil, nil)); response.Code != http.StatusForbidden {
		t.Errorf("the first run's address gives status %d, expected 403", response.Code)
	}
}

func TestSaleWithAnOfflineBuyer(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyerConfig := n.GetPhoneConfig(0)
		buyerConfig.Offline = true
		buyer, seller := openPage(t, buyerConfig), openPage(t, n.GetPhoneConfig(1))
		seller.submitForm("request", nil, nil, "Any amount")
		request, scanPath := seller.getCode(), strings.Replace(seller.path, "sale?id=", "scan?sale=", 1)

		buyer.pasteCode("scan", "Please pay "+request+", thanks", "How much")
		buyer.submitForm("pay", map[string]string{"amount": "٢،٥٠"}, nil, "2.50 XTS", `id="confirm" class="large" name="method" value="code"`)
		buyer.submitForm("confirm", map[string]string{"method": "code"}, nil, "Show this to the seller")
		code := buyer.getCode()
		buyer.pasteCode("scan?expect=receipt", request, "not a receipt yet")
		buyer.pasteCode("scan", request, "started this payment before, and it is not finished", code)

		seller.pasteCode(scanPath, request, "not a buyer's payment code")
		seller.pasteCode(scanPath, code, "Keep the goods")
		seller.waitForText(n, "The money is yours, verified")
		receiptPath := "scan?expect=receipt&key=" + buyer.session.Client.ListPayments()[0].Key
		buyer.pasteCode(receiptPath+"other", seller.getCode(), "for something else")
		buyer.openPath(receiptPath)
		for _, part := range wallet.SplitCode(seller.getCode()) {
			buyer.submitForm("scan", nil, must(qr.Encode(part)))
		}
		buyer.openPath(buyer.path, "Paid, and verified by proof", "2.50 XTS")

		seller.submitForm("request", map[string]string{"amount": "2.50"}, nil)
		seller.pasteCode(strings.Replace(seller.path, "sale?id=", "scan?sale=", 1), code, "Already paid")
		if seller.pasteCode("scan", code, "Already paid"); seller.hasText("Paid") {
			t.Errorf("an old code reads as paid:\n%s", seller.body)
		}

		buyer.submitForm("balance-code", nil, nil)
		seller.pasteCode("scan", buyer.getCode())
		seller.waitForText(n, "Answer is here")
		buyer.pasteCode("scan?expect=receipt", seller.getCode(), "7.50 XTS")
	})
}

func TestPartlyPaidListAndItsReceipt(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		page := openPage(t, n.GetPhoneConfig(0))
		page.submitForm("list", map[string]string{"name": "list", "rows": fmt.Sprintf("account,amount\n%s,6\n%s,7", ledger.FormatAccount(1), ledger.FormatAccount(2))}, nil)
		page.submitForm("confirm", nil, nil)
		page.waitForText(n, "Partly paid")
		page.openPath(page.path, `class="figure">6.00 XTS`, "of 13.00 XTS")
		page.submitForm("retry", nil, nil, `class="figure">7.00 XTS`, ledger.FormatAccount(2))
		page.openPath("", "<b>6.00 XTS</b>", `id="incoming-age">Not checked yet`)
		page.openPath("receipt?key=list", "To "+ledger.FormatAccount(1), ledger.OutcomeInsufficientFunds.String())
		page.openPath("receipt-file?key=list")
		page.submitForm("verify", nil, []byte(page.body), "To "+ledger.FormatAccount(1))
	})
}
