package connection

import (
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// maxAddressesPerRound bounds the addresses of one host that one round of a search tries.
	maxAddressesPerRound = 3
	// A phone on the fallback tries UDP after firstUDPRetrySlots, and then at
	// intervals that double up to maxUDPRetrySlots.
	firstUDPRetrySlots = 2
	maxUDPRetrySlots   = 32
	// After maxUnconfirmedSessions in a row over UDP, a firewall probably passes only handshakes. No test but another
	// session would show otherwise, and that can cost a slot, so the phone waits blockedUDPRetrySlots.
	maxUnconfirmedSessions = 2
	blockedUDPRetrySlots   = 360
)

// endpoint is one way to reach a validator.
type endpoint struct {
	address    netip.AddrPort
	isFallback bool
	// host is the name or literal that address was resolved from.
	host string
}

// socketSet selects the sockets of Config.Listen and Config.ListenFallback.
type socketSet uint8

const (
	primarySocket socketSet = 1 << iota
	fallbackSocket
	bothSockets = primarySocket | fallbackSocket
)

func (e endpoint) getSocket() socketSet {
	if e.isFallback {
		return fallbackSocket
	}
	return primarySocket
}

// fallbackState is the part of entrySelector that chooses among addresses and sockets.
type fallbackState struct {
	// reachedAddress is where the last response came from. Its family is tried first.
	reachedAddress netip.Addr
	// lastUDPReceiveTime is the later of the start of the search mode and the last response over UDP.
	lastUDPReceiveTime time.Time
	fallbackRound      int
	// unconfirmedCount counts the UDP sessions that have fallen silent since the last acknowledgement over UDP, without one.
	unconfirmedCount int

	udpRetryAt    time.Time
	udpRetrySlots int
}

// listEndpoints returns where to send a request for hostPort. The first goes to the likeliest address.
// After a failure the name is resolved again, and every address gets its turn.
func (c *Connection) listEndpoints(hostPort string, hasFailed bool, sockets socketSet) (endpoints []endpoint) {
	addresses, reached := slices.Clone(c.config.Network.Resolver.Get(hostPort, hasFailed)), c.entries.reachedAddress
	if len(addresses) > 1 && hasFailed {
		c.entries.random.Shuffle(
			len(addresses),
			func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] },
		)
		addresses = addresses[:min(len(addresses), maxAddressesPerRound)]
	} else if len(addresses) > 1 {
		index := slices.IndexFunc(addresses, func(address netip.AddrPort) bool { return address.Addr().Is6() == reached.Is6() })
		addresses = addresses[max(index, 0):][:1]
	}
	host, _, _ := net.SplitHostPort(hostPort) // It is valid if it has addresses.
	for _, address := range addresses {
		if sockets&primarySocket != 0 {
			endpoints = append(endpoints, endpoint{address, false, host})
		}
		if sockets&fallbackSocket != 0 {
			endpoints = append(endpoints, endpoint{address, true, host})
		}
	}
	return endpoints
}

func (c *Connection) recordReachable(now time.Time, reached endpoint) {
	c.entries.reachedAddress = reached.address.Addr()
	if !reached.isFallback {
		c.entries.lastUDPReceiveTime = now
	}
}

func (c *Connection) isUDPBlocked() bool {
	return c.fallback != nil && c.entries.unconfirmedCount >= maxUnconfirmedSessions
}

// selectSockets returns the sockets that this round of a search uses for the assigned entry and for
// other validators. A stalled entry must not get a TLS handshake from each of its phones, so a phone that
// was using UDP first waits for a slot in which no validator has answered.
func (c *Connection) selectSockets(now time.Time) (forTarget, forOthers socketSet) {
	state, delay := &c.entries, c.genesis.Parameters.BlockInterval
	if c.isUDPBlocked() && (state.mode == searchBackups && now.Sub(state.lastUDPReceiveTime) < delay ||
		state.mode != searchBackups && state.current.endpoint.isFallback) {
		return fallbackSocket, fallbackSocket
	}
	if state.current == nil {
		delay = promptRoundCount * initialTimeout
	} else if state.current.endpoint.isFallback {
		return bothSockets, bothSockets
	}
	if c.fallback == nil || state.mode != searchBackups || now.Sub(state.lastUDPReceiveTime) < delay {
		return primarySocket, primarySocket
	}
	state.fallbackRound++
	if state.fallbackRound == 1 {
		return bothSockets, primarySocket
	}
	return bothSockets, bothSockets
}

// scheduleUDPRetry is called before adopted becomes the current session.
// UDP that worked only briefly keeps the backoff.
func (c *Connection) scheduleUDPRetry(now time.Time, adopted *session) {
	state, interval := &c.entries, c.genesis.Parameters.BlockInterval
	if !adopted.endpoint.isFallback {
		return
	}
	if c.isUDPBlocked() {
		state.udpRetryAt, state.udpRetrySlots = now.Add(blockedUDPRetrySlots*interval), maxUDPRetrySlots
		return
	}
	if now.Sub(state.udpRetryAt) > maxUDPRetrySlots*interval {
		state.udpRetrySlots = firstUDPRetrySlots
	}
	state.udpRetryAt = now.Add(time.Duration(state.udpRetrySlots) * interval)
}

// retryUDP tries UDP again just after a slot's frame, when a new session loses no packet in flight.
func (c *Connection) retryUDP(now time.Time) {
	state := &c.entries
	current := state.current
	if !current.endpoint.isFallback || !current.beaconAt.After(state.udpRetryAt) || !c.isCurrentEntry(current.entry) {
		return
	}
	state.udpRetrySlots = min(2*state.udpRetrySlots, maxUDPRetrySlots)
	state.udpRetryAt = now.Add(time.Duration(state.udpRetrySlots) * c.genesis.Parameters.BlockInterval)
	c.queryEntry(current.entry, queryPath, primarySocket)
}

// changesSocket reports whether candidate reaches the current entry over the other socket, and that is preferable.
func (c *Connection) changesSocket(candidate *session) bool {
	current := c.entries.current
	if current == nil || candidate.linkKey != current.linkKey ||
		candidate.endpoint.isFallback == current.endpoint.isFallback {
		return false
	}
	return current.endpoint.isFallback || c.entries.mode == searchFallback
}
