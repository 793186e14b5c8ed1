package connection

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
)

// An entry that defers a request is alive and overloaded. The phone sends it no request for a random time, which doubles
// with each deferral. If it is the phone's own entry, the whole search waits: the backups are probably as loaded, and a
// move would divide the phone's group. A deferral proves nothing, so that applies only maxAwaitedDeferrals times.
const (
	// The first wait is up to firstDeferralPercent of a slot, and no wait is over maxDeferralSlots.
	firstDeferralPercent, maxDeferralSlots = 20, 3
	maxAwaitedDeferrals                    = 3
	// For congestedSlots after a deferral or a partial Share, the phone starts about one round of a search and one ping in
	// a slot. Otherwise a search would cost the entries more datagrams than a session. While deferrals continue, the
	// time between rounds grows to maxCongestedRoundSlots.
	congestedSlots, maxCongestedRoundSlots = 6, 4
)

// deferralRecord is the part of entryRecord that counts deferrals since the entry last forwarded a packet.
type deferralRecord struct {
	deferralCount int
	deferredUntil time.Time
}

// handleDeferral reports whether data deferred a handshake or a status request.
func (c *Connection) handleDeferral(now time.Time, data []byte) bool {
	state := &c.entries
	if index := slices.IndexFunc(state.attempts, func(pending *attempt) bool { return pending.MatchesDeferral(data) }); index >= 0 {
		c.recordDeferral(now, state.attempts[index].linkKey, state.attempts[index].endpoints[0])
		return true
	}
	index := slices.IndexFunc(state.statusQueries, func(query statusQuery) bool { return query.request.MatchesDeferral(data) })
	if index >= 0 {
		c.recordDeferral(now, state.statusQueries[index].linkKey, state.statusQueries[index].to)
		state.statusQueries = slices.Delete(state.statusQueries, index, index+1)
	}
	return index >= 0
}

func (c *Connection) recordDeferral(now time.Time, linkKey chain.Key, from endpoint) {
	state, interval := &c.entries, c.genesis.Parameters.BlockInterval
	c.firstResponseAt = gridtimer.Earliest(c.firstResponseAt, now)
	if state.deferredSince.IsZero() || now.Sub(state.deferredAt) >= congestedSlots*interval {
		state.deferredSince = now
	}
	wait := interval / 2                              // An earlier retry would meet the same burst of handshakes.
	if state.lastRoundAt.After(state.deferredSince) { // The overload has outlasted a retry.
		wait = c.drawJitter(c.getCongestedRoundLimit(state.lastRoundAt))
	}
	state.deferredAt, state.searchAt = now, gridtimer.Latest(state.searchAt, state.lastRoundAt.Add(wait))
	if state.current != nil {
		state.current.SetBusy(true)
	}
	if c.findRank(linkKey) < 0 || c.isDeferred(now, linkKey) {
		return
	}
	record := c.getEntryRecord(linkKey)
	limit := interval * firstDeferralPercent / 100 << min(record.deferralCount, maxBackoffDoublings)
	record.deferralCount, record.deferredUntil = record.deferralCount+1, now.Add(c.drawJitter(min(limit, maxDeferralSlots*interval)))
	if linkKey != c.getLinkKey(state.ranking[0]) {
		return
	}
	if !c.awaitsOwnEntry(now) {
		state.searchRound = max(state.searchRound, promptRoundCount) // The next round includes backups.
		return
	}
	state.searchRound, state.searchAt, state.pingedAt = 0, gridtimer.Latest(state.searchAt, record.deferredUntil), record.deferredUntil
	if !from.isFallback {
		state.lastUDPReceiveTime = gridtimer.Latest(state.lastUDPReceiveTime, record.deferredUntil)
	}
}

func (c *Connection) isCongested(now time.Time) bool {
	return now.Sub(gridtimer.Latest(c.entries.deferredAt, c.schedule.limitedAt)) < congestedSlots*c.genesis.Parameters.BlockInterval
}

// getCongestedRoundLimit returns the most time between two rounds of a congested search.
func (c *Connection) getCongestedRoundLimit(now time.Time) time.Duration {
	interval := c.genesis.Parameters.BlockInterval
	if c.entries.deferredSince.IsZero() {
		return interval * 3 / 2
	}
	return min(interval*3/2+now.Sub(c.entries.deferredSince)/2, maxCongestedRoundSlots*interval)
}

// drawMinRoundInterval returns the least time until the next round, unless this one is deferred. A burst of handshakes
// ends within seconds, and a later lost datagram must not cost a slot. So without a Share, that is at most the time
// since the first deferral. It must not restart at later ones, because a saturated entry loses most requests.
func (c *Connection) drawMinRoundInterval(now time.Time) time.Duration {
	if !c.isCongested(now) {
		return minRoundInterval
	}
	limit, deferredSince := c.getCongestedRoundLimit(now), c.entries.deferredSince
	if !deferredSince.IsZero() && now.Sub(c.schedule.limitedAt) >= congestedSlots*c.genesis.Parameters.BlockInterval {
		limit = min(limit, now.Sub(deferredSince))
	}
	return c.drawJitter(max(limit, 2*minRoundInterval))
}

func (c *Connection) isDeferred(now time.Time, linkKey chain.Key) bool {
	record := c.entries.records[linkKey]
	return record != nil && now.Before(record.deferredUntil)
}

// awaitsOwnEntry reports that the search waits for the phone's own entry, which has deferred it.
func (c *Connection) awaitsOwnEntry(now time.Time) bool {
	state := &c.entries
	if state.mode != searchBackups || state.current != nil && !c.isCurrentEntry(state.ranking[0]) {
		return false
	}
	linkKey := c.getLinkKey(state.ranking[0])
	return c.isDeferred(now, linkKey) && state.records[linkKey].deferralCount <= maxAwaitedDeferrals
}
