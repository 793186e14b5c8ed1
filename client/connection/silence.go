package connection

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
)

// A phone finds that its entry is silent as late as it can, because handshakes from all of its
// phones would prolong the stall of an entry that is only busy (journal/phone-stalls.md). Under
// the slotted schedule the steps are timed back from the next payload packet:
//
//	boundary ── slot frame is due ── ping, if it has not come ── handshakes ── decision ── payload
//	                                          2 timeouts          3 timeouts + spread

const (
	// overduePercent of a slot after the boundary is the earliest that the slot's frame counts as overdue.
	overduePercent = 45
	// The frame of a busy entry is overdue frameTolerancePercent of a slot after its usual time.
	frameTolerancePercent = 4
	// A proof within lateProofPercent of a slot after the boundary may belong to the slot before.
	lateProofPercent = 15
	// searchSpreadPercent of a slot is the time over which one entry's phones start their handshakes.
	searchSpreadPercent = 15
	maxPingRound        = 3
)

// silenceState is the part of entrySelector that times pings and the first handshake.
type silenceState struct {
	searchSpread time.Duration // drawn once
	pingedAt     time.Time
	// overduePingAt is when the phone pinged because a slot's frame was overdue.
	overduePingAt time.Time
	// frameDelays holds the times from the boundary to the last slot frames. One late frame does not postpone the next ping.
	frameDelays [2]time.Duration
}

// recordFrameDelay follows the frame of the last payload packet's slot.
func (s *silenceState) recordFrameDelay(delay time.Duration) {
	s.frameDelays = [...]time.Duration{delay, s.frameDelays[0]}
}

// getDecisionTime returns the last time at which the phone can move and send its next payload packet on time.
func (c *Connection) getDecisionTime(now time.Time) time.Time {
	return c.planPayload(now).sendAt.Add(-c.config.PrepareTime - c.genesis.Parameters.BlockInterval/100)
}

// getHandshakeTime returns when to try backups so that three rounds precede the decision.
func (c *Connection) getHandshakeTime(now time.Time) time.Time {
	return c.getDecisionTime(now).Add(-3*c.getResponseTimeout() - c.entries.searchSpread)
}

// getSilenceThreshold returns when an unanswered session counts as silent, or the zero time.
func (c *Connection) getSilenceThreshold(now time.Time) time.Time {
	state, timeout := &c.entries, c.getResponseTimeout()
	since := state.current.unansweredSince
	if since.IsZero() || state.mode == searchBackups {
		return since
	}
	threshold := since.Add(max(3*timeout, c.genesis.Parameters.BlockInterval/2))
	if !c.isSlotted() {
		return threshold
	}
	// A missing frame and an unanswered ping are enough evidence together.
	if sooner := state.overduePingAt.Add(timeout); !since.After(state.overduePingAt) && sooner.Before(threshold) {
		threshold = sooner
	}
	return gridtimer.Latest(threshold, c.getHandshakeTime(now))
}

// getSearchTime returns the silence threshold if it is ahead.
func (c *Connection) getSearchTime(now time.Time) time.Time {
	if threshold := c.getSilenceThreshold(now); threshold.After(now) {
		return threshold
	}
	return time.Time{}
}

// excludeLocalPause keeps time in which this process did not run from counting as the entry's silence.
func (c *Connection) excludeLocalPause(stall time.Duration) {
	state := &c.entries
	if stall > c.genesis.Parameters.BlockInterval/2 {
		// The phone may have missed a header, so these probes succeed without one.
		for _, probe := range c.replies.answeredProbes {
			probe.record.hasLateLoss, c.replies.isLastProbeLost = false, false
		}
		c.replies.answeredProbes, c.workingSince = nil, time.Time{}
	}
	if current := state.current; current != nil && stall > minResponseTimeout/2 {
		current.heightAt = current.heightAt.Add(stall)
		if !current.unansweredSince.IsZero() && state.mode != searchBackups {
			current.unansweredSince = current.unansweredSince.Add(stall)
			state.overduePingAt = state.overduePingAt.Add(stall)
		}
	}
}

