package node_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/office/networkpage"
)

func TestKnownIssueAdminPortCountsPhonesWithoutAToken(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		readPhoneCount := func() string {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+n.Validators[0].AdminAddress+"/metrics", nil)
			n.RequireNoError(err)
			response, err := n.HTTPClient.Do(request)
			n.RequireNoError(err)
			defer response.Body.Close()
			metrics, err := io.ReadAll(response.Body)
			n.RequireNoError(err)
			for line := range strings.Lines(string(metrics)) {
				if strings.HasPrefix(line, "mixledger_phones ") {
					return strings.TrimSpace(line)
				}
			}
			return ""
		}
		before := readPhoneCount()
		n.ConfirmPayment(n.OpenPhone(0), "first", 1, 1)
		var violation error
		if after := readPhoneCount(); after != before {
			violation = fmt.Errorf("a reader without a token got %q before one phone connected, and then %q", before, after)
		}
		knownissue.ExpectFailure(t, violation)
	})
}

// The office's page is served on any address that its command is given.
func TestKnownIssueOfficeNetworkPageNeedsNoLogin(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "http://192.0.2.2:8471/network", nil)
		response := httptest.NewRecorder()
		networkpage.NewHandler(connectOffice(t, n, 0), nil).ServeHTTP(response, request)
		var violation error
		if response.Code == http.StatusOK {
			violation = fmt.Errorf("%s reads the page without TLS and without a credential", request.RemoteAddr)
		}
		knownissue.ExpectFailure(t, violation)
	})
}
