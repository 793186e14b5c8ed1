package walletweb

import (
	"bytes"
	"html"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/wallet"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// testPage is a browser without script on one wallet.
type testPage struct {
	*Server
	t          testing.TB
	language   string // the browser's Accept-Language
	path, body string // of the current page
}

func openPage(t testing.TB, config client.Config) *testPage {
	session := must(wallet.OpenSession(config, amount.Currency{Code: "XTS", Decimals: 2}))
	t.Cleanup(func() { _ = session.Client.Close() })
	page := &testPage{t: t, Server: newServer(new(wallet.Process), "127.0.0.1:8000")}
	page.session = session
	return page
}

func buildOfflineConfig() client.Config {
	genesis, _, _ := apitest.NewGenesis(1)
	credentials := client.NewCredentials()
	credentials.Enrolled, credentials.Token = true, make([]byte, token.Size)
	return client.Config{Network: must(client.NewNetwork(must(genesis.Encode()))), Credentials: credentials, Store: new(client.MemoryStore), Offline: true}
}

// buildPost returns a multipart form, with a file unless that is nil.
func (p *testPage) buildPost(path string, values url.Values, file []byte) *http.Request {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name := range values {
		must(0, form.WriteField(name, values.Get(name)))
	}
	if file != nil {
		must(must(form.CreateFormFile("file", "<b>upload.csv")).Write(file))
	}
	must(0, form.Close())
	request := httptest.NewRequest(http.MethodPost, p.GetURL()+path, &body)
	request.Header.Set("Content-Type", form.FormDataContentType())
	return request
}

func (p *testPage) serveRequest(request *http.Request) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	request.Header.Set("Accept-Language", p.language)
	p.ServeHTTP(response, request)
	return response
}

// openPath loads a page, which must show each expected text.
func (p *testPage) openPath(path string, expected ...string) {
	p.t.Helper()
	p.loadPath(path, "", expected)
}

// updatePath is openPath for the page's script.
func (p *testPage) updatePath(path string) {
	p.t.Helper()
	p.loadPath(path, "1", nil)
}

func (p *testPage) loadPath(path, liveUpdate string, expected []string) {
	p.t.Helper()
	request := httptest.NewRequest(http.MethodGet, p.GetURL()+path, nil)
	request.Header.Set(liveUpdateHeader, liveUpdate)
	response := p.serveRequest(request)
	if p.path, p.body = path, response.Body.String(); response.Code == http.StatusInternalServerError || strings.Contains(p.body, p.secret) {
		p.t.Fatalf("%s failed, or holds the secret:\n%s", path, p.body)
	}
	for _, text := range expected {
		if !p.hasText(text) {
			p.t.Fatalf("%s lacks %q:\n%s", path, text, p.body)
		}
	}
}

func (p *testPage) hasText(text string) bool {
	return strings.Contains(html.UnescapeString(p.body), text)
}

// submitForm posts the page's hidden fields with values, and follows the redirect that must answer it.
func (p *testPage) submitForm(action string, values map[string]string, file []byte, expected ...string) {
	p.t.Helper()
	fields := url.Values{}
	for _, match := range regexp.MustCompile(`type="hidden" name="(\w+)" value="([^"]*)"`).FindAllStringSubmatch(p.body, -1) {
		fields.Set(match[1], html.UnescapeString(match[2]))
	}
	for name, value := range values {
		fields.Set(name, value)
	}
	response := p.serveRequest(p.buildPost(action, fields, file))
	if response.Code != http.StatusSeeOther {
		p.t.Fatalf("%s gave status %d, expected a redirect:\n%s", action, response.Code, response.Body)
	}
	p.openPath(strings.TrimPrefix(response.Header().Get("Location"), "./"), expected...)
}

// getCode returns the code on the page.
func (p *testPage) getCode() string {
	p.t.Helper()
	match := regexp.MustCompile(`id="code"[^>]*>([^<]*)`).FindStringSubmatch(p.body)
	if match == nil {
		p.t.Fatalf("%s shows no code:\n%s", p.path, p.body)
	}
	return html.UnescapeString(match[1])
}

func (p *testPage) pasteCode(path, code string, expected ...string) {
	p.t.Helper()
	p.openPath(path)
	p.submitForm("scan", map[string]string{"code": code}, nil, expected...)
}
