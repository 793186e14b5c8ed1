package node

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/rosterlookup"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

func (n *Node) createFinder() *rosterlookup.Finder {
	return rosterlookup.New(rosterlookup.Config{
		GetMissingEpoch: func() uint32 { return n.links.Load().MissingEpoch },
		ListTargets:     n.listLookupTargets, AddTransition: n.addTransition,
		Send: func(datagram udp.Datagram) { n.transport.scheduler.SendDatagram(egress.ClassSync, datagram) },
	})
}

// onLinks publishes the replica's links to the other goroutines.
func (n *Node) onLinks(links *blocksync.Links) {
	n.links.Store(links)
	select {
	case n.rosterChanged <- struct{}{}:
	default:
	}
}

// listLookupTargets returns an address of each peer without a link, since either end may lack the roster that holds
// the other. A validator that abstains asks all peers.
func (n *Node) listLookupTargets() (targets []netip.AddrPort, memberCount int) {
	peers, isAbstaining := n.transport.peers.Load(), n.replicaStatus.Load().Abstaining
	if peers == nil {
		return nil, 0
	}
	for _, peer := range *peers {
		if peer.LinkKey != n.transport.linkKey && (isAbstaining || !n.transport.mesh.GetPeerState(peer.ID).Connected) {
			addresses := append([]netip.AddrPort{peer.Address}, peer.Alternatives...)
			targets = append(targets, addresses[rand.IntN(len(addresses))])
		}
	}
	return targets, len(*peers)
}

func (n *Node) addTransition(ctx context.Context, encoded []byte) bool {
	transition, err := wire.Decode(encoded, chain.ReadTransition)
	isAdded := make(chan bool, 1)
	return err == nil && n.callReplica(ctx, func(now time.Time) { isAdded <- n.replica.AddTransition(now, transition) }) == nil && <-isAdded
}
