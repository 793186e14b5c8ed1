package node

import (
	"bytes"
	"context"
	"net/netip"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/resolver"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// A validator has no link to a candidate, or to a member at a new address. A lookup shows whether it runs there.

const (
	// presenceEpoch is the roster epoch for which a lookup returns the result of derivePresenceToken.
	presenceEpoch = DescriptorEpoch - 1
	// A probe sends presenceAttemptCount requests, presenceInterval apart.
	presenceAttemptCount, presenceInterval = 4, 500 * time.Millisecond
)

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

// probeMember returns the addresses of member if it answers at one of them.
func (n *Node) probeMember(ctx context.Context, member chain.Member) []netip.AddrPort {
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
			if token, _ := new(phonelink.Lookup).AddResponse(response); bytes.Equal(token, derivePresenceToken(n.genesis.ID(), member.LinkKey)) {
				return addresses
			}
			return nil
		case <-time.After(presenceInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

// probeNewcomers returns chain.Presence.Responders for a change from roster to next, and the addresses of the others
// among them by link key. This validator counts as one, since its router may not return its own request.
func (n *Node) probeNewcomers(ctx context.Context, roster, next *chain.Roster) (responders chain.Bitmap, addresses map[chain.Key][]netip.AddrPort) {
	var probes sync.WaitGroup
	results := make([][]netip.AddrPort, len(next.Members))
	for id := range roster.ListNewcomers(next).All() {
		if next.Members[id].LinkKey == n.transport.linkKey {
			responders.Set(id)
		} else {
			probes.Go(func() { results[id] = n.probeMember(ctx, next.Members[id]) })
		}
	}
	probes.Wait()
	addresses = make(map[chain.Key][]netip.AddrPort)
	for id, result := range results {
		if result != nil {
			responders.Set(chain.ValidatorID(id))
			addresses[next.Members[id].LinkKey] = result
		}
	}
	return responders, addresses
}
