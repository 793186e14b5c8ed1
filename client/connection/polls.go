package connection

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// A phone that no entry has answered in the first rounds of its search polls: it sends only status requests, and a
// handshake or a lookup follows a response. So it notices the network's return within seconds, for little data.

const (
	// pollPercent of a slot is the longest time between two polls.
	pollPercent = 30
	// wideRoundCount rounds after the first ones also poll backupsPerRound members.
	wideRoundCount = 2
	// fallbackPollSlots separates the polls over the fallback of a phone whose session uses UDP, or whose
	// polls over UDP are answered.
	fallbackPollSlots = 4
	// A status response is not authenticated, and a path may pass nothing larger. So after promptHandshakeCount
	// handshakes with available entries, only one in handshakeSlots is outside the budget.
	promptHandshakeCount, handshakeSlots = 12, 2
)

// The validators that polls go to, in turn.
const (
	pollTarget = iota
	pollBackup
	pollMember
	pollKindCount
)

// pollState is the part of entrySelector that belongs to the polls of one search.
type pollState struct {
	pollCount, fallbackPollCount int
	fallbackPollAt               time.Time
	// answeredSockets holds those over which any validator has answered a status request.
	answeredSockets socketSet
	// exemptions is indexed by socket.
	exemptions [bothSockets]exemption
}

// exemption counts the handshakes that were sent outside the budget.
type exemption struct {
	count  int
	lastAt time.Time
}

// takeExemption returns the priority of a handshake with an entry that says over socket that it is available.
func (c *Connection) takeExemption(now time.Time, socket socketSet) priority {
	used := &c.entries.exemptions[socket]
	if used.count >= promptHandshakeCount && now.Sub(used.lastAt) < handshakeSlots*c.genesis.Parameters.BlockInterval {
		return priorityHandshake
	}
	used.count, used.lastAt = used.count+1, now
	return priorityExempt
}

func (c *Connection) isPolling() bool {
	return c.reachesNoEntry() && c.entries.searchRound > promptRoundCount+1
}

// isNetworkDown reports that no entry has answered the wide rounds either.
func (c *Connection) isNetworkDown() bool {
	return c.reachesNoEntry() && c.entries.searchRound > promptRoundCount+wideRoundCount && c.entries.refusal == nil
}

// tryEntry starts a handshake with entry, or sends a status request if the budget has no room for that.
func (c *Connection) tryEntry(now time.Time, entry chain.ValidatorID, sockets socketSet) {
	for _, socket := range [...]socketSet{primarySocket, fallbackSocket} {
		switch {
		case sockets&socket == 0:
		case !c.reachesNoEntry() || c.canAfford(udp.Datagram{}.WireSize()+phonelink.InitiationSize, priorityHandshake):
			c.startHandshake(now, entry, socket)
		default:
			c.queryEntry(entry, queryAvailability, socket)
		}
	}
}

// sendPolls sends one round of status requests.
func (c *Connection) sendPolls(now time.Time, sockets socketSet) {
	state, interval := &c.entries, c.genesis.Parameters.BlockInterval
	isUDPAnswered := state.answeredSockets&primarySocket != 0
	c.repeatLookups(now)
	if sockets&fallbackSocket != 0 && c.fallback != nil && !now.Before(state.fallbackPollAt) &&
		c.canAfford(fallbackSetupSize, priorityFallbackPoll) {
		c.sendPoll(state.fallbackPollCount, fallbackSocket)
		state.fallbackPollCount++
		if state.fallbackPollAt = now.Add(interval); isUDPAnswered || state.current != nil && !state.current.endpoint.isFallback {
			state.fallbackPollAt = now.Add(fallbackPollSlots * interval)
		}
	}
	if sockets&primarySocket == 0 {
		return
	}
	count := 1
	if isUDPAnswered { // The link works, so the phone looks for the entries that do.
		count = 2
	}
	for range count {
		c.sendPoll(state.pollCount, primarySocket)
		state.pollCount++
	}
	if state.searchRound <= promptRoundCount+wideRoundCount {
		for range backupsPerRound {
			c.sendPoll(pollMember, primarySocket)
		}
	}
}

// sendPoll sends the status request with index in the sequence of polls.
func (c *Connection) sendPoll(index int, socket socketSet) {
	ranking := c.entries.ranking
	switch kind := index % pollKindCount; {
	case kind == pollMember:
		c.sendStatusQuery(c.takeUnaskedMember(), statusQuery{purpose: queryRoster}, socket)
	case kind == pollBackup && len(ranking) > 1:
		c.queryEntry(ranking[1+index/pollKindCount%(len(ranking)-1)], queryAvailability, socket)
	default:
		c.queryEntry(ranking[0], queryAvailability, socket)
	}
}

// handlePollResponse acts on a status response while the phone reaches no entry.
func (c *Connection) handlePollResponse(now time.Time, query statusQuery, status phonelink.PeerStatus) {
	state, socket := &c.entries, query.to.getSocket()
	isFirst, hasPolled := state.answeredSockets == 0, c.isPolling()
	state.answeredSockets |= socket
	if query.purpose == queryRoster {
		if isFirst { // The phone's own link may have returned.
			entry := &c.lightClient.GetView().Roster.Members[state.ranking[0]]
			c.sendStatusQuery(entry.Address, statusQuery{purpose: queryAvailability, linkKey: entry.LinkKey, isExempt: true}, socket)
		} else if !now.Before(state.lookupsPausedUntil) {
			c.startLookup(now, query.to)
		}
		return
	}
	rank := c.findRank(query.linkKey)
	if rank < 0 || !status.IsAvailable && !hasPolled && !c.isReplacingEntry() {
		return
	}
	level := priorityHandshake
	if status.IsAvailable {
		level = c.takeExemption(now, socket)
	}
	if status.IsAvailable && state.exemptions[socket].count == 1 && hasPolled && rank > 0 {
		// The phone keeps its entry if that has returned too.
		address := c.lightClient.GetView().Roster.Members[state.ranking[0]].Address
		c.sendInitiations(now, state.ranking[0], level, c.listEndpoints(address, false, socket)...)
	}
	c.sendInitiations(now, state.ranking[rank], level, query.to)
}
