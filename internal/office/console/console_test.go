package console

import (
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/office/console/approver"
	"github.com/bilvana/mixledger/internal/office/console/jobs"
)

func newOptions(t *testing.T) Options {
	genesis, _, _ := apitest.NewGenesis(1)
	return Options{
		Config:    jobs.Config{Genesis: genesis, PayerKey: apitest.DeriveKey("payer"), RegistrarKey: apitest.DeriveKey("registrar")},
		Directory: filepath.Join(t.TempDir(), "records"), Passphrase: "test passphrase", Administrator: "admin",
		Address: netip.MustParseAddrPort("127.0.0.1:0"), OnReady: func(string, string) { t.Fatal("the console has started") },
	}
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error = %v; expected one with %q", err, expected)
	}
}

func TestUnsafeOptionsAreRefused(t *testing.T) {
	for expected, edit := range map[string]func(*Options){
		"needs a TLS certificate": func(options *Options) { options.Address = netip.MustParseAddrPort("0.0.0.0:0") },
		"is an approver's":        func(options *Options) { options.RegistrarKey = apitest.DeriveKey("approver-1") },
		"holds no records":        func(options *Options) { options.Administrator = "" },
	} {
		options := newOptions(t)
		edit(&options)
		requireError(t, Serve(t.Context(), options), expected)
	}
	_, err := approver.NewServer(approver.Config{ConsoleURL: &url.URL{Scheme: "http", Host: "console.test"}})
	requireError(t, err, "expected https://")
}

func TestConsoleServesTLSAndLocksItsRecords(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	options, links, results := newOptions(t), make(chan string), make(chan error)
	secondOptions := options
	options.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		return &certificateSource.TLS.Certificates[0], nil
	}
	options.OnReady = func(url, path string) { links <- url + path }
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { results <- Serve(ctx, options) }()
	select {
	case err := <-results:
		t.Fatal(err)
	case link := <-links:
		response, err := certificateSource.Client().Get(link)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK || response.TLS == nil {
			t.Errorf("the invitation %s has status %d", link, response.StatusCode)
		}
	}
	requireError(t, Serve(ctx, secondOptions), "another console")
	if cancel(); <-results != nil {
		t.Error("the console did not stop cleanly")
	}
}
