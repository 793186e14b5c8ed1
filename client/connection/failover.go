package connection

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
)

// A phone looks for another session for these reasons, none of which depends on its payments:
//
//	the entry is silent                       searchBackups   move at the next payload packet
//	only small datagrams pass                 searchFallback  try the same entry over the fallback
//	the entry reports that it is cut off      searchIsolated  move at the next payload packet
//	it is not live, or avoided (delivery.go)  searchTarget    connect first, then move
//	its headers stop                          searchHeights   avoid it if another entry's go on
//
// docs/protocol/phone-link.md gives the timeouts and journal/entry-failover.md the reasons.
type searchMode uint8

const (
	searchNone searchMode = iota
	searchBackups
	searchFallback
	searchIsolated
	searchTarget
	searchHeights
)

const (
	avoidanceSlots = 60
	// replacementSlots is the time in which the best entry must accept a phone that avoids its current one.
	replacementSlots = 3
)

// viewKey identifies the parts of a header that routing depends on.
type viewKey struct {
	live                  chain.Bitmap
	rosterEpoch, keyEpoch uint32
}

// entrySelector is the state of failover.
type entrySelector struct {
	deviceSeed uint64
	// random is separate from the source of routes, so that no draw here depends on a packet.
	random *rand.Rand
	view   viewKey
	// viewVersion changes with view.
	viewVersion uint32
	// ranking lists the entries, most preferred first.
	ranking []chain.ValidatorID
	// avoided holds link keys, because a roster change can give an entry another ID and its ID to another entry.
	// It last grew at avoidedAt, and is cleared avoidanceSlots later.
	avoided   []chain.Key
	avoidedAt time.Time
	// targetRoundCount counts the rounds of any search that have tried the best entry since avoidedAt.
	targetRoundCount int
	// readmitted holds the entries whose avoidance an exclusion has ended. It is cleared with avoided.
	readmitted chain.Bitmap
	// records is indexed by link key.
	records map[chain.Key]*entryRecord

	current *session
	// previous receives the replies that were in flight at a move, until previousUntil.
	previous      *session
	previousUntil time.Time
	// standby is the best backup that has answered while current is silent or nil.
	standby   *session
	standbyAt time.Time

	mode        searchMode
	attempts    []*attempt
	searchRound int
	searchAt    time.Time
	lastRoundAt time.Time
	// decideAt is when the phone moves to the standby: just before the next payload packet.
	decideAt time.Time
	refusal  error
	// deferredAt is when any validator last deferred a request, and deferredSince when that began for this session.
	deferredAt, deferredSince time.Time

	contentionState
	silenceState
	fallbackState
	lookupState
	pollState
	budget        byteBudget
	statusQueries []statusQuery
	// unavailable holds the entries that have said so in this search mode.
	unavailable chain.Bitmap
}

// DeriveDeviceSeed selects the home entry. It does not depend on the account.
func DeriveDeviceSeed(deviceKey [32]byte) uint64 {
	hash := sha256.Sum256(append([]byte("mixledger home entry v1\x00"), deviceKey[:]...))
	return binary.BigEndian.Uint64(hash[:])
}

func (c *Connection) initializeEntries() {
	c.entries.deviceSeed = DeriveDeviceSeed(c.config.DeviceKey)
	c.entries.records = make(map[chain.Key]*entryRecord)
	c.entries.random = rand.New(rand.NewChaCha8(c.config.TimingSeed))
	maxSpread := c.genesis.Parameters.BlockInterval * searchSpreadPercent / 100
	c.entries.searchSpread = time.Duration(c.entries.random.Int64N(int64(maxSpread)))
	c.rankEntries(time.Now())
}

// getCertifiedView returns the latest view, without the members that a current certificate suspects.
func (c *Connection) getCertifiedView(now time.Time) chain.View {
	view := c.lightClient.GetView()
	if current := c.entries.current; current != nil {
		view.Live = view.Live.Subtract(c.getEnvelopeInputs(c.genesis.GetSlot(current.ToNetworkTime(now))).suspects)
	}
	return view
}

