package operator

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestRestartCommandsRefuseAValidatorOfAnEarlierRelease(t *testing.T) {
	var format atomic.Int32
	format.Store(3)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(response, `{"name": "north", "format": %d}`, format.Load())
	}))
	defer server.Close()
	admin := Admin{Client: server.Client(), directory: t.TempDir(), address: server.Listener.Addr().String()}
	_, describeErr := admin.DescribeRestart(t.Context())
	approveErr := admin.ApproveRestart(t.Context(), 1)
	format.Store(2)
	_, statusErr := admin.GetStatus(t.Context())
	for _, err := range []error{describeErr, approveErr, statusErr} {
		if err == nil || !strings.Contains(err.Error(), "earlier release") {
			t.Errorf("the command returned %v, expected a refusal", err)
		}
	}
}
