package client

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/mix/route"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// A phone leaves its entry for one of four reasons, each of which the entry's other phones see too:
//
//	the directory assigns another entry   probeTarget   connect first, then move
//	the entry is silent                   probeBackups  move at the next payload packet
//	its headers stop while others' go on  probeHeights  avoid the entry
//	replies or the directory never come   (no probe)    avoid the entry
//
// docs/protocol/phone-link.md gives the timeouts and journal/entry-failover.md the reasons.
type probeMode uint8

const (
	probeNone probeMode = iota
	probeBackups
	probeTarget
	probeHeights
)

const (
	// initialTimeout is the handshake timeout before any RTT is known. It covers 2G.
	initialTimeout  = 1500 * time.Millisecond
	minProbeTimeout = 500 * time.Millisecond
	// backupProbeCount is the number of backups probed at once. With a quarter of the entries dead, all three are in 1.3% of cases.
	backupProbeCount = 3
	maxPingRound     = 3
	maxAttempts      = 2 * (1 + backupProbeCount)

	// directoryTimeoutSlots bounds the wait for one object without which the phone cannot route or verify.
	directoryTimeoutSlots = 6
	avoidanceSlots        = 60
	maxBackoffDoublings   = 6
)

// attempt is a handshake that awaits its response. Each entry has at most one, which is repeated.
type attempt struct {
	*phonelink.Handshake
	entry   chain.ValidatorID
	address netip.AddrPort
}

// viewKey identifies the parts of a header that routing depends on.
type viewKey struct {
	live                  chain.Bitmap
	rosterEpoch, keyEpoch uint32
}

// entrySelector is the state of failover.
type entrySelector struct {
	deviceSeed uint64
	view       viewKey
	// viewVersion changes with view.
	viewVersion uint32
	// ranking lists the entries, most preferred first.
	ranking      []chain.ValidatorID
	avoided      []chain.ValidatorID
	avoidedUntil time.Time

	current *session
	// previous receives the replies that were in flight at a move, until previousUntil.
	previous      *session
	previousUntil time.Time
	// standby is the best backup that has answered while current is silent or nil.
	standby   *session
	standbyAt time.Time

	mode       probeMode
	attempts   []attempt
	probeRound int
	probeAt    time.Time
	// pingedAt is the time of the last ping.
	pingedAt time.Time
	refusal  error
}

// deriveDeviceSeed selects the home entry. It does not depend on the account.
func deriveDeviceSeed(deviceKey [32]byte) uint64 {
	hash := sha256.Sum256(append([]byte("mixledger home entry v1\x00"), deviceKey[:]...))
	return binary.BigEndian.Uint64(hash[:])
}

// rankEntries updates the ranking if the directory has changed or the ranking was cleared.
func (c *connection) rankEntries() {
	state, view := &c.entries, c.lightClient.GetView()
	key := viewKey{view.Live, view.Roster.Epoch, view.Keys.Epoch}
	if key == state.view && state.ranking != nil {
		return
	}
	if key != state.view {
		state.view = key
		state.viewVersion++
	}
	// Once the directory drops an entry it decides, for the whole group, when to return.
	state.avoided = slices.DeleteFunc(state.avoided, func(id chain.ValidatorID) bool { return !view.Live.Has(id) })
	home := view.GetHomeEntry(state.deviceSeed)
	assigned := view.GetAssignedEntry(home)
	getPenalty := func(id chain.ValidatorID) int {
		switch {
		case !view.Live.Has(id):
			return 3
		case slices.Contains(state.avoided, id):
			return 2
		case id != assigned:
			return 1
		}
		return 0
	}
	ranking := view.ListProbeOrder(home)
	slices.SortStableFunc(ranking, func(a, b chain.ValidatorID) int { return getPenalty(a) - getPenalty(b) })
	if state.mode == probeTarget && (state.ranking == nil || state.ranking[0] != ranking[0]) {
		state.mode = probeNone // Restarts the backoff.
	}
	state.ranking = ranking
}

func (c *connection) avoidCurrentEntry(now time.Time) {
	state := &c.entries
	if !slices.Contains(state.avoided, state.current.entry) {
		state.avoided = append(state.avoided, state.current.entry)
	}
	state.avoidedUntil, state.ranking = now.Add(avoidanceSlots*c.genesis.Parameters.BlockInterval), nil
	c.replies.consecutiveLosses = 0
	c.rankEntries()
}