// advanceOverduePing pings once in a slot whose frame is overdue, and returns when that will be. It finds
// an entry that died after acknowledging the payload packet, and sends nothing while frames are on time.
func (c *Connection) advanceOverduePing(now time.Time) time.Time {
	state, interval := &c.entries, c.genesis.Parameters.BlockInterval
	if !c.isSlotted() || state.mode == searchBackups || state.mode == searchIsolated {
		return time.Time{}
	}
	current, packet, timeout := state.current, c.planPayload(now), c.getResponseTimeout()
	boundary := packet.boundaryAt.Add(-interval)
	// After a slot without a block the chain is probably halted, and the frame will come at the answer deadline.
	isHalted := current.beaconAt.Sub(current.heightAt) > interval/2
	// On a fast network, the slot's frame follows the hand-off at once.
	hasFrame := current.beaconAt.After(boundary.Add(c.getParameters().HandoffOffset))
	if isHalted || hasFrame || c.isCongested(now) { // No frame is due in a skipped slot either.
		return time.Time{}
	}
	if packet.hasOverduePing {
		return c.repeatOverduePing(now)
	}
	handshakeAt := c.getHandshakeTime(now)
	overdueAt := boundary.Add(interval*overduePercent/100 + current.RTT()/2)
	if current.leadSpread > 0 { // A busy entry's frames take seconds, and each phone's has about the same turn in every slot.
		overdueAt = gridtimer.Latest(overdueAt, boundary.Add(slices.Min(state.frameDelays[:])+interval*frameTolerancePercent/100))
	}
	if pingAt := gridtimer.Latest(handshakeAt.Add(-2*timeout), overdueAt); now.Before(pingAt) {
		return pingAt
	}
	packet.hasOverduePing, state.overduePingAt = true, now
	c.sendPing(now)
	if handshakeAt.Sub(now) < timeout*3/2 {
		c.sendPing(now) // A retransmission would come too late to prevent the handshakes.
	}
	return c.repeatOverduePing(now)
}

// repeatOverduePing pings a busy entry once more after a timeout, since the link does not, and returns when that will be.
func (c *Connection) repeatOverduePing(now time.Time) time.Time {
	state := &c.entries
	if state.current.leadSpread == 0 || state.current.unansweredSince.IsZero() || state.pingedAt.After(state.overduePingAt) {
		return time.Time{}
	}
	if repeatAt := state.overduePingAt.Add(c.getResponseTimeout()); now.Before(repeatAt) {
		return repeatAt
	}
	c.sendPing(now)
	return time.Time{}
}

// sendPing returns when the ping expires.
func (c *Connection) sendPing(now time.Time) time.Time {
	deadline := now.Add(c.genesis.Parameters.BlockInterval / 4)
	c.entries.pingedAt = now
	c.sendFrame(now, nil, deadline)
	return deadline
}

// advancePings keeps a ping in flight while the entry leaves a frame unanswered, and returns the time of the next one.
func (c *Connection) advancePings(now time.Time) time.Time {
	state := &c.entries
	// After a few rounds of handshakes the phone is probably offline, and pings would only cost wake-ups.
	if state.current.unansweredSince.IsZero() || (state.mode == searchBackups && state.searchRound > maxPingRound) {
		return time.Time{}
	}
	delay, interval := 2*c.getResponseTimeout(), c.genesis.Parameters.BlockInterval/4
	if state.current.leadSpread > 0 {
		delay = max(delay, interval) // A busy entry's acknowledgements wait for its mix packets.
	}
	if c.isCongested(now) {
		interval = c.genesis.Parameters.BlockInterval
	}
	pingAt := gridtimer.Latest(state.current.unansweredSince.Add(delay), state.pingedAt.Add(interval))
	if c.isSlotted() && state.current.leadSpread == 0 {
		// Nothing is decided before the handshakes, and the slot's frame may end the silence first.
		pingAt = gridtimer.Latest(pingAt, c.getHandshakeTime(now).Add(-delay))
	}
	if now.Before(pingAt) {
		return pingAt
	}
	return c.sendPing(now)
}
