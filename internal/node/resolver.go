package node

import (
	"context"
	"log/slog"
	"net/netip"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/transport/mesh"
	"github.com/bilvana/mixledger/internal/transport/resolver"
)

const resolveInterval = 30 * time.Second

// peerResolver turns a roster into the mesh's peers.
type peerResolver struct {
	resolve  resolver.LookupFunc
	setPeers func([]mesh.Peer)
	logger   *slog.Logger
	resolved map[string][]netip.AddrPort // the last successful result for each Member.Address
}

// resolvePeers gives the mesh the roster's addresses, after each roster change and periodically for host names.
func (n *Node) resolvePeers(ctx context.Context) error {
	peers := peerResolver{resolver.LookUp, n.transport.setPeers, n.logger, make(map[string][]netip.AddrPort)}
	for {
		peers.updatePeers(ctx, n.links.Load())
		select {
		case <-n.rosterChanged:
		case <-time.After(resolveInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// updatePeers applies links before any lookup, because a member chooses its host name and can make the
// lookup time out, and until then the mesh would still authenticate a removed member.
func (r *peerResolver) updatePeers(ctx context.Context, links *blocksync.Links) {
	var hostNamed []chain.Member
	for id := range links.IDs.All() {
		member := *links.Members[id]
		if literal := resolver.ParseLiteral(member.Address); literal != nil {
			r.resolved[member.Address] = literal
		} else {
			hostNamed = append(hostNamed, member)
		}
	}
	if r.publishPeers(links); len(hostNamed) == 0 {
		return
	}
	var lookups sync.WaitGroup
	addresses, errs := make([][]netip.AddrPort, len(hostNamed)), make([]error, len(hostNamed))
	for index, member := range hostNamed {
		lookups.Go(func() { addresses[index], errs[index] = r.resolve(ctx, member.Address) })
	}
	lookups.Wait()
	for index, member := range hostNamed {
		if errs[index] == nil {
			r.resolved[member.Address] = addresses[index]
		} else if ctx.Err() == nil {
			r.logger.Warn("cannot resolve a validator's address", "validator", member.Name, "error", errs[index])
		}
	}
	r.publishPeers(links)
}

func (r *peerResolver) publishPeers(links *blocksync.Links) {
	var peers []mesh.Peer
	for id := range links.IDs.All() {
		if addresses := r.resolved[links.Members[id].Address]; len(addresses) > 0 {
			peers = append(peers, mesh.Peer{ID: uint16(id), Address: addresses[0], Alternatives: addresses[1:], LinkKey: links.Members[id].LinkKey})
		}
	}
	r.setPeers(peers)
}
