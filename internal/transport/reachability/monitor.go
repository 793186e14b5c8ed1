// Package reachability tells an entry whether it can serve phones: whether it reaches the other
// validators, and whether a host that it has not sent to can reach it.
package reachability

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/mesh"
)

// All waits are counted in rounds and not by the clock, so a paused process gives its peers the full time to answer.
const (
	// pingInterval exceeds the RTT between two slow links.
	pingInterval = 400 * time.Millisecond
	// sampleSize peers are asked first. More are asked only if that fails.
	sampleSize = 3
	// isolationRoundCount unanswered rounds show a partition. Each pings the next pingsPerRound peers, in a cycle.
	isolationRoundCount, pingsPerRound = 4, 64

	portProbeTimeout = 2 * time.Second
	// portProbeRoundCount rounds in which too few probes arrive show a closed port.
	portProbeRoundCount = 3
	openPortInterval    = time.Minute
	closedPortInterval  = 10 * time.Second
)

// Links is the part of mesh.Mesh that a Monitor uses.
type Links interface {
	Ping(to uint16)
	RequestPortProbe(to uint16)
	GetPeerState(id uint16) mesh.PeerState
}

// Monitor runs the two checks. Set the exported fields before use.
type Monitor struct {
	Links Links
	// GetRoster returns the current roster and this validator's ID. Only an entry is checked.
	GetRoster func() (*chain.Roster, chain.ValidatorID)
	// HasBacklogSince reports whether datagrams have waited in the socket since the given time.
	HasBacklogSince func(time.Time) bool
	// OnIsolationChange reports whether the validator reaches less than a third of the stake, so that
	// the chain can continue without it.
	OnIsolationChange func(isIsolated bool)
	// OnPortChange reports a change of IsPortClosed.
	OnPortChange func(isClosed bool)

	isPortClosed atomic.Bool
}

// IsPortClosed reports that validators reach this entry only because it sends to them first.
func (m *Monitor) IsPortClosed() bool { return m.isPortClosed.Load() }

// check is the peers of one entry, in random order, at the start of one measurement.
type check struct {
	links     Links
	roster    *chain.Roster
	self      chain.ValidatorID
	peers     []chain.ValidatorID
	startedAt time.Time
}

// startCheck returns nil unless the validator is an entry.
func (m *Monitor) startCheck() *check {
	roster, self := m.GetRoster()
	if !roster.Has(self) || roster.Members[self].Layer != chain.LayerEntry {
		return nil
	}
	peers := slices.DeleteFunc(slices.Collect(roster.Occupied().All()), func(id chain.ValidatorID) bool { return id == self })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return &check{m.Links, roster, self, peers, time.Now()}
}

func (c *check) getSample() []chain.ValidatorID { return c.peers[:min(sampleSize, len(c.peers))] }

// selectSince returns the peers whose event, as getTime reads it, is not before the start.
func (c *check) selectSince(peers []chain.ValidatorID, getTime func(mesh.PeerState) time.Time) (selected chain.Bitmap) {
	for _, id := range peers {
		if !getTime(c.links.GetPeerState(uint16(id))).Before(c.startedAt) {
			selected.Set(id)
		}
	}
	return selected
}

// sendAndWait calls send for each of peers, waits for timeout and reports whether ctx is still active.
func sendAndWait(ctx context.Context, peers []chain.ValidatorID, send func(to uint16), timeout time.Duration) bool {
	for _, id := range peers {
		send(uint16(id))
	}
	select {
	case <-time.After(timeout):
		return true
	case <-ctx.Done():
		return false
	}
}

