package connection

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// A phone that reaches no useful entry asks validators of any layer for roster changes. Each
// download has its own buffer and counts only once it is verified, so a false one delays nothing.

const (
	// protectedLookupCount of the oldest lookups are never replaced, since a long download takes many rounds.
	protectedLookupCount = 12
	// maxLookups adds what one round can start, over both sockets.
	maxLookups = protectedLookupCount + backupsPerRound*maxAddressesPerRound*2
	// lookupPauseSlots is the pause after a validator has said that the phone's roster is current.
	lookupPauseSlots = 3
)

type lookup struct {
	*phonelink.Lookup
	to    endpoint
	epoch uint32
	// hasProgress is set if the validator has answered since roundAt, when the lookup was started or last repeated.
	hasProgress bool
	roundAt     time.Time
	// hasValidPrefix is set once the first chunk of the transition of epoch is verified.
	hasValidPrefix bool
}

// lookupState is the part of entrySelector that follows the roster without an entry.
type lookupState struct {
	lookups []*lookup
	// unasked holds the members' addresses that this pass has not tried, in random order. They are of unaskedEpoch.
	unasked            []string
	unaskedEpoch       uint32
	lookupsPausedUntil time.Time
}

// repeatLookups repeats the downloads that make progress, and forgets the others after maxResponseDelay.
func (c *Connection) repeatLookups(now time.Time) {
	state, epoch := &c.entries, c.lightClient.GetView().Roster.Epoch
	state.lookups = slices.DeleteFunc(state.lookups, func(pending *lookup) bool {
		return !pending.hasProgress && now.Sub(pending.roundAt) >= maxResponseDelay || pending.epoch != epoch
	})
	for _, pending := range state.lookups {
		if pending.hasProgress {
			pending.hasProgress, pending.roundAt = false, now
			c.transmit(pending.to, pending.BuildRequest())
		}
	}
}

// startLookup replaces the oldest unprotected lookup at the limit, because faulty validators can prolong theirs.
func (c *Connection) startLookup(now time.Time, to endpoint) {
	state, epoch := &c.entries, c.lightClient.GetView().Roster.Epoch
	pending := &lookup{Lookup: phonelink.NewLookup(epoch), to: to, epoch: epoch, roundAt: now}
	if len(state.lookups) == maxLookups {
		state.lookups = slices.Delete(state.lookups, protectedLookupCount, protectedLookupCount+1)
	}
	state.lookups = append(state.lookups, pending)
	c.sendDatagram(to, pending.BuildRequest(), priorityLookup)
}

// takeUnaskedMember returns the address of a random member, each once in a pass.
func (c *Connection) takeUnaskedMember() string {
	state, roster := &c.entries, c.lightClient.GetView().Roster
	if len(state.unasked) == 0 || state.unaskedEpoch != roster.Epoch {
		state.unasked, state.unaskedEpoch = nil, roster.Epoch
		for id := range roster.Occupied().All() {
			state.unasked = slices.Insert(state.unasked, state.random.IntN(len(state.unasked)+1), roster.Members[id].Address)
		}
	}
	selected := state.unasked[0]
	state.unasked = state.unasked[1:]
	for _, hostPort := range state.unasked[:min(backupsPerRound, len(state.unasked))] {
		c.config.Network.Resolver.Get(hostPort, false) // Resolves the next round's names.
	}
	return selected
}

// handleLookupResponse reports whether data answered a lookup.
func (c *Connection) handleLookupResponse(now time.Time, data []byte) bool {
	state := &c.entries
	index := slices.IndexFunc(state.lookups, func(pending *lookup) bool { return pending.MatchesResponse(data) })
	if index < 0 {
		return false
	}
	pending := state.lookups[index]
	transition, isFinished := pending.AddResponse(data)
	if !isFinished && !pending.hasValidPrefix && c.lightClient.CheckTransitionPrefix(transition) != nil {
		c.usage.Drops++
		state.lookups = slices.Delete(state.lookups, index, index+1)
		return true
	}
	if isFinished && (pending.epoch != c.lightClient.GetView().Roster.Epoch || !c.adoptTransition(now, transition)) {
		state.lookups = slices.Delete(state.lookups, index, index+1)
		return true
	}
	if isFinished {
		pending.epoch++
		pending.Lookup = phonelink.NewLookup(pending.epoch)
	}
	pending.hasProgress, pending.hasValidPrefix = true, !isFinished
	c.transmit(pending.to, pending.BuildRequest()) // A certified header has shown that the download is needed.
	return true
}

// adoptTransition reports whether transition was valid, and then restarts the search with the new roster.
func (c *Connection) adoptTransition(now time.Time, transition []byte) bool {
	state := &c.entries
	if len(transition) == 0 {
		state.lookupsPausedUntil = now.Add(lookupPauseSlots * c.genesis.Parameters.BlockInterval)
		return false
	}
	previous := c.lightClient.Header()
	if c.lightClient.AddTransition(transition) != nil {
		c.usage.Drops++
		return false
	}
	c.saveDirectory(previous)
	if current := state.current; current != nil && current.latestProof != nil {
		_ = c.handleProof(now, current, *current.latestProof) // Otherwise the entry would seem to be behind.
	}
	c.rankEntries(now)
	state.budget.reset()
	// The delay lets the next transition arrive first.
	state.standby, state.searchRound, state.searchAt = nil, 0, now.Add(c.getResponseTimeout())
	return true
}
