package node

import (
	"context"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/transport/mesh"
)

func TestLookupTimeoutsDoNotDelayOtherPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster := chaintest.NewNetwork(t, 10, chain.GetDefaultParameters("")).Directory.Roster
		const resolveTimeout = 2 * time.Second
		var delays []time.Duration
		start := time.Now()
		resolver := peerResolver{
			changes: new(changeTable),
			resolve: func(_ context.Context, address string) ([]netip.AddrPort, error) {
				if strings.HasPrefix(address, "v9.") {
					return []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7400")}, nil
				}
				time.Sleep(resolveTimeout)
				return nil, context.DeadlineExceeded
			},
			setPeers: func(peers []mesh.Peer) {
				if len(peers) == 1 && peers[0].ID == 9 {
					delays = append(delays, time.Since(start))
				}
			},
			logger: slog.New(slog.DiscardHandler), resolved: make(map[string][]netip.AddrPort),
		}
		for _, limit := range []time.Duration{resolveTimeout, 0} { // The second call has a cached address.
			start, delays = time.Now(), nil
			if resolver.updatePeers(t.Context(), blocksync.NewLinks(roster, roster, 0)); len(delays) == 0 || delays[0] > limit {
				t.Errorf("the mesh got the peer after %v, expected at most %v", delays, limit)
			}
		}
	})
}

func TestNamesAreResolvedSoonAfterAnOutageAtTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roster := chaintest.NewNetwork(t, 4, chain.GetDefaultParameters("")).Directory.Roster
		links, healedAt := blocksync.NewLinks(roster, roster, 0), time.Now().Add(2500*time.Millisecond)
		var connectedAt time.Time
		resolver := peerResolver{
			changes: new(changeTable),
			resolve: func(context.Context, string) ([]netip.AddrPort, error) {
				if time.Now().Before(healedAt) {
					return nil, context.DeadlineExceeded
				}
				return []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7400")}, nil
			},
			setPeers: func(peers []mesh.Peer) {
				if len(peers) == 4 {
					connectedAt = time.Now()
				}
			},
			logger: slog.New(slog.DiscardHandler), resolved: make(map[string][]netip.AddrPort),
		}
		resolver.updatePeers(t.Context(), links)
		resolver.retryUnresolved(t.Context(), links, nil)
		if delay := connectedAt.Sub(healedAt); delay < 0 || delay > time.Second {
			t.Errorf("the mesh got its peers %v after the outage, expected at most 1s", delay)
		}
	})
}
