package connection

import (
	"errors"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

const (
	// initialTimeout is the handshake timeout before any RTT is known. It covers 2G.
	initialTimeout     = 1500 * time.Millisecond
	minResponseTimeout = 500 * time.Millisecond
	// The entry can restart a search at any rate. Rounds are at least minRoundInterval apart, and a request outlasts
	// those of the next maxResponseDelay, so that restarts cannot discard an honest validator's response.
	minRoundInterval = minResponseTimeout
	maxResponseDelay = 5 * time.Second
	// promptRoundCount rounds of a search cover packet loss. The backoff starts after them.
	promptRoundCount    = 2
	maxBackoffDoublings = 6
	// backupsPerRound is the number of backups tried at once.
	// With a quarter of the entries dead, all three are in 1.3% of cases.
	backupsPerRound = 3
	// Beyond maxAttempts, a new attempt replaces those that are older than maxResponseDelay.
	maxAttempts = 2 * (1 + backupsPerRound)
)

// attempt is a handshake that awaits its response. Each entry has at most one, which is repeated.
type attempt struct {
	*phonelink.Handshake
	entry     chain.ValidatorID
	linkKey   chain.Key
	startedAt time.Time
	// endpoints holds the destination of each repeat.
	endpoints []endpoint
	// provesHeight keeps the attempt at a move, which faulty entries can time to precede its response.
	provesHeight bool
}

// drawJitter returns a duration from limit/2 to limit.
func (c *Connection) drawJitter(limit time.Duration) time.Duration {
	return limit - time.Duration(c.entries.random.Int64N(int64(limit/2)))
}

// getResponseTimeout returns the time after which a ping or handshake counts as lost.
func (c *Connection) getResponseTimeout() time.Duration {
	if c.entries.current == nil {
		return initialTimeout
	}
	return max(c.entries.current.Timeout(), minResponseTimeout)
}

// sendSearchRound sends one round of handshakes, status requests and lookups, and returns the time until the next round.
func (c *Connection) sendSearchRound(now time.Time) time.Duration {
	state, interval, timeout := &c.entries, c.genesis.Parameters.BlockInterval, c.getResponseTimeout()
	// Faulty mixes can make all honest entries report their isolation, and a full search would end at a faulty one. So
	// while blocks continue, the phone repeats the round of its first backups.
	if state.mode == searchIsolated && state.searchRound > promptRoundCount && !c.sendsOldHeaders(now) {
		state.searchRound, state.unavailable = promptRoundCount, chain.Bitmap{}
	}
	round := state.searchRound
	computeBackoff := func(base, limit time.Duration) time.Duration {
		if round < promptRoundCount {
			return timeout
		}
		return c.drawJitter(min(base<<min(round-1, maxBackoffDoublings), limit))
	}
	targetSockets, backupSockets := c.selectSockets(now)
	if state.mode != searchFallback {
		state.targetRoundCount++
	}
	switch state.mode {
	case searchFallback:
		c.startHandshake(now, state.current.entry, fallbackSocket)
		return 2 * timeout
	case searchHeights:
		c.queryHeights(now, backupSockets)
		return c.drawJitter(interval / 2 << min(round+1, maxBackoffDoublings))
	case searchBackups:
		if round > 0 && state.standby == nil {
			c.workingSince = time.Time{}
		}
		if round > promptRoundCount && state.standby == nil {
			c.sendPolls(now, targetSockets)
			return computeBackoff(timeout, max(interval*pollPercent/100, timeout))
		}
		if c.shouldQueryTarget(now) {
			c.queryEntry(state.ranking[0], queryAvailability, targetSockets)
		} else {
			c.tryEntry(now, state.ranking[0], targetSockets)
		}
		for _, backup := range c.selectBackups(now) {
			if round > 0 && c.shouldQueryFirst(now) && c.findAttempt(c.getLinkKey(backup)) < 0 {
				c.queryEntry(backup, queryAvailability, backupSockets)
			} else {
				c.tryEntry(now, backup, backupSockets)
			}
		}
		// An entry can keep the phone in this mode, with probes paused, by being heard once in each slot.
		if round == 0 && (c.lacksHeaders(now) && c.sendsOldHeaders(now) || c.avoidsCurrentEntry()) {
			c.queryHeights(now, backupSockets)
		}
		return computeBackoff(timeout, max(interval, timeout))
	default:
	}
	// In a halt the target may stay dead and every entry isolated, so a status request precedes those handshakes.
	candidates := []chain.ValidatorID{state.ranking[0]}
	if state.mode == searchIsolated {
		candidates = append(candidates, c.selectBackups(now)...)
	}
	for _, candidate := range slices.DeleteFunc(candidates, c.isCurrentEntry) {
		if state.mode == searchTarget && round < promptRoundCount {
			c.startHandshake(now, candidate, targetSockets)
		} else if !state.unavailable.Has(candidate) || round > promptRoundCount {
			c.queryEntry(candidate, queryAvailability, targetSockets)
		}
	}
	if c.needsHeightQueries(now) {
		c.queryHeights(now, backupSockets)
	}
	return computeBackoff(interval, 6*interval)
}

// shouldQueryTarget reports whether a status request precedes this round's handshake with the target, which is probably
// dead. A restarted target may be isolated, so without a usable standby only an early first round does that.
func (c *Connection) shouldQueryTarget(now time.Time) bool {
	state := &c.entries
	if !c.isCurrentEntry(state.ranking[0]) {
		return false
	}
	if state.standby != nil {
		return !state.standby.IsIsolated()
	}
	return state.searchRound == 0 && state.decideAt.Sub(now) >= 2*c.getResponseTimeout() || c.shouldQueryFirst(now)
}

// shouldQueryFirst reports whether status requests precede further handshakes. The first backup of a busy entry's phones
// may only be slow, and three times as many handshakes would make every backup slower. A status response waits in
// the same queue, so it follows the first backup's handshake unless that backup has failed too.
func (c *Connection) shouldQueryFirst(now time.Time) bool {
	current := c.entries.current
	return current != nil && current.leadSpread > 0 && c.isSlotted() && c.entries.decideAt.Sub(now) >= c.getResponseTimeout()
}

// selectBackups returns the backups of this round. One usually suffices. The next two rounds try the
// same ones, so that a lost datagram does not split the group.
func (c *Connection) selectBackups(now time.Time) (selected []chain.ValidatorID) {
	state := &c.entries
	round, backups, count := state.searchRound, state.ranking[1:], backupsPerRound
	if state.current == nil {
		count = min(round/promptRoundCount, 1) // The assigned entry gets the prompt rounds alone.
	} else if round == 0 && (!c.isSlotted() || state.decideAt.Sub(now) >= 2*c.getResponseTimeout()) {
		count = 1
	}
	if state.standby != nil {
		backups = backups[:min(max(c.rankSession(state.standby)-1, 0), len(backups))]
	}
	for i := range min(count, len(backups)) {
		backup := backups[(max(round-promptRoundCount, 0)*count+i)%len(backups)]
		if state.mode == searchBackups || !c.isCurrentEntry(backup) && !c.isAvoided(backup) {
			selected = append(selected, backup)
		}
	}
	return selected
}

// startHandshake repeats the pending attempt for entry, or starts one.
func (c *Connection) startHandshake(now time.Time, entry chain.ValidatorID, sockets socketSet) {
	member := &c.lightClient.GetView().Roster.Members[entry]
	c.sendInitiations(now, entry, priorityHandshake, c.listEndpoints(member.Address, c.findAttempt(member.LinkKey) >= 0, sockets)...)
}

func (c *Connection) findAttempt(linkKey chain.Key) int {
	return slices.IndexFunc(c.entries.attempts, func(pending *attempt) bool { return pending.linkKey == linkKey })
}

// sendInitiations is startHandshake for the given endpoints of entry.
func (c *Connection) sendInitiations(now time.Time, entry chain.ValidatorID, level priority, endpoints ...endpoint) {
	state, member := &c.entries, &c.lightClient.GetView().Roster.Members[entry]
	index := c.findAttempt(member.LinkKey)
	if len(endpoints) == 0 || c.isDeferred(now, member.LinkKey) {
		return
	}
	if index >= 0 && len(state.attempts[index].endpoints)+len(endpoints) > phonelink.MaxRepeats {
		state.attempts, index = slices.Delete(state.attempts, index, index+1), -1
	}
	if index < 0 {
		handshake, err := c.device.NewHandshake(member.LinkKey)
		if err != nil {
			c.usage.Drops++
			return
		}
		for len(state.attempts) >= maxAttempts && now.Sub(state.attempts[0].startedAt) >= maxResponseDelay {
			state.attempts = slices.Delete(state.attempts, 0, 1)
		}
		index = len(state.attempts)
		started := &attempt{Handshake: handshake, entry: entry, linkKey: member.LinkKey, startedAt: now}
		state.attempts = append(state.attempts, started)
		now = c.clampEventTime(now) // The public-key work must not count as RTT.
	}
	c.pingContendedSession(now, entry)
	pending := state.attempts[index]
	for _, to := range endpoints {
		pending.endpoints = append(pending.endpoints, to)
		c.sendDatagram(to, pending.BuildInitiation(now), level)
	}
}

// handleChallenge reports whether data was a congested validator's cookie, and repeats the request with it.
func (c *Connection) handleChallenge(now time.Time, data []byte) bool {
	for _, query := range c.entries.statusQueries {
		if query.request.AcceptChallenge(data) {
			c.sendDatagram(query.to, query.request, priorityPoll)
			return true
		}
	}
	for _, pending := range c.entries.lookups {
		if pending.AcceptChallenge(data) {
			c.sendDatagram(pending.to, pending.BuildRequest(), priorityLookup)
			return true
		}
	}
	for _, pending := range c.entries.attempts {
		if !pending.AcceptChallenge(data) {
			continue
		}
		if to := pending.endpoints[phonelink.GetRepeatNumber(data)]; len(pending.endpoints) < phonelink.MaxRepeats {
			pending.endpoints = append(pending.endpoints, to)
			c.sendDatagram(to, pending.BuildInitiation(now), priorityExempt)
		}
		return true
	}
	return false
}

// handleResponse reports whether data was an authentic handshake response.
func (c *Connection) handleResponse(now time.Time, data []byte) bool {
	state := &c.entries
	index := slices.IndexFunc(state.attempts, func(pending *attempt) bool { return pending.MatchesResponse(data) })
	if index < 0 {
		return false
	}
	answered := state.attempts[index]
	var previous *phonelink.Link
	if state.current != nil {
		previous = state.current.Link
	}
	link, handshakeFrame, err := answered.Finish(now, data, previous)
	if errors.Is(err, phonelink.ErrMalformed) {
		return false
	}
	state.attempts = slices.Delete(state.attempts, index, index+1)
	to := answered.endpoints[phonelink.GetRepeatNumber(data)]
	c.recordReachable(now, to)
	state.refusal = err
	if err != nil {
		return true
	}
	if to.isFallback {
		link.UseStream()
	}
	candidate := &session{
		Link: link, entry: answered.entry, linkKey: answered.linkKey, endpoint: to,
		deliveryState: c.newDeliveryState(now, answered.linkKey),
		send:          func(data []byte) { c.sendDatagram(to, data, priorityOnion) },
	}
	if c.handleFrame(now, candidate, handshakeFrame) != nil {
		c.usage.Drops++
		return true
	}
	state.budget.reset()
	c.evaluateCandidateSession(now, candidate)
	return true
}
