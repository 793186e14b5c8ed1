package connection

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// A status request and its response cost a twelfth of a handshake. The answer is not authenticated, so it
// only decides whether a handshake or a lookup follows.

const (
	// A round queries the target, its backups, and two validators for their height.
	maxQueriesPerRound = (1 + backupsPerRound + 2) * maxAddressesPerRound * 2 // over both sockets
	maxStatusQueries   = maxQueriesPerRound * int(maxResponseDelay/minRoundInterval)
	// After viewLifetimeSlots without a new header, an entry that the last one excludes may be the only honest one.
	viewLifetimeSlots = 6
)

type queryPurpose uint8

const (
	// queryAvailability precedes a handshake with an entry that may be down or isolated.
	queryAvailability queryPurpose = iota
	// queryHeight asks whether the chain has left the current entry behind.
	queryHeight
	// queryPath checks that the largest datagrams pass over UDP, in both directions.
	queryPath
	// queryRoster precedes a lookup at a member of any layer.
	queryRoster
	// queryRoom asks whether the phone should leave its overloaded entry.
	queryRoom
)

type statusQuery struct {
	request phonelink.StatusRequest
	purpose queryPurpose
	to      endpoint
	// linkKey is that of the entry, and zero for another validator.
	linkKey chain.Key
	// isExempt sends it outside the budget.
	isExempt bool
}

func (c *Connection) sendStatusQuery(hostPort string, query statusQuery, sockets socketSet) {
	state := &c.entries
	if c.isDeferred(c.eventTime, query.linkKey) {
		return
	}
	endpoints := c.listEndpoints(hostPort, true, sockets)
	if c.isPolling() {
		endpoints = endpoints[:min(len(endpoints), 1)] // Their order is random.
	}
	level := priorityPoll
	if query.isExempt {
		level = priorityExempt
	}
	for _, to := range endpoints {
		query.to, query.request = to, phonelink.NewStatusRequest(query.purpose == queryPath)
		state.statusQueries = append(state.statusQueries, query)
		c.sendDatagram(to, slices.Clone(query.request), level) // A cookie may change it.
	}
	state.statusQueries = slices.Delete(state.statusQueries, 0, max(len(state.statusQueries)-maxStatusQueries, 0))
}

func (c *Connection) queryEntry(entry chain.ValidatorID, purpose queryPurpose, sockets socketSet) {
	member := &c.lightClient.GetView().Roster.Members[entry]
	c.sendStatusQuery(member.Address, statusQuery{purpose: purpose, linkKey: member.LinkKey}, sockets)
}

// queryHeights asks another entry for its height. In case the roster has changed, it later also asks any
// member. The entry can reset searchRound, so that only makes the second query start sooner.
func (c *Connection) queryHeights(now time.Time, sockets socketSet) {
	state, roster := &c.entries, c.lightClient.GetView().Roster
	c.repeatLookups(now)
	c.countConfirmationQuery(now)
	isViewCurrent := now.Sub(c.heightAdvancedAt) < viewLifetimeSlots*c.genesis.Parameters.BlockInterval
	others := slices.DeleteFunc(slices.Clone(state.ranking), func(id chain.ValidatorID) bool {
		return c.isCurrentEntry(id) || isViewCurrent && !state.view.live.Has(id)
	})
	if len(others) > 0 {
		c.queryEntry(others[state.random.IntN(len(others))], queryHeight, sockets)
	}
	if state.searchRound < promptRoundCount && len(others) > 0 && !c.lacksHeaders(now) && !c.avoidsCurrentEntry() {
		return
	}
	members := slices.Collect(roster.Occupied().All())
	address := roster.Members[members[state.random.IntN(len(members))]].Address
	c.sendStatusQuery(address, statusQuery{purpose: queryHeight}, sockets)
}

// handleStatusResponse reports whether data answered a status request.
func (c *Connection) handleStatusResponse(now time.Time, data []byte) bool {
	state := &c.entries
	for index, query := range state.statusQueries {
		if status, matches := query.request.ReadResponse(data); matches {
			state.statusQueries = slices.Delete(state.statusQueries, index, index+1)
			c.firstResponseAt = gridtimer.Earliest(c.firstResponseAt, now)
			c.handleStatus(now, query, status)
			return true
		}
	}
	return false
}

func (c *Connection) handleStatus(now time.Time, query statusQuery, status phonelink.PeerStatus) {
	state := &c.entries
	if c.reachesNoEntry() && (query.purpose == queryAvailability || query.purpose == queryRoster) {
		c.handlePollResponse(now, query, status)
		return
	}
	if query.purpose == queryRoom {
		c.handleRoomResponse(now, status.HasRoom)
		return
	}
	if query.purpose == queryHeight {
		if !c.needsHeightQueries(now) || !state.current.isBehind(status.Height) {
			return
		}
		c.startLookup(now, query.to)
		if !c.sendsOldHeaders(now) {
			return // The entry is already avoided, and a handshake would only show the device to another one.
		}
		state.current.claimedHeight = status.Height
		// Another entry would be no better if the fault is in the path. But paused probes need its header, because
		// the current entry can restart a trial of the fallback with each session.
		if c.losesFrames(now) && !c.lacksHeaders(now) {
			return
		}
	}
	index := c.findRank(query.linkKey)
	isSettled := state.mode == searchNone || state.standby != nil && index > c.rankSession(state.standby)
	if index < 0 || isSettled && query.purpose == queryAvailability {
		return
	}
	// An entry that reports its isolation can still prove a height, or replace an avoided one.
	if !status.IsAvailable && query.purpose != queryHeight && !c.isReplacingEntry() {
		state.unavailable.Set(state.ranking[index])
		return
	}
	c.startHandshake(now, state.ranking[index], query.to.getSocket())
	for _, pending := range state.attempts {
		if query.purpose == queryHeight && pending.linkKey == query.linkKey {
			pending.provesHeight = true
		}
	}
}
