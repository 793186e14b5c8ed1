// Package networkpage serves the network's page in the office, from the validators' API.
package networkpage

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/hostcheck"
	"github.com/bilvana/mixledger/internal/base/jsonlimit"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/node/overview"
	"github.com/bilvana/mixledger/internal/office/api"
)

const (
	// fetchTimeout is below the timeout of the page's requests.
	fetchTimeout    = 15 * time.Second
	maxReportSize   = 32 << 20
	maxElementCount = 16 * chain.MaxValidators
)

// source asks a validator at most once per slot, however many browsers and scrapers read the page.
type source struct {
	mutex     sync.Mutex
	client    *api.Client
	verify    overview.VerifyFunc
	view      *overview.View
	err       error
	fetchedAt time.Time
}

// NewHandler returns the page and its metrics. It becomes the only user of client. hosts are the names under which
// the handler may be read, besides localhost and IP addresses.
func NewHandler(client *api.Client, hosts []string) http.Handler {
	s, routes := &source{client: client, verify: overview.NewVerifier(new(bls.Scheme), client.Genesis.ID())}, http.NewServeMux()
	overview.AddRoutes(routes, s.getView, false)
	routes.Handle("GET /{$}", http.RedirectHandler("/network", http.StatusFound))
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if !hostcheck.IsAllowed(request, hosts) {
			http.Error(response, fmt.Sprintf("host %q is not given with --host", request.Host), http.StatusMisdirectedRequest)
			return
		}
		routes.ServeHTTP(response, request)
	})
}

func (s *source) getView(ctx context.Context) (*overview.View, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.fetchedAt) >= s.client.Genesis.Parameters.BlockInterval {
		// Other readers share the result, so this one's disconnection must not cancel it.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), fetchTimeout)
		defer cancel()
		s.err, s.fetchedAt = s.client.GetNetworkReport(ctx, s.acceptReport), time.Now()
	}
	return s.view, s.err
}

// acceptReport dates the summaries by the later of two clocks, so that an observer cannot pass old ones as current.
func (s *source) acceptReport(encoded []byte, roster *chain.Roster) (err error) {
	if len(encoded) > maxReportSize {
		return fmt.Errorf("network report has %d bytes, expected at most %d", len(encoded), maxReportSize)
	}
	var report overview.Report
	if err := jsonlimit.Unmarshal(encoded, maxElementCount, &report); err != nil {
		return err
	}
	genesis := s.client.Genesis
	s.view, err = overview.BuildView(genesis, roster, report, max(report.Slot, genesis.GetSlot(time.Now())), s.verify)
	return err
}
