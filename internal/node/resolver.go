package node

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/mesh"
)

const (
	resolveInterval = 30 * time.Second
	resolveTimeout  = 2 * time.Second
)

// peerResolver turns a roster into the mesh's peers.
type peerResolver struct {
	resolve  func(ctx context.Context, address string) (netip.AddrPort, error)
	setPeers func([]mesh.Peer)
	logger   *slog.Logger
	resolved map[string]netip.AddrPort // the last successful result for each Member.Address
}

// resolvePeers gives the mesh the roster's addresses, after each roster change and periodically for host names.
func (n *Node) resolvePeers(ctx context.Context) error {
	resolver := peerResolver{resolveAddress, n.transport.mesh.SetPeers, n.logger, make(map[string]netip.AddrPort)}
	for {
		resolver.updatePeers(ctx, n.chainState.Load().Directory.Roster)
		select {
		case <-n.rosterChanged:
		case <-time.After(resolveInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// updatePeers applies roster before any lookup, because a member chooses its host name and can make the
// lookup time out, and until then the mesh would still authenticate a removed member.
func (r *peerResolver) updatePeers(ctx context.Context, roster *chain.Roster) {
	var hostNamed []chain.Member
	for id := range roster.Occupied().All() {
		member := roster.Members[id]
		if literal, err := netip.ParseAddrPort(member.Address); err == nil {
			r.resolved[member.Address] = netip.AddrPortFrom(literal.Addr().Unmap(), literal.Port())
		} else {
			hostNamed = append(hostNamed, member)
		}
	}
	if r.publishPeers(roster); len(hostNamed) == 0 {
		return
	}
	var lookups sync.WaitGroup
	addresses, errs := make([]netip.AddrPort, len(hostNamed)), make([]error, len(hostNamed))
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
	r.publishPeers(roster)
}

func (r *peerResolver) publishPeers(roster *chain.Roster) {
	var peers []mesh.Peer
	for id := range roster.Occupied().All() {
		if address, found := r.resolved[roster.Members[id].Address]; found {
			peers = append(peers, mesh.Peer{ID: uint16(id), Address: address, LinkKey: roster.Members[id].LinkKey})
		}
	}
	r.setPeers(peers)
}

func resolveAddress(ctx context.Context, address string) (netip.AddrPort, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return netip.AddrPort{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	hosts, err := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	first := slices.MinFunc(hosts, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) }) // IPv4 sorts first
	return netip.ParseAddrPort(net.JoinHostPort(first.Unmap().String(), port))
}