// rankEntries updates the ranking if the directory has changed or the ranking was cleared.
func (c *Connection) rankEntries(now time.Time) {
	state, view := &c.entries, c.getCertifiedView(now)
	key := viewKey{view.Live, view.Roster.Epoch, view.Keys.Epoch}
	if key == state.view && state.ranking != nil {
		return
	}
	isSameRoster := key.rosterEpoch == state.view.rosterEpoch
	if key != state.view {
		state.view = key
		state.viewVersion++
	}
	if current := state.current; current != nil {
		if id, isMember := c.findMember(current.linkKey); isMember {
			current.entry = id
		}
	}
	// An avoided entry chooses when headers and certificates arrive. They must not change the target, or
	// skipUnavailableTarget would avoid entries that the phone has not tried.
	if isSameRoster && c.isReplacingEntry() {
		return
	}
	// Once the directory drops an entry it decides, for the whole group, when to return. It does so only once,
	// because an entry can cause its own exclusion in every slot.
	state.avoided = slices.DeleteFunc(state.avoided, func(linkKey chain.Key) bool {
		id, isMember := c.findMember(linkKey)
		if !isMember || view.Live.Has(id) || state.readmitted.Has(id) {
			return false
		}
		state.readmitted.Set(id)
		return true
	})
	home, cohort := view.GetHomeEntry(state.deviceSeed), view.Roster.Parameters.SelectCohort(state.deviceSeed)
	assigned, mixes := view.GetAssignedEntry(home, cohort), view.ListMixes()
	getPenalty := func(id chain.ValidatorID) int {
		switch {
		case c.isAvoided(id) && !view.Live.Has(id):
			return 5
		case c.isAvoided(id): // The view may be an old one that an avoided entry has chosen.
			return 4
		case !view.Live.Has(id):
			return 3
		case !mixes.Has(id):
			return 2
		case id != assigned:
			return 1
		}
		return 0
	}
	ranking := view.ListProbeOrder(home, cohort)
	slices.SortStableFunc(ranking, func(a, b chain.ValidatorID) int { return getPenalty(a) - getPenalty(b) })
	if state.mode == searchTarget && (state.ranking == nil || state.ranking[0] != ranking[0]) {
		state.mode = searchNone // Restarts the backoff.
	}
	state.ranking = ranking
}

func (c *Connection) getLinkKey(id chain.ValidatorID) chain.Key {
	return c.lightClient.GetView().Roster.Members[id].LinkKey
}

func (c *Connection) findMember(linkKey chain.Key) (id chain.ValidatorID, isMember bool) {
	members := c.lightClient.GetView().Roster.Members
	index := slices.IndexFunc(members, func(member chain.Member) bool { return member.LinkKey == linkKey })
	return chain.ValidatorID(max(index, 0)), index >= 0
}

// findRank returns the index in the ranking of the entry that has linkKey, or -1.
func (c *Connection) findRank(linkKey chain.Key) int {
	return slices.IndexFunc(c.entries.ranking, func(id chain.ValidatorID) bool { return c.getLinkKey(id) == linkKey })
}

func (c *Connection) isAvoided(id chain.ValidatorID) bool {
	return slices.Contains(c.entries.avoided, c.getLinkKey(id))
}

func (c *Connection) avoidsCurrentEntry() bool {
	return c.entries.current != nil && slices.Contains(c.entries.avoided, c.entries.current.linkKey)
}

// isReplacingEntry reports whether the phone avoids its current entry, and not the best one.
func (c *Connection) isReplacingEntry() bool {
	return c.avoidsCurrentEntry() && c.entries.ranking != nil && !c.isAvoided(c.entries.ranking[0])
}

// isProbingReplacement reports whether probes may add another entry to the avoided ones. A return to those would
// restart the search for an honest entry. isLastProbeLost covers entries that pass the phone on after one probe each.
func (c *Connection) isProbingReplacement() bool {
	current := c.entries.current
	return current != nil && !c.isAvoided(c.entries.ranking[0]) &&
		(current.lostProbeCount+current.lossScore > 0 || c.replies.isLastProbeLost || len(c.replies.answeredProbes) > 0)
}

func (c *Connection) avoidCurrentEntry(now time.Time) { c.avoidEntry(now, c.entries.current.linkKey) }

func (c *Connection) avoidEntry(now time.Time, linkKey chain.Key) {
	state := &c.entries
	if slices.Contains(state.avoided, linkKey) {
		return
	}
	state.avoided, state.avoidedAt, state.ranking = append(state.avoided, linkKey), now, nil
	state.targetRoundCount = 0
	c.rankEntries(now)
}

