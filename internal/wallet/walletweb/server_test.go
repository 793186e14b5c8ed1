package walletweb

import (
	"html"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/wallet"
)

// silentSocket discards every datagram, so the real client runs as a phone without coverage.
type silentSocket struct{}

func (silentSocket) Send(netip.AddrPort, []byte) {}
func (silentSocket) Close() error                { return nil }

type testPage struct {
	*Server
	t         *testing.T
	wipeCount int
}

func openTestPage(t *testing.T) *testPage {
	genesis, _, _ := apitest.NewGenesis(1)
	genesisData, err := genesis.Encode()
	if err != nil {
		t.Fatal(err)
	}
	network, err := client.NewNetwork(genesisData)
	if err != nil {
		t.Fatal(err)
	}
	credentials := client.NewCredentials()
	credentials.Enrolled, credentials.Token = true, make([]byte, token.Size)
	connected, err := client.Open(client.Config{
		Network: network, Credentials: credentials, Store: new(client.MemoryStore),
		Listen: func(func(netip.AddrPort, []byte)) (client.Socket, error) { return silentSocket{}, nil },
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connected.Close() })
	page := &testPage{t: t}
	page.Server = NewServer(&wallet.Session{Client: connected, Currency: amount.GetCurrency(genesis)}, "127.0.0.1:8000", func() error { page.wipeCount++; return nil })
	return page
}

// buildRequest returns a GET request if values is nil, and otherwise a form post.
func (p *testPage) buildRequest(path string, values url.Values) *http.Request {
	if values == nil {
		return httptest.NewRequest(http.MethodGet, p.GetURL()+path, nil)
	}
	request := httptest.NewRequest(http.MethodPost, p.GetURL()+path, strings.NewReader(values.Encode()))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return request
}

func (p *testPage) requireResponse(request *http.Request, expectedStatus int, expectedText string) string {
	p.t.Helper()
	response := httptest.NewRecorder()
	p.ServeHTTP(response, request)
	if response.Code != expectedStatus || !strings.Contains(response.Body.String(), expectedText) {
		p.t.Fatalf("%s gave status %d, expected %d with %q:\n%s", request.URL.Path, response.Code, expectedStatus, expectedText, response.Body)
	}
	return response.Body.String()
}

func readHiddenFields(body string) url.Values {
	values := url.Values{}
	for _, match := range regexp.MustCompile(`type="hidden" name="(\w+)" value="([^"]*)"`).FindAllStringSubmatch(body, -1) {
		values.Set(match[1], html.UnescapeString(match[2]))
	}
	return values
}

func TestOtherSitesAndUsersAreRefused(t *testing.T) {
	page := openTestPage(t)
	for name, modify := range map[string]func(*http.Request){
		"no secret":          func(r *http.Request) { r.URL.Path = "/confirm" },
		"wrong secret":       func(r *http.Request) { r.URL.Path = "/" + strings.Repeat("A", len(page.prefix)-1) + "/confirm" },
		"rebound host name":  func(r *http.Request) { r.Host = "other.example:8000" },
		"cross-site post":    func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "cross-site") },
		"another local port": func(r *http.Request) { r.Header.Set("Sec-Fetch-Site", "same-site") },
		"another origin":     func(r *http.Request) { r.Header.Set("Origin", "http://127.0.0.1:8001") },
	} {
		request := page.buildRequest("confirm", url.Values{"key": {name}, "outputs": {"1:100"}})
		modify(request)
		if body := page.requireResponse(request, http.StatusForbidden, ""); strings.Contains(body, page.prefix) {
			t.Errorf("%s: the response discloses the secret", name)
		}
	}
	if payments := page.session.Client.ListPayments(); len(payments) > 0 {
		t.Errorf("refused requests made the payments %+v", payments)
	}
}

func TestDoubleClickPaysOnce(t *testing.T) {
	page := openTestPage(t)
	values := readHiddenFields(page.requireResponse(page.buildRequest("pay", nil), http.StatusOK, ""))
	values.Set("recipient", ledger.FormatAccount(1))
	values.Set("amount", "12,50")
	for range 2 {
		reviewed := readHiddenFields(page.requireResponse(page.buildRequest("pay", values), http.StatusOK, "12.50 XTS"))
		page.requireResponse(page.buildRequest("confirm", reviewed), http.StatusSeeOther, "")
	}
	if payments := page.session.Client.ListPayments(); len(payments) != 1 || payments[0].Rows[0].Output != (client.Output{Recipient: 1, Amount: 1250}) {
		t.Fatalf("payments = %+v; expected one of 12.50", payments)
	}
	page.requireResponse(page.buildRequest("payment?key="+values.Get("key"), nil), http.StatusOK, "No time estimate")
	values.Set("key", "another form")
	page.requireResponse(page.buildRequest("pay", values), http.StatusOK, "makes a second payment")
}

func TestBadInputIsExplainedAndEscaped(t *testing.T) {
	page := openTestPage(t)
	body := page.requireResponse(page.buildRequest("pay", url.Values{"recipient": {"<script>"}, "amount": {"1"}}), http.StatusUnprocessableEntity, "not an account number")
	if strings.Contains(body, "<script") {
		t.Error("the page contains unescaped input")
	}
	page.requireResponse(page.buildRequest("request?amount=1.000", nil), http.StatusUnprocessableEntity, "ambiguous")
	page.requireResponse(page.buildRequest("confirm", url.Values{"key": {"k"}, "outputs": {"0:1"}}), http.StatusUnprocessableEntity, "own")
	page.requireResponse(page.buildRequest("confirm", url.Values{"key": {"k"}, "outputs": {"1:-1"}}), http.StatusUnprocessableEntity, "malformed")
	page.requireResponse(page.buildRequest("receipt?key=k&number=1", nil), http.StatusNotFound, "")
}

func TestViewingNeverQueriesTheNetwork(t *testing.T) {
	page := openTestPage(t)
	for _, path := range []string{"", "pay", "list", "request", "wipe", "style.css"} {
		page.requireResponse(page.buildRequest(path, nil), http.StatusOK, "")
	}
	if page.session.Client.GetBalance().QueryPending {
		t.Fatal("viewing a page started a query")
	}
	page.requireResponse(page.buildRequest("refresh", url.Values{}), http.StatusSeeOther, "")
	page.requireResponse(page.buildRequest("", nil), http.StatusOK, "Checking")
}

func TestWipeNeedsTheTypedWord(t *testing.T) {
	page := openTestPage(t)
	page.requireResponse(page.buildRequest("wipe", url.Values{"confirmation": {"no"}}), http.StatusUnprocessableEntity, "")
	page.requireResponse(page.buildRequest("wipe", url.Values{"confirmation": {"Erase "}}), http.StatusOK, "Erased")
	if page.wipeCount != 1 {
		t.Errorf("wiped %d times, expected 1", page.wipeCount)
	}
}
