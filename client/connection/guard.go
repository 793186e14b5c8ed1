package connection

import (
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// Every payload onion gets a layer for the guard before the wallet selects its contents. A query or cover leaves in that
// layer, which the onion's exit relays, and a payment leaves without it. So no route depends on a packet's contents, and
// only the guard can tell a query from cover. See journal/query-routes.md.

// payloadPath is the onion of a payload packet or of a probe.
type payloadPath struct {
	*onion.Envelope
	// guardLayer is nil if no exit has a usable key.
	guardLayer *onion.GuardLayer
	// isFirstGuard is set if guardLayer is for the account's first guard. Cover goes to no other, since exits can count it
	// and so would learn the phone's later guards too.
	isFirstGuard bool
}

// guardState belongs to the queries that the wallet has passed to RouteToGuard.
type guardState struct {
	selector route.GuardSelector
	// queryNumber is the request number of the latest one.
	queryNumber uint64
}

// RouteToGuard makes the request with number leave for the guard exit or not at all. It must have at most
// message.MaxGuardRequestSize bytes. Call it before submitting the request.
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

// addGuardLayer returns the path of built, which may be nil.
func (c *Connection) addGuardLayer(built *onion.Envelope, inputs envelopeInputs) *payloadPath {
	if built == nil {
		return nil
	}
	state, view, path := &c.schedule.guard, c.lightClient.GetView(), &payloadPath{Envelope: built}
	view.Live = view.Live.Subtract(inputs.suspects)
	label := message.GetGuardLabel(built.Route.Slot, view.Roster.Parameters)
	for range maxRouteDraws {
		guard := state.selector.SelectGuard(&view, state.queryNumber+1)
		if layer, err := onion.NewGuardLayer(uint16(guard), view.GetMixKey(guard), label, c.random); err == nil {
			path.guardLayer, path.isFirstGuard = layer, guard == state.selector.GetFirstGuard(view.Roster)
			break
		}
		state.selector.Skip(view.Roster.Members[guard].LinkKey)
	}
	return path
}

// omitsQuery draws whether packet is cover in place of a query for the guard, which tests a suspected guard.
func (c *Connection) omitsQuery(packet *payloadPacket) bool {
	return c.schedule.guard.selector.IsSuspected() && packet.mayTestGuard && c.random.IntN(2) == 0
}

// encodeBody returns the body for request, which is nil for cover. It does the same work whatever the result is.
func (p *payloadPath) encodeBody(request []byte, isGuarded bool) []byte {
	var query []byte
	if isGuarded {
		query, request = request, nil
	}
	body := message.EncodeBody(message.BodyCover, nil)
	if p.guardLayer != nil {
		if relayed := message.EncodeGuardBody(p.guardLayer, query); isGuarded || p.isFirstGuard {
			body = relayed
		}
	}
	if direct := message.EncodeBody(message.BodyRequest, request); request != nil {
		return direct
	}
	return body
}

// recordGuardFailures counts each query that its exit has relayed in time and whose slot has its header. A failure of the
// link, the chain or a mix thus shows the account to no second exit, and neither does an entry that drops or delays packets.
func (c *Connection) recordGuardFailures() {
	for _, awaited := range c.replies.awaited {
		if !awaited.isRelayed || !awaited.session.gapAt.Before(awaited.sentAt) {
			continue
		}
		if hasHeader, _ := c.checkHeaders(awaited.slot, awaited.slot); hasHeader {
			c.schedule.guard.selector.RecordFailure(awaited.requestNumber)
		}
	}
}