// isStale reports that an event that is due once per slot last happened over two and a half slots ago.
func (c *connection) isStale(now, lastTime time.Time) bool {
	return now.Sub(lastTime) > c.genesis.Parameters.BlockInterval*5/2
}

// sendsOldHeaders reports that the current entry answers but its height has stopped: it is cut off, or the chain is halted.
func (c *connection) sendsOldHeaders(now time.Time) bool {
	current := c.entries.current
	return current != nil && c.isStale(now, current.heightAt) && now.Sub(current.LastHeard()) < c.genesis.Parameters.BlockInterval
}

// assessDelivery reports whether the current entry answers but withholds replies or the directory.
func (c *connection) assessDelivery(now time.Time) (isWithholding bool) {
	current := c.entries.current
	// The phone itself may be offline, which must not count against the entry once it answers again.
	isSilent := c.entries.mode == probeBackups
	if isSilent {
		current.heightAt = now
	}
	switch {
	case isSilent || !c.lightClient.GetRequest().Urgent:
		current.awaitsObjectSince = time.Time{}
	case current.awaitsObjectSince.IsZero():
		current.awaitsObjectSince = now
	case now.Sub(current.awaitsObjectSince) > directoryTimeoutSlots*c.genesis.Parameters.BlockInterval:
		current.awaitsObjectSince = now
		return true
	}
	// While the chain is halted the directory cannot route around dead mixes, so losses say nothing about the entry.
	if isSilent || c.isStale(now, current.heightAt) {
		c.replies.consecutiveLosses = 0
	}
	return c.replies.consecutiveLosses >= route.MaxConsecutiveLosses
}

// advanceEntries pings, probes and moves as needed, and returns the next deadline.
func (c *connection) advanceEntries(now time.Time) time.Time {
	state := &c.entries
	if state.previous != nil && !now.Before(state.previousUntil) {
		c.closePrevious()
	}
	if state.avoided != nil && now.After(state.avoidedUntil) {
		state.avoided, state.ranking = nil, nil
		c.rankEntries()
	}
	if state.current != nil && c.assessDelivery(now) {
		c.avoidCurrentEntry(now)
	}
	next := c.advanceStandby(now)
	if mode := c.selectProbeMode(now); mode != state.mode {
		state.mode, state.probeRound, state.probeAt, state.standby = mode, 0, now, nil
		switch mode {
		case probeNone:
			state.attempts = nil
		case probeTarget, probeHeights:
			// Many phones reach these modes at the same instant, and neither is urgent.
			state.probeAt = now.Add(c.drawJitter(c.genesis.Parameters.BlockInterval / 4))
		case probeBackups:
		}
	}
	if state.mode != probeNone {
		if !now.Before(state.probeAt) {
			state.probeAt = now.Add(c.sendProbes(now))
			state.probeRound++
		}
		next = gridtimer.Earliest(next, state.probeAt)
	}
	if state.current != nil {
		next = gridtimer.Earliest(next, c.advancePings(now))
	}
	return next
}

// getSilenceThreshold returns when an unanswered session counts as silent, or the zero time.
// It is as late as possible, because handshakes from all of its phones would prolong the
// stall of an entry that is only busy (journal/phone-stalls.md). Under the slotted schedule
// it leaves two rounds of probes before the next payload packet.
func (c *connection) getSilenceThreshold(now time.Time) time.Time {
	current := c.entries.current
	if current.unansweredSince.IsZero() {
		return time.Time{}
	}
	timeout := c.getProbeTimeout()
	threshold := current.unansweredSince.Add(max(3*timeout, c.genesis.Parameters.BlockInterval/2))
	if c.isSlotted() && c.entries.mode != probeBackups {
		return selectLater(threshold, c.planPayload(now).sendAt.Add(-3*timeout))
	}
	return threshold
}

// discountOwnStall keeps time in which this process did not run from counting as the entry's silence.
func (c *connection) discountOwnStall(stall time.Duration) {
	if current := c.entries.current; current != nil && stall > minProbeTimeout/2 {
		current.heightAt = current.heightAt.Add(stall)
		if !current.unansweredSince.IsZero() && c.entries.mode != probeBackups {
			current.unansweredSince = current.unansweredSince.Add(stall)
		}
	}
}

