package operator

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestRestartCommandsRefuseAValidatorOfAnEarlierRelease(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(response, `{"name": "north", "format": 4}`)
	}))
	defer server.Close()
	admin := Admin{Client: server.Client(), directory: t.TempDir(), address: server.Listener.Addr().String()}
	_, describeErr := admin.DescribeRestart(t.Context())
	approveErr := admin.ApproveRestart(t.Context(), 1)
	_, statusErr := admin.GetStatus(t.Context())
	_, rosterErr := admin.GetRoster(t.Context())
	_, proposalsErr := admin.ListProposals(t.Context())
	for _, err := range []error{describeErr, approveErr, statusErr, rosterErr, proposalsErr} {
		if err == nil || !strings.Contains(err.Error(), "another release") {
			t.Errorf("the command returned %v, expected a refusal", err)
		}
	}
}
