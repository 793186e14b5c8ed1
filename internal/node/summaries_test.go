package node_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/networkpage"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
	"github.com/bilvana/mixledger/internal/transport/egress"
)

// connectOffice returns the registrar's client of the validators with indexes.
func connectOffice(t *testing.T, n *inprocess.Network, indexes ...int) *api.Client {
	file, err := keyfile.Open(n.Network.GetRoleKeyPath("registrar"))
	n.RequireNoError(err)
	key, err := file.Decrypt("")
	n.RequireNoError(err)
	var addresses []string
	for _, index := range indexes {
		addresses = append(addresses, n.Validators[index].APIAddress)
	}
	client, err := api.Connect(t.Context(), n.Genesis, key, addresses, n.HTTPClient.Transport.(*http.Transport).DialContext)
	n.RequireNoError(err)
	t.Cleanup(client.Close)
	return client
}

func TestOperatorsAndTheOfficeSeeEveryMemberAlsoInAHalt(t *testing.T) {
	inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
		office := networkpage.NewHandler(connectOffice(t, n, 3, 0), nil)
		readOffice := func(url string) string {
			response := httptest.NewRecorder()
			office.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
			return response.Body.String()
		}
		requireEverywhere := func(path string, expected ...string) {
			t.Helper()
			requireResponse(t, n, 0, path, expected...)
			for _, text := range expected {
				if actual := readOffice("http://localhost" + path); !strings.Contains(actual, text) {
					t.Fatalf("the office's %s lacks %q:\n%s", path, text, actual)
				}
			}
		}
		time.Sleep(75 * time.Second)
		requireEverywhere("/network", "4 of 4 members have a current one; stake 4 of 4", "in-process on 4", "1 more validator may fail")
		if actual := readOffice("http://rebound.example.org/network"); !strings.Contains(actual, "--host") {
			t.Fatalf("the office answers under an unknown host name:\n%s", actual)
		}
		sentBytes := n.GetStatus(0).EgressBytes[egress.ClassSync]
		time.Sleep(time.Minute)
		const maxBytesPerPeer = 200
		sentBytes = n.GetStatus(0).EgressBytes[egress.ClassSync] - sentBytes
		if sentBytes > 3*maxBytesPerPeer {
			t.Errorf("a validator sent 3 peers %d B in a minute, expected at most %d B each", sentBytes, maxBytesPerPeer)
		}

		number, err := n.GetAdmin(1).Propose(t.Context(), chain.Proposal{Parameters: chain.ParameterValues{"collector_count": []byte("2")}})
		n.RequireNoError(err)
		n.RequireNoError(n.GetAdmin(1).Approve(t.Context(), number))
		time.Sleep(time.Second)
		requireResponse(t, n, 0, "/", "1 open without your approval")
		requireResponse(t, n, 0, "/metrics", "mixledger_unapproved_proposals 1")
		requireResponse(t, n, 1, "/metrics", "mixledger_unapproved_proposals 0")

		n.StopValidators(2, 3)
		time.Sleep(210 * time.Second)
		requireEverywhere("/network", "2 of 4 members have a current one; stake 0 of 4", "no quorum", "Approved by stake 1 of 4",
			"unreachable<td class=\"warning\">outdated")
		requireEverywhere("/network/metrics", "mixledger_network_halted 1", "mixledger_network_tolerated_failures -1",
			`mixledger_network_member_phones{member="validator-000"}`,
			`mixledger_network_member_ready{member="validator-001"} 0`, `mixledger_network_member_reporting{member="validator-002"} 0`)
	})
}
