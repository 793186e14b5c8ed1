package node

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/transport/mesh"
	"github.com/bilvana/mixledger/internal/transport/resolver"
)

const (
	resolveInterval = 30 * time.Second
	// unresolvedInterval replaces it for a host name that has no address yet, since that member has no link.
	unresolvedInterval = time.Second
)

// peerResolver turns a roster into the mesh's peers.
type peerResolver struct {
	resolve  resolver.LookupFunc
	setPeers func([]mesh.Peer)
	logger   *slog.Logger
	resolved map[string][]netip.AddrPort // the last successful result for each Member.Address
	// lanAddresses is Config.LANAddresses.
	lanAddresses map[string]netip.AddrPort
	changes      *changeTable
}

// resolvePeers gives the mesh the roster's addresses, after each roster change and periodically for host names.
func (n *Node) resolvePeers(ctx context.Context) error {
	peers := peerResolver{resolver.LookUp, n.transport.setPeers, n.logger, make(map[string][]netip.AddrPort), n.config.LANAddresses, &n.changes}
	for ctx.Err() == nil {
		links := n.links.Load()
		peers.updatePeers(ctx, links)
		peers.retryUnresolved(ctx, links, n.rosterChanged)
	}
	return ctx.Err()
}

// retryUnresolved repeats the lookups that have never succeeded, for resolveInterval or until rosterChanged.
func (r *peerResolver) retryUnresolved(ctx context.Context, links *blocksync.Links, rosterChanged <-chan struct{}) {
	deadline := time.After(resolveInterval)
	for {
		var unresolved []chain.Member
		var retry <-chan time.Time
		for _, member := range links.Members {
			if len(r.resolved[member.Address]) == 0 {
				unresolved, retry = append(unresolved, *member), time.After(unresolvedInterval)
			}
		}
		select {
		case <-retry:
			r.resolveMembers(ctx, unresolved)
			r.publishPeers(links)
			continue
		case <-rosterChanged:
		case <-deadline:
		case <-ctx.Done():
		}
		return
	}
}

// resolveMembers returns the error of each member's lookup.
func (r *peerResolver) resolveMembers(ctx context.Context, members []chain.Member) []error {
	var lookups sync.WaitGroup
	addresses, errs := make([][]netip.AddrPort, len(members)), make([]error, len(members))
	for index, member := range members {
		lookups.Go(func() { addresses[index], errs[index] = r.resolve(ctx, member.Address) })
	}
	lookups.Wait()
	for index, member := range members {
		if errs[index] == nil {
			r.resolved[member.Address] = addresses[index]
		}
	}
	return errs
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
	for index, err := range r.resolveMembers(ctx, hostNamed) {
		if err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot resolve a validator's address", "validator", hostNamed[index].Name, "error", err)
		}
	}
	r.publishPeers(links)
}

func (r *peerResolver) publishPeers(links *blocksync.Links) {
	var peers []mesh.Peer
	for id := range links.IDs.All() {
		addresses := r.resolved[links.Members[id].Address]
		if address, found := r.lanAddresses[links.Members[id].Name]; found && !slices.Contains(addresses, address) {
			addresses = append(slices.Clip(addresses), address)
		}
		addresses = slices.Concat(addresses, r.changes.getMoveAddresses(id, links.Members[id].LinkKey))
		if len(addresses) > 0 {
			peers = append(peers, mesh.Peer{ID: uint16(id), Address: addresses[0], Alternatives: addresses[1:], LinkKey: links.Members[id].LinkKey})
		}
	}
	r.setPeers(peers)
}
