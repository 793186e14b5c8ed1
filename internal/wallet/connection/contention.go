package connection

import "time"

// Copies of a wallet share a device token, and an entry keeps one session per token. Running copies would take it
// from each other in every slot, before any gets a reply. So a phone whose sessions with one entry keep ending early
// waits a random time before its next handshake, as in Ethernet's backoff. No step depends on a packet's contents.
const (
	// shortSessionSlots is less than a session needs to be sure of one reply.
	shortSessionSlots  = 2
	minContentionCount = 3
	maxBackoffSlots    = 8
)

type contentionState struct {
	adoptedAt time.Time
	// shortSessionCount counts the consecutive sessions with the current entry that fell silent early.
	shortSessionCount int
}

// drawContentionDelay is called when the current session has fallen silent. It returns the delay of the first
// handshake.
func (c *Connection) drawContentionDelay(now time.Time) time.Duration {
	state, interval := &c.entries, c.genesis.Parameters.BlockInterval
	// A copy that has had its turn must wait too, or it would take the session back before the next gets a reply.
	longestSessionSlots := time.Duration(shortSessionSlots)
	if state.shortSessionCount >= minContentionCount {
		longestSessionSlots += maxBackoffSlots * 3 / 2
	}
	if now.Sub(state.adoptedAt) > longestSessionSlots*interval {
		state.shortSessionCount = 0
	}
	if state.shortSessionCount < minContentionCount {
		return 0
	}
	return c.drawJitter(maxBackoffSlots * interval)
}

// countShortSession precedes the replacement of the current session by adopted.
func (s *entrySelector) countShortSession(now time.Time, adopted *session) {
	s.shortSessionCount++
	if s.mode != searchBackups || s.current == nil || s.current.linkKey != adopted.linkKey {
		s.shortSessionCount = 0
	}
	s.adoptedAt = now
}