// getProbeTime returns the silence threshold if it is ahead.
func (c *connection) getProbeTime(now time.Time) time.Time {
	if threshold := c.getSilenceThreshold(now); threshold.After(now) {
		return threshold
	}
	return time.Time{}
}

func (c *connection) selectProbeMode(now time.Time) probeMode {
	state := &c.entries
	if state.current == nil {
		return probeBackups
	}
	switch threshold := c.getSilenceThreshold(now); {
	case !threshold.IsZero() && !now.Before(threshold):
		return probeBackups
	case state.current.entry != state.ranking[0]:
		return probeTarget
	case c.sendsOldHeaders(now) && len(state.ranking) > 1:
		return probeHeights
	}
	return probeNone
}

// handleResponse reports whether data was an authentic handshake response.
func (c *connection) handleResponse(now time.Time, data []byte) bool {
	state := &c.entries
	index := slices.IndexFunc(state.attempts, func(pending attempt) bool { return pending.MatchesResponse(data) })
	if index < 0 {
		return false
	}
	answered := state.attempts[index]
	var previous *phonelink.Link
	if state.current != nil {
		previous = state.current.Link
	}
	link, welcome, err := answered.Finish(now, data, previous)
	if errors.Is(err, phonelink.ErrMalformed) {
		return false
	}
	state.attempts = slices.Delete(state.attempts, index, index+1)
	if state.refusal = err; err != nil {
		return true
	}
	address := answered.address
	candidate := &session{Link: link, entry: answered.entry, address: address, heightAt: now, send: func(data []byte) { c.sendDatagram(address, data) }}
	if c.handleFrame(now, candidate, welcome) != nil {
		c.usage.Drops++
		return true
	}
	c.considerSession(now, candidate)
	return true
}

// considerSession adopts candidate, keeps it as the standby, or discards it.
func (c *connection) considerSession(now time.Time, candidate *session) {
	state := &c.entries
	// One block of difference can be a beacon in flight.
	if c.sendsOldHeaders(now) && candidate.height >= state.current.height+2 {
		c.avoidCurrentEntry(now)
	}
	rank := slices.Index(state.ranking, candidate.entry)
	switch {
	case rank == 0 && (state.mode == probeBackups || candidate.entry != state.current.entry):
		c.adoptSession(now, candidate)
	case rank < 0 || state.mode != probeBackups:
	case state.standby == nil || rank <= slices.Index(state.ranking, state.standby.entry):
		if state.standby == nil {
			// A better backup's response, or the entry's own, may be just behind.
			state.standbyAt = now.Add(max(candidate.RTT()/2, minProbeTimeout/2))
		}
		state.standby = candidate
	}
}

// advanceStandby adopts the standby once it has waited, and returns that time until then.
func (c *connection) advanceStandby(now time.Time) time.Time {
	state := &c.entries
	switch {
	case state.standby == nil || (state.current != nil && state.current.unansweredSince.IsZero()):
		return time.Time{}
	case now.Before(state.standbyAt):
		return state.standbyAt
	}
	c.adoptSession(now, state.standby)
	return time.Time{}
}

func (c *connection) adoptSession(now time.Time, adopted *session) {
	state := &c.entries
	c.closePrevious()
	if old := state.current; old != nil && old.entry != adopted.entry {
		state.previous, state.previousUntil = old, now.Add(c.genesis.Parameters.BlockInterval)
		c.usage.EntryChanges++
	}
	state.current, state.standby, state.attempts, state.refusal = adopted, nil, nil, nil
	state.mode, state.pingedAt, c.replies.consecutiveLosses = probeNone, now, 0
	if adopted.entry != state.ranking[0] {
		// The target has just failed to answer, so its prompt rounds are skipped.
		state.mode, state.probeRound, state.probeAt = probeTarget, 2, now.Add(c.genesis.Parameters.BlockInterval)
	}
	// The ping completes the handshake at the entry.
	c.sendFrame(now, nil, now.Add(c.genesis.Parameters.BlockInterval))
	c.resendPayload(now)
}

func (c *connection) closePrevious() {
	if previous := c.entries.previous; previous != nil {
		previous.Close(previous.send)
		c.entries.previous = nil
	}
}
