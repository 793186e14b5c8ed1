package node

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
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
		ListTargets:     n.listLookupTargets, AddTransition: n.addTransition, ListPossibleHolders: n.listPossibleHolders,
		CompareTransition: n.compareTransition,
		// Retired keys can forge an old transition, which must not stop a chain that runs.
		IsHalted: func() bool {
			return time.Since(*n.committedAt.Load()) > n.genesis.Parameters.BlockInterval*haltHalfSlots/2
		},
		Send: func(datagram udp.Datagram) { n.transport.scheduler.SendDatagram(egress.ClassSync, datagram) },
	})
}

// onLinks publishes the replica's links to the other goroutines.
func (n *Node) onLinks(links *blocksync.Links) {
	n.links.Store(links)
	n.upgrader.changed.notify()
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
			addresses := peer.ListAddresses()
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

func (n *Node) compareTransition(ctx context.Context, encoded []byte) {
	if transition, err := wire.Decode(encoded, chain.ReadTransition); err == nil {
		_ = n.callReplica(ctx, func(now time.Time) { n.replica.CompareTransition(now, transition) }) // It fails only after ctx ends.
	}
}

// checkHandover reports whether the validator is outside the latest roster, and less than a third of that roster claims a
// block above the transition to it. Such a block shows that a quorum of that roster has stored the transition's block,
// whose only copy may otherwise be here. unconfirmed lists whom to ask.
func (n *Node) checkHandover() (isPending bool, unconfirmed []netip.AddrPort) {
	links, peers := n.links.Load(), n.transport.peers.Load()
	if _, isMember := links.Latest.FindVoteKey(n.signer.PublicKey()); isMember || links.Latest.Epoch == 0 {
		return false, nil
	}
	encoded, _ := n.replica.ReadTransition(links.Latest.Epoch - 1) // A missing transition fails to decode.
	transition, err := wire.Decode(encoded, chain.ReadTransition)
	if peers == nil || err != nil {
		return true, nil
	}
	hasLaterBlock := func(address netip.AddrPort) bool {
		return n.transport.finder.GetClaimedHeight(address) > transition.Proof.Header.Height
	}
	stakes := make(map[chain.Key]uint64)
	for _, member := range links.Latest.Members {
		stakes[member.LinkKey] = member.Stake
	}
	var holderStake uint64
	for _, peer := range *peers {
		if addresses := peer.ListAddresses(); slices.ContainsFunc(addresses, hasLaterBlock) {
			holderStake += stakes[peer.LinkKey]
		} else if stakes[peer.LinkKey] > 0 {
			unconfirmed = append(unconfirmed, addresses...)
		}
	}
	if links.Latest.IncludesHonest(holderStake) {
		return false, nil
	}
	return true, unconfirmed
}

func (n *Node) listPossibleHolders() []netip.AddrPort {
	_, unconfirmed := n.checkHandover()
	return unconfirmed
}
