package connection

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

// Copies of a wallet share a device token, and an entry keeps one session per token. Running copies would take it
// from each other in every slot, before any gets a reply. So a phone whose session keeps being replaced avoids that
// entry. If it has no other, it reconnects only at the start of a turn. Turns follow network time, so the copy that
// connects last keeps the session for a whole one, and that is the copy that has waited longest. No step depends on a
// packet's contents. See journal/format-3-review-transport.md.
const (
	turnSlots          = 8
	minContentionCount = 3
	// A session that outlasts uncontendedSlots has passed the start of a turn without being replaced.
	uncontendedSlots = turnSlots * 3 / 2
	// The handshakes of a turn take one slot, in handshakeStepCount steps by the number of turns that a copy has missed.
	handshakeStepCount = 8
)

type contentionState struct {
	// silentAt is when the phone last found its session silent.
	adoptedAt, silentAt time.Time
	// replacementCount counts the consecutive sessions that the current entry has dropped while it was reachable.
	replacementCount int
	// missedTurnCount counts the consecutive turns of which this copy had less than half.
	missedTurnCount int
}

// getContentionThreshold returns the replacementCount that shows a copy. With a single entry it is one less: the phone
// cannot be moved off an honest entry by mistake, and each further replacement costs another copy its turn.
func (s *entrySelector) getContentionThreshold() int {
	if len(s.ranking) == 1 {
		return minContentionCount - 1
	}
	return minContentionCount
}

// resolveContention is called when the current session has fallen silent. It returns the delay of the first handshake.
func (c *Connection) resolveContention(now time.Time) time.Duration {
	state, interval := &c.entries, c.genesis.Parameters.BlockInterval
	turnDuration, sessionDuration := turnSlots*interval, now.Sub(state.adoptedAt)
	state.silentAt = now
	if sessionDuration > uncontendedSlots*interval {
		state.replacementCount = 0
	}
	if state.replacementCount < state.getContentionThreshold() {
		state.missedTurnCount = 0
		return 0
	}
	if !c.avoidsCurrentEntry() {
		c.avoidCurrentEntry(now)
		if !c.isCurrentEntry(state.ranking[0]) {
			return 0
		}
	}
	state.missedTurnCount++
	if sessionDuration > turnDuration/2 {
		state.missedTurnCount = 0
	}
	turnOffset := (state.current.ToNetworkTime(now).Sub(c.genesis.Time)%turnDuration + turnDuration) % turnDuration
	step := interval / handshakeStepCount
	stepIndex := time.Duration(min(state.missedTurnCount, handshakeStepCount-1))
	return turnDuration - turnOffset + stepIndex*step + time.Duration(state.random.Int64N(int64(step/2)))
}

// pingContendedSession precedes a handshake with entry whose answer would count as a further replacement. If a short
// outage of the link has silenced the session, and not a copy, the ping's acknowledgement ends the search first.
func (c *Connection) pingContendedSession(now time.Time, entry chain.ValidatorID) {
	state := &c.entries
	if state.replacementCount > 0 && state.mode == searchBackups && state.searchRound <= promptRoundCount && c.isCurrentEntry(entry) {
		c.sendPing(now)
		state.current.Flush(now, state.current.send)
	}
}

// countReplacement precedes the replacement of the current session by adopted. An entry that ignores a session and
// answers a handshake at once has dropped that session. After an outage of the link, the answer takes more rounds.
func (s *entrySelector) countReplacement(now time.Time, adopted *session, blockInterval time.Duration) {
	isSameEntry := s.current != nil && s.current.linkKey == adopted.linkKey
	if s.mode != searchBackups || !isSameEntry || s.searchRound > promptRoundCount {
		s.replacementCount = 0
	} else if !s.hasReachedIdleTimeout(adopted, blockInterval) {
		s.replacementCount++
	}
	s.adoptedAt = now
}

// hasReachedIdleTimeout reports whether the current session was unused for so long that it ended without a copy. It
// uses the entry's clock, because that of a suspended phone may stop.
func (s *entrySelector) hasReachedIdleTimeout(adopted *session, blockInterval time.Duration) bool {
	lastReceiveTime := s.current.ToNetworkTime(s.current.LastHeard())
	return adopted.ToNetworkTime(s.silentAt).Sub(lastReceiveTime) >= phonelink.ComputeIdleTimeout(blockInterval)
}
