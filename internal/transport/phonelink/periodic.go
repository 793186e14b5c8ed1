package phonelink

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"
)

// An entry sends a phone one periodic frame in each slot, which announces by when the next one will leave. If the next one
// leaves close to that time, it is held: the phone does not acknowledge it, and the entry retransmits it only on request.
// Any other is acknowledged and retransmitted like every frame. A loss thus costs a round trip and at most two tolerances.
//
// Invariant: all of this depends on send times and losses, never on a frame's contents. See journal/link-trims.md.
const (
	// A frame is on time if it leaves one period after the previous one, within the period divided by toleranceDivisor.
	toleranceDivisor = 40
	// A late frame costs more in requests than a held one saves. So a frame announces nothing if over maxLateCount of the
	// last eight were late.
	maxLateCount = 2
	// The intervals of the requests for one frame are one timeout, and then four times the last. A ping also counts as a
	// request, and a phone pings for an overdue frame unless its entry is busy.
	maxRepeatRequests, maxBusyRepeatRequests = 2, 4

	// The payload of a periodic frame starts with the time until the next one is due, or 0.
	announcementSize, announcementUnit = 2, 10 * time.Millisecond
)

// periodicSender is the entry's state.
type periodicSender struct {
	// sentAt is the first transmission of the latest frame. dueAt is the time that it announces, or zero.
	sentAt, dueAt time.Time
	// isAnnounced is set while the phone is known or assumed to have the latest frame.
	isAnnounced bool
	// Bit i of lateHistory is set if the i-th most recent frame was late.
	lateHistory uint8
}

// recordFrame notes the first transmission of a frame, and reports whether it is held.
func (p *periodicSender) recordFrame(now time.Time, period time.Duration, isIsolated bool) (isHeld bool) {
	delay, tolerance := now.Sub(p.sentAt.Add(period)), period/toleranceDivisor
	isHeld = p.isAnnounced && !isIsolated && !p.dueAt.IsZero() && delay.Abs() <= tolerance
	if p.lateHistory <<= 1; !p.sentAt.IsZero() && delay > tolerance {
		p.lateHistory |= 1
	}
	p.sentAt, p.dueAt, p.isAnnounced = now, time.Time{}, isHeld
	if bits.OnesCount8(p.lateHistory) <= maxLateCount && period+tolerance < math.MaxUint16*announcementUnit {
		p.dueAt = now.Add(period + tolerance)
	}
	return isHeld
}

// encodeAnnouncement returns the announcement of a datagram that leaves now.
func (p *periodicSender) encodeAnnouncement(now time.Time) (encoded [announcementSize]byte) {
	if p.dueAt.After(now) {
		binary.BigEndian.PutUint16(encoded[:], uint16((p.dueAt.Sub(now)+announcementUnit-1)/announcementUnit))
	}
	return encoded
}

// acceptRepeatRequest lets flush retransmit the held frame. One that may still be in transit first gets its timeout,
// because a phone that has sent a request acknowledges it.
func (c *channel) acceptRepeatRequest() {
	for index := range c.queue {
		if frame := &c.queue[index]; frame.isHeld {
			frame.isHeld, c.periodic.isAnnounced = false, false
		}
	}
}

// periodicReceiver is the phone's state.
type periodicReceiver struct {
	// requestAt is when to request the next frame, or zero. No request leaves after deadline.
	requestAt, deadline time.Time
	requestCount        int
	// hasRequested is set by a request or a ping, which may cross the frame.
	hasRequested bool
}

// acceptPeriodicFrame returns the frame in received, or nil for a duplicate.
func (l *Link) acceptPeriodicFrame(now time.Time, received packet, send func([]byte)) []byte {
	// TCP takes RTT samples from what the phone sends, and with one a slot its timeout exceeds the lead for longer.
	if received.kind != typeHeldFrame || l.periodic.hasRequested || l.channel.isStream {
		l.channel.sendAck(typeAck, received.counter, nil, send)
	}
	wait := time.Duration(binary.BigEndian.Uint16(received.payload)) * announcementUnit
	received.payload = received.payload[announcementSize:]
	frame, _ := l.channel.acceptFrame(received)
	if frame != nil {
		if l.periodic = (periodicReceiver{}); wait > 0 {
			l.periodic.requestAt, l.periodic.deadline = now.Add(wait+l.channel.rtt.Deviation), now.Add(wait+wait/2)
		}
	}
	return frame
}

// FlushRepeatRequest requests an overdue periodic frame, and returns the time of the next request, or the zero time.
// Flush includes it. A request is not acknowledged, so it adds nothing to the uplink of an entry that is late.
func (l *Link) FlushRepeatRequest(now time.Time, send func([]byte)) time.Time {
	state := &l.periodic
	if state.requestAt.IsZero() || now.Before(state.requestAt) {
		return state.requestAt
	}
	// An isolated entry's frames are late, and it holds none.
	if !now.After(state.deadline) && !l.IsIsolated() && !l.channel.isExhausted() {
		send(l.channel.seal(typeRepeatRequest, 0, nil, nil))
	}
	state.requestAt = now.Add(l.Timeout() << (2 * state.requestCount))
	state.requestCount, state.hasRequested = state.requestCount+1, true
	isLast := state.requestCount >= maxBusyRepeatRequests || state.requestCount >= maxRepeatRequests && !l.isEntryBusy
	if isLast || state.requestAt.After(state.deadline) {
		state.requestAt = time.Time{}
	}
	return state.requestAt
}
