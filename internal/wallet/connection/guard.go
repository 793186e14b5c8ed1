package connection

import (
	cryptorand "crypto/rand"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// Every payload packet gets an ordinary envelope before the wallet selects its contents. For a query that goes to the
// guard exit, the wallet's goroutine then builds a second one, without c.mutex. So a query changes neither the time of a
// packet nor the distribution of its middle and delays, and never takes the packet of a payment that is entered late.

// guardState belongs to the queries that the wallet has passed to RouteToGuard.
type guardState struct {
	selector route.GuardSelector
	// queryNumber is the request number of the latest one.
	queryNumber uint64
}

// RouteToGuard makes the request with number leave for the guard exit or not at all. Call it before submitting the request.
func (c *Connection) RouteToGuard(number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.schedule.guard.queryNumber = number
}

// RecordQueryProgress notes that a verified answer to the request with number has completed or advanced the wallet's query.
// Without that call an answer counts as a failure of the guard.
func (c *Connection) RecordQueryProgress(number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.schedule.guard.selector.RecordProgress(number)
}

// RecordQueryPart notes that the guard has sent one of the two parts of an answer or, unless isValid, an answer that does not verify.
func (c *Connection) RecordQueryPart(isValid bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.schedule.guard.selector.RecordPart(isValid)
}

// ResetGuard returns to the first guard. Call it when the wallet has no query for the request with number.
func (c *Connection) ResetGuard(number uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.schedule.guard.selector.Reset(number)
}

// buildGuardEnvelope runs without c.mutex. It returns packet.envelope with the guard as the exit of each path but the
// probe, or nil if the request with number is no query for the guard or must not leave in packet.
func (c *Connection) buildGuardEnvelope(packet *payloadPacket, number uint64) *envelope {
	c.mutex.Lock()
	ordinary := packet.envelope
	routes, linkKey := c.drawGuardRoutes(packet, number)
	c.mutex.Unlock()
	if routes == nil {
		return nil
	}
	built := &envelope{paths: slices.Clone(ordinary.paths), probe: ordinary.probe, inputs: ordinary.inputs}
	for index, path := range built.paths {
		if path == built.probe {
			continue
		}
		var err error
		if built.paths[index], err = onion.NewEnvelope(routes[index], cryptorand.Reader); err != nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.schedule.guard.selector.Skip(linkKey) // The keys of the middle have been usable for the ordinary path.
			return nil
		}
	}
	return built
}

// drawGuardRoutes returns the routes of packet.envelope with another exit hop, and that exit's link key.
func (c *Connection) drawGuardRoutes(packet *payloadPacket, number uint64) (routes []onion.Route, linkKey chain.Key) {
	state := &c.schedule.guard
	if number != state.queryNumber || packet != c.schedule.next || packet.envelope == nil {
		return nil, linkKey
	}
	view := c.lightClient.GetView()
	view.Live = view.Live.Subtract(packet.envelope.inputs.suspects)
	guard := state.selector.SelectGuard(&view, number)
	if state.selector.IsSuspected() && packet.mayCheckGuard && c.random.IntN(2) == 0 {
		return nil, linkKey
	}
	for _, path := range packet.envelope.paths {
		drawn := path.Route
		drawn.Exit = route.NewHop(&view, guard, drawn.Exit.Delay)
		routes = append(routes, drawn)
	}
	return routes, view.Roster.Members[guard].LinkKey
}

// selectEnvelope returns the envelope in which packet leaves. A query for the guard becomes cover unless its own is current.
func (c *Connection) selectEnvelope(packet *payloadPacket) *envelope {
	guarded := packet.guardEnvelope
	packet.guardEnvelope = nil
	switch {
	case !packet.isGuarded:
	case guarded != nil && packet.envelope != nil && guarded.inputs == packet.envelope.inputs:
		return guarded
	default:
		packet.requestNumber, packet.request, packet.isGuarded = 0, nil, false
	}
	return packet.envelope
}

// recordGuardFailures counts each query that the entry has forwarded and whose slot has its header. A failure of the
// link, the entry or the chain thus shows the account to no second exit.
func (c *Connection) recordGuardFailures(now time.Time) {
	for _, awaited := range c.replies.awaited {
		// Under the Poisson schedule the entry does not say what it has forwarded.
		isDue := awaited.trace.isForwarded || !c.isSlotted() && now.Sub(awaited.sentAt) > c.getReplyTimeout()
		if !awaited.isGuarded || !isDue || !awaited.session.gapAt.Before(awaited.sentAt) {
			continue
		}
		if hasHeader, _ := c.checkHeaders(awaited.slot, awaited.slot); hasHeader {
			c.schedule.guard.selector.RecordFailure(awaited.requestNumber)
		}
	}
}