// skipUnavailableTarget avoids the best entry if it has not replaced an avoided one in replacementSlots. It counts time,
// because the current entry can restart the rounds of a search.
func (c *Connection) skipUnavailableTarget(now time.Time) {
	state := &c.entries
	isOverdue := now.Sub(state.avoidedAt) > replacementSlots*c.genesis.Parameters.BlockInterval
	if isOverdue && state.targetRoundCount >= promptRoundCount && c.isReplacingEntry() {
		c.avoidEntry(now, c.getLinkKey(state.ranking[0]))
		state.mode = searchNone // Restarts the backoff.
	}
}

// advanceEntries pings, searches and moves as needed, and returns the next deadline.
func (c *Connection) advanceEntries(now time.Time) time.Time {
	state := &c.entries
	if state.previous != nil && !now.Before(state.previousUntil) {
		c.closePrevious()
	}
	isExpired := now.Sub(state.avoidedAt) > avoidanceSlots*c.genesis.Parameters.BlockInterval
	if state.avoided != nil && isExpired && !c.isProbingReplacement() {
		state.avoided, state.readmitted, state.ranking = nil, chain.Bitmap{}, nil
	}
	c.rankEntries(now)
	if state.current != nil {
		c.assessDelivery(now)
	}
	if mode := c.selectSearchMode(now); mode != state.mode {
		c.enterSearchMode(now, mode)
	}
	next := c.advanceStandby(now)
	if state.mode != searchNone {
		if !now.Before(state.searchAt) {
			state.searchAt, state.lastRoundAt = now.Add(max(c.sendSearchRound(now), c.drawMinRoundInterval(now))), now
			state.searchRound++
		}
		next = gridtimer.Earliest(next, state.searchAt)
	}
	if state.current != nil {
		c.retryUDP(now)
		next = gridtimer.Earliest(next, gridtimer.Earliest(c.advanceOverduePing(now), c.advancePings(now)))
	}
	return next
}

func (c *Connection) selectSearchMode(now time.Time) searchMode {
	state := &c.entries
	if state.current == nil {
		return searchBackups
	}
	switch threshold := c.getSilenceThreshold(now); {
	case !threshold.IsZero() && !now.Before(threshold):
		return searchBackups
	case now.Before(state.current.fallbackUntil):
		return searchFallback
	case state.current.IsIsolated():
		return searchIsolated
	case !c.isCurrentEntry(state.ranking[0]):
		return searchTarget
	case c.needsHeightQueries(now):
		return searchHeights
	}
	return searchNone
}

// isCurrentEntry compares link keys, because a roster change can give an ID to another validator.
func (c *Connection) isCurrentEntry(id chain.ValidatorID) bool {
	return c.entries.current != nil && c.entries.current.linkKey == c.getLinkKey(id)
}

func (c *Connection) enterSearchMode(now time.Time, mode searchMode) {
	state, interval := &c.entries, c.genesis.Parameters.BlockInterval
	wasSearching, pendingAt := state.mode != searchNone, state.searchAt
	state.mode, state.searchRound, state.searchAt, state.decideAt, state.standby = mode, 0, now, now, nil
	state.lastUDPReceiveTime, state.fallbackRound, state.unavailable = now, 0, chain.Bitmap{}
	if state.current != nil && c.isSlotted() {
		state.decideAt = c.getDecisionTime(now)
	}
	switch mode {
	case searchNone:
		state.attempts = nil
	case searchTarget, searchHeights:
		// Many phones reach these modes at the same instant, so they spread as far as the next packet allows.
		delay := c.drawJitter(interval / 4)
		if mode == searchTarget && c.isSlotted() && !state.view.live.Has(state.current.entry) {
			delay = min(delay, max(state.decideAt.Sub(now)-2*c.getResponseTimeout(), 0))
		}
		state.searchAt = now.Add(delay)
	case searchIsolated:
		state.searchAt = now.Add(max(min(state.searchSpread, state.decideAt.Sub(now)-2*c.getResponseTimeout()), 0))
	case searchBackups:
		state.searchAt, state.lookupsPausedUntil, state.pollState = now.Add(c.resolveContention(now)), time.Time{}, pollState{}
		if silent := state.current; silent != nil && !silent.isConfirmed && !silent.endpoint.isFallback {
			state.unconfirmedCount++
		}
	case searchFallback:
	}
	// The entry can switch between the other modes at any rate, so that must not postpone a round.
	if wasSearching && mode != searchBackups {
		state.searchAt = gridtimer.Earliest(state.searchAt, pendingAt)
	}
	state.searchAt = gridtimer.Latest(state.searchAt, state.lastRoundAt.Add(c.drawMinRoundInterval(now)))
}

