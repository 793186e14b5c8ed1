package node

import (
	"bytes"
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/resolver"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// A validator has no link to a candidate, or to a member at a new address. A lookup shows whether it runs there.

const (
	// presenceEpoch is the roster epoch for which a lookup returns the result of derivePresenceToken, and a presenceState.
	presenceEpoch = DescriptorEpoch - 1
	// A probe sends presenceAttemptCount requests, presenceInterval apart.
	presenceAttemptCount, presenceInterval = 4, 500 * time.Millisecond
)

// presenceState says whether a validator could vote once it is linked.
type presenceState uint8

const (
	presenceUnanswered presenceState = iota
	presenceReady
	presenceCopy
	presenceStale
)

func (n *Node) getPresenceState() presenceState {
	switch status := n.replicaStatus.Load(); {
	case status.Disk == protocol.DiskStale.String():
		return presenceStale
	case status.DiskIsCopy:
		return presenceCopy
	}
	return presenceReady
}

// derivePresenceToken differs for a validator that could not link, since it has another genesis, format or key.
func derivePresenceToken(chainID chain.Hash, linkKey chain.Key) []byte {
	meshID := deriveMeshID(chainID)
	token := chain.ComputeHash("presence", append(meshID[:], linkKey[:]...))
	return token[:]
}

// presenceProbes maps each unanswered lookup to the channel for its response, which has a capacity of 1.
type presenceProbes struct{ byLookup sync.Map }

// handleDatagram reports whether data answers a probe. It never blocks.
func (p *presenceProbes) handleDatagram(data []byte) (isConsumed bool) {
	if !phonelink.IsLookupResponse(data) {
		return false
	}
	for key := range p.byLookup.Range {
		if key.(*phonelink.Lookup).MatchesResponse(data) {
			if responses, found := p.byLookup.LoadAndDelete(key); found {
				responses.(chan []byte) <- bytes.Clone(data)
			}
			return true
		}
	}
	return false
}

// probeMember returns the addresses of member, and its state if it answers at one of them.
func (n *Node) probeMember(ctx context.Context, member chain.Member) ([]netip.AddrPort, presenceState) {
	addresses := resolver.ParseLiteral(member.Address)
	if addresses == nil {
		addresses, _ = resolver.LookUp(ctx, member.Address) // A name without addresses gets no request.
	}
	lookup, responses := phonelink.NewLookup(presenceEpoch), make(chan []byte, 1)
	n.transport.probes.byLookup.Store(lookup, responses)
	defer n.transport.probes.byLookup.Delete(lookup)
	for attempt := 0; attempt < presenceAttemptCount && len(addresses) > 0 && ctx.Err() == nil; attempt++ {
		n.transport.scheduler.SendDatagram(egress.ClassSync, udp.Datagram{Address: addresses[attempt%len(addresses)], Data: lookup.BuildRequest()})
		select {
		case response := <-responses:
			// A new Lookup parses it, since handleDatagram may still read this one.
			answer, _ := new(phonelink.Lookup).AddResponse(response)
			if state, found := bytes.CutPrefix(answer, derivePresenceToken(n.genesis.ID(), member.LinkKey)); found && len(state) == 1 {
				return addresses, min(presenceState(state[0]), presenceStale)
			}
			return nil, presenceUnanswered
		case <-time.After(presenceInterval):
		case <-ctx.Done():
		}
	}
	return nil, presenceUnanswered
}

// probeNewcomers returns the presence of the newcomers in a change from roster to next, and the addresses of the
// responders by link key. This validator does not ask itself, since its router may not return the request.
func (n *Node) probeNewcomers(ctx context.Context, roster, next *chain.Roster) (presence chain.Presence, addresses map[chain.Key][]netip.AddrPort) {
	var probes sync.WaitGroup
	results, states := make([][]netip.AddrPort, len(next.Members)), make([]presenceState, len(next.Members))
	newcomers := roster.ListNewcomers(next)
	for id := range newcomers.All() {
		if next.Members[id].LinkKey == n.transport.linkKey {
			states[id] = n.getPresenceState()
		} else {
			probes.Go(func() { results[id], states[id] = n.probeMember(ctx, next.Members[id]) })
		}
	}
	probes.Wait()
	addresses = make(map[chain.Key][]netip.AddrPort)
	for id := range newcomers.All() {
		switch states[id] {
		case presenceUnanswered:
			continue
		case presenceStale:
			presence.Stale.Set(id)
		case presenceCopy:
			presence.Copies.Set(id)
		case presenceReady:
		}
		presence.Responders.Set(id)
		addresses[next.Members[id].LinkKey] = results[id]
	}
	return presence, addresses
}