// WatchIsolation calls OnIsolationChange until ctx ends.
func (m *Monitor) WatchIsolation(ctx context.Context) error {
	for wasIsolated := false; ; {
		c := m.startCheck()
		isIsolated := c != nil && c.measureIsolation(ctx, wasIsolated)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		// The answers may be in the socket's queue, and a false report would add the phones' searches to it.
		if isIsolated && m.HasBacklogSince(c.startedAt) {
			isIsolated = wasIsolated
		}
		if isIsolated != wasIsolated {
			m.OnIsolationChange(isIsolated)
		}
		if wasIsolated = isIsolated; c == nil {
			sendAndWait(ctx, nil, nil, closedPortInterval)
		}
	}
}

func (c *check) measureIsolation(ctx context.Context, wasIsolated bool) bool {
	getPingTime := func(state mesh.PeerState) time.Time { return state.AnsweredPingAt }
	// A sample can lie within a small partition, so it never ends an isolation.
	if sample := c.getSample(); !wasIsolated &&
		(!sendAndWait(ctx, sample, c.links.Ping, pingInterval) || 2*c.selectSince(sample, getPingTime).Count() > len(sample)) {
		return false
	}
	asked := c.peers[:min(len(c.peers), isolationRoundCount*pingsPerRound)]
	askedStake := c.roster.Members[c.self].Stake
	for _, id := range asked {
		askedStake += c.roster.Members[id].Stake
	}
	batches := slices.Collect(slices.Chunk(asked, pingsPerRound))
	if len(batches) == 0 {
		batches = append(batches, nil)
	}
	for round := range isolationRoundCount {
		isActive := sendAndWait(ctx, batches[round%len(batches)], c.links.Ping, pingInterval)
		heard := c.selectSince(asked, getPingTime)
		heard.Set(c.self)
		if !isActive || 3*c.roster.SumStake(heard) >= askedStake {
			return false
		}
	}
	return true
}

// WatchPort updates IsPortClosed until ctx ends.
func (m *Monitor) WatchPort(ctx context.Context) error {
	for interval := portProbeTimeout; sendAndWait(ctx, nil, nil, interval); {
		isClosed, isKnown := false, true
		c := m.startCheck()
		if c != nil {
			isClosed, isKnown = c.measurePort(ctx, m.IsPortClosed())
		}
		if isKnown && m.isPortClosed.Swap(isClosed) != isClosed {
			m.OnPortChange(isClosed)
		}
		if interval = closedPortInterval; c != nil && isKnown && !isClosed {
			interval = openPortInterval
		}
	}
	return ctx.Err()
}

// measurePort needs a third of the stake for either result, because a faulty peer can claim a probe that it has not
// sent, or send one from its usual port.
func (c *check) measurePort(ctx context.Context, wasClosed bool) (isClosed, isKnown bool) {
	getArrivalTime := func(state mesh.PeerState) time.Time { return state.PortProbeArrivedAt }
	getSendTime := func(state mesh.PeerState) time.Time { return state.PortProbeSentAt }
	// A sample can be all faulty, so it never opens a closed port.
	if sample := c.getSample(); !wasClosed {
		isActive := sendAndWait(ctx, sample, c.links.RequestPortProbe, portProbeTimeout)
		arrived, senders := c.selectSince(sample, getArrivalTime), c.selectSince(sample, getSendTime)
		// If the sample says nothing, the links are down or slow, and asking all would only add load.
		if !isActive || senders.Subtract(arrived).Count() == 0 {
			return false, arrived.Count() > 0
		}
	}
	var arrived chain.Bitmap
	for range portProbeRoundCount {
		c.startedAt = time.Now()
		if !sendAndWait(ctx, c.peers, c.links.RequestPortProbe, portProbeTimeout) {
			return false, false
		}
		arrived = arrived.Union(c.selectSince(c.peers, getArrivalTime))
		if c.roster.IncludesHonest(c.roster.SumStake(arrived)) {
			return false, true
		}
		missing := c.selectSince(c.peers, getSendTime).Subtract(arrived)
		if !c.roster.IncludesHonest(c.roster.SumStake(missing)) {
			return false, false
		}
	}
	return true, true
}