// rankSession returns a lower value for a better candidate, and -1 for one that is not an entry. Faulty mixes can make all
// honest entries report their isolation, so the report does not count against the replacement of an avoided entry.
func (c *Connection) rankSession(candidate *session) int {
	rank := c.findRank(candidate.linkKey)
	if rank >= 0 && candidate.IsIsolated() && !c.isReplacingEntry() {
		rank += len(c.entries.ranking)
	}
	return rank
}

// evaluateCandidateSession adopts candidate, keeps it as the standby, or discards it.
func (c *Connection) evaluateCandidateSession(now time.Time, candidate *session) {
	state := &c.entries
	if state.mode != searchFallback && c.isAhead(now, candidate.height) {
		c.avoidCurrentEntry(now)
	}
	rank := c.rankSession(candidate)
	switch {
	case rank == 0 && (state.mode == searchBackups || !c.isCurrentEntry(state.ranking[0])), c.changesSocket(candidate):
		c.adoptSession(now, candidate)
	case rank < 0 || state.mode != searchBackups && (state.mode != searchIsolated || candidate.IsIsolated()):
	case state.standby == nil || rank <= c.rankSession(state.standby):
		if state.standby == nil {
			// Until decideAt the entry may recover, and a better response may be just behind. The backup needs a round trip
			// to send a certificate that it has completed since the handshake.
			grace := max(candidate.RTT()/2, minResponseTimeout/2)
			if state.standbyAt = gridtimer.Latest(state.decideAt.Add(-candidate.RTT()), now.Add(grace)); !now.After(state.decideAt) {
				state.standbyAt = gridtimer.Earliest(state.standbyAt, state.decideAt)
			}
		}
		state.standby = candidate
	}
}

// advanceStandby adopts the standby once it has waited, and returns that time until then.
func (c *Connection) advanceStandby(now time.Time) time.Time {
	state := &c.entries
	switch {
	case state.standby == nil || c.awaitsOwnEntry(now):
		state.standby = nil
		return time.Time{}
	case now.Before(state.standbyAt):
		return state.standbyAt
	}
	c.adoptSession(now, state.standby)
	return time.Time{}
}

func (c *Connection) adoptSession(now time.Time, adopted *session) {
	state := &c.entries
	c.closePrevious()
	state.countReplacement(now, adopted, c.genesis.Parameters.BlockInterval)
	if old := state.current; old != nil && old.linkKey != adopted.linkKey {
		state.previous, state.previousUntil = old, now.Add(c.genesis.Parameters.BlockInterval)
		c.usage.EntryChanges++
	}
	if c.firstSessionAt.IsZero() {
		c.firstSessionAt = now
		c.notifyWalletOfHeader() // The header of a standby arrived before Status had a NetworkTime.
	}
	c.workingSince = cmp.Or(c.workingSince, state.lastRoundAt)
	c.scheduleUDPRetry(now, adopted)
	state.current, state.standby, state.refusal = adopted, nil, nil
	state.attempts = slices.DeleteFunc(state.attempts, func(pending *attempt) bool { return !pending.provesHeight })
	state.mode, state.pingedAt, state.deferredSince = searchNone, now, time.Time{}
	c.lightClient.DiscardUnverified()
	if adopted.latestProof != nil && c.handleProof(now, adopted, *adopted.latestProof) != nil {
		c.usage.Drops++
	}
	if !slices.Contains(state.avoided, adopted.linkKey) {
		state.ranking = nil // It has not followed the view while the phone replaced an avoided entry.
	}
	c.rankEntries(now)
	if !c.isCurrentEntry(state.ranking[0]) {
		// The target has just failed to answer, so its prompt rounds are skipped.
		state.mode, state.searchRound = searchTarget, promptRoundCount
		state.searchAt = now.Add(c.genesis.Parameters.BlockInterval)
	}
	c.sendFrame(now, nil, now.Add(c.genesis.Parameters.BlockInterval)) // A ping completes the handshake at the entry.
	c.resendPayload(now)
}

func (c *Connection) closePrevious() {
	if previous := c.entries.previous; previous != nil {
		previous.Close(previous.send)
		c.entries.previous = nil
	}
}
