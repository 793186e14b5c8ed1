package auditor

import (
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

func TestReportsComeFromTheVerifiedChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, maxShownRows+1)
		server := NewServer(Config{
			Genesis: network.Genesis, APIAddresses: []string{"honest:1"}, Dial: network.Dial, Key: apitest.DeriveKey("auditor"),
			ChainPath: filepath.Join(t.TempDir(), "chain.export"),
		})
		for _, step := range []struct {
			method, path string
			status       int
			expected     string
		}{
			{http.MethodGet, "/", http.StatusForbidden, "Open the address"},
			{http.MethodGet, server.Root + "/?report=supply", http.StatusUnprocessableEntity, "chain.export"},
			{http.MethodPost, server.Root + "/", http.StatusOK, "has verified"},
			{http.MethodGet, server.Root + "/?report=supply", http.StatusOK, "2010000.00"},
			{http.MethodGet, server.Root + "/?report=balances", http.StatusOK, "the first rows"},
			{http.MethodGet, server.Root + "/?report=balances&format=csv", http.StatusOK, "100105,10000.00,XTS"},
			{http.MethodGet, server.Root + "/?report=account&account=100106", http.StatusUnprocessableEntity, "100106"},
			{http.MethodGet, server.Root + "/?report=payouts&to=2001-01-01", http.StatusUnprocessableEntity, "ends"},
		} {
			response := httptest.NewRecorder()
			server.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), step.method, step.path, nil))
			if response.Code != step.status || !strings.Contains(response.Body.String(), step.expected) {
				t.Errorf("%s %s: status %d, expected %d and %q in:\n%s", step.method, step.path, response.Code, step.status, step.expected, response.Body)
			}
		}
	})
}
