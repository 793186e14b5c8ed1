package node_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/node"
)

func TestAdminServerNeedsTheCurrentTokenAndAKnownHost(t *testing.T) {
	inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
		directory := n.Validators[0].Directory
		expiredToken, err := node.ReadAdminToken(directory)
		n.RequireNoError(err)
		n.StopValidators(0)
		config, err := node.LoadConfig(directory)
		n.RequireNoError(err)
		config.AdminHosts = []string{"north.example.org"}
		n.RequireNoError(config.Save(directory))
		n.StartValidators(0)
		n.WaitForStatus(0, "readiness", func(status node.Status) bool { return status.Ready })
		token, err := node.ReadAdminToken(directory)
		n.RequireNoError(err)
		if info, err := os.Stat(filepath.Join(directory, node.AdminTokenFile)); err != nil || info.Mode().Perm() != 0o600 {
			t.Fatalf("token file is %v, error %v; expected mode 0600", info, err)
		}
		for _, test := range []struct {
			method, path, host, token string
			expected                  int
		}{
			{http.MethodGet, "/metrics", "", "", http.StatusOK},
			{http.MethodGet, "/metrics", "localhost:9000", "", http.StatusOK},
			{http.MethodGet, "/metrics", "[::1]:7401", "", http.StatusOK},
			{http.MethodGet, "/metrics", "North.example.org:7401", "", http.StatusOK},
			{http.MethodGet, "/status", "rebound.example.org:7401", "", http.StatusMisdirectedRequest},
			{http.MethodGet, "/status", "127.0.0.1.example.org", "", http.StatusMisdirectedRequest},
			{http.MethodGet, "/readyz", "other.example.org", "", http.StatusOK},
			{http.MethodPost, "/restart", "", "", http.StatusUnauthorized},
			{http.MethodPost, "/restart", "", expiredToken, http.StatusUnauthorized},
			{http.MethodPost, "/restart", "", node.DerivePageToken(token), http.StatusUnauthorized},
			{http.MethodPut, "/upgrade/approve", "", node.DerivePageToken(token), http.StatusUnauthorized},
			{http.MethodPost, "/proposals/0/approve", "", node.DerivePageToken(token), http.StatusBadRequest}, // It has no such proposal.
			{http.MethodPost, "/restart", "rebound.example.org", "", http.StatusMisdirectedRequest},
			{http.MethodPost, "/restart", "", token, http.StatusBadRequest}, // The handler refuses height 0.
		} {
			request, err := http.NewRequestWithContext(t.Context(), test.method, "http://"+config.AdminAddress+test.path, strings.NewReader("{}"))
			n.RequireNoError(err)
			request.Host = test.host
			request.Header.Set("Authorization", "Bearer "+test.token)
			response, err := n.HTTPClient.Do(request)
			n.RequireNoError(err)
			if n.RequireNoError(response.Body.Close()); response.StatusCode != test.expected {
				t.Errorf("%+v returned status %d", test, response.StatusCode)
			}
		}
	})
}
