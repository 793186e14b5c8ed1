package phonelink

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/latency"
	"github.com/bilvana/mixledger/internal/transport/replaywindow"
)

const (
	minTimeoutSlack = 100 * time.Millisecond
	maxTimeout      = 5 * time.Second
	// maxFramesInFlight bounds a burst to a fraction of a 2G link's queue.
	maxFramesInFlight = 6
	maxQueuedFrames   = 128
	// burstDatagramCount is a frame and both copies of its first retransmission.
	burstDatagramCount = 3
	// maxTransmissions bounds the datagrams of one frame.
	maxTransmissions = 16
	// ackGracePeriod is how long after its deadline a frame still yields an RTT sample.
	// Without it, a link whose RTT grew beyond the frames' lifetime would never measure that.
	ackGracePeriod = maxTimeout
	// maxCounter leaves room for the datagrams of queued frames, so a nonce never repeats.
	maxCounter = math.MaxUint32 - 2*maxQueuedFrames*maxTransmissions
)

type transmission struct {
	counter uint32
	// isCopy marks a datagram that queued behind another one of the same frame.
	isCopy bool
	sentAt time.Time
}

type outgoingFrame struct {
	data         []byte
	isCoded      bool // the first transmission is in shards
	deadline     time.Time
	retransmitAt time.Time
	// isSecond marks a frame that leaves right behind another, so its delay includes that one's serialization.
	isSecond bool
	// revealsBurst adds its first burstDatagramCount counters to channel.earlyCounters.
	revealsBurst bool
	// extraCopyAt, unless it is zero, is when a retransmission leaves without waiting for its timeout. For a coded
	// frame, heldShards leave then, which are its second half, or else the second copy of its first retransmission.
	extraCopyAt time.Time
	heldShards  [][]byte
	// period is positive for a periodic frame. While it isHeld, only a request causes a retransmission.
	period time.Duration
	isHeld bool
	// extraTimeout is added to each timeout.
	extraTimeout  time.Duration
	timeoutCount  int
	transmissions []transmission
}

// channel is the reliable, encrypted transport that both sides run after the handshake.
//
// Every datagram has a fresh counter and an acknowledgement names one datagram, so a
// retransmitted frame gives an unambiguous RTT sample. A frame is identified by the
// counter of its first datagram.
type channel struct {
	sendKeys, receiveKeys sessionKeys
	nonce                 [chacha20poly1305.NonceSize]byte
	// index addresses the session on the server. Only the phone's datagrams carry it.
	index    uint32
	isPhone  bool
	isStream bool // see Link.UseStream
	// isIsolated is flagIsolated: the value to send on the server, and the newest received on the phone.
	isIsolated bool

	nextCounter uint32
	queue       []outgoingFrame
	rtt         latency.Estimator
	periodic    periodicSender

	// earlyCounters is emptied by an acknowledgement of any of them; see Link.HasSeenBurst.
	earlyCounters []uint16

	counters, frameIDs replaywindow.Short
	assemblies         *shardAssemblies // nil until the first shard
	lastHeard          time.Time
}

// getTimeout returns the retransmission timeout. The phone's is part of its lead, so it is
// shorter, at the cost of some needless retransmissions. See journal/phone-lead-time.md.
func (c *channel) getTimeout() time.Duration {
	slack := c.rtt.Deviation * 13 / 4
	if c.isPhone {
		slack = c.rtt.Deviation * 2
	}
	return min(c.rtt.Mean+max(slack, minTimeoutSlack), maxTimeout)
}

// getStreamTimeout returns about when TCP retransmits a lone segment. Linux waits at least 200 ms beyond the RTT.
func (c *channel) getStreamTimeout() time.Duration {
	return c.rtt.Mean + max(6*c.rtt.Deviation, 300*time.Millisecond)
}

// isExhausted reports that the session must end because its counter is nearly used up.
func (c *channel) isExhausted() bool { return c.nextCounter >= maxCounter }

// enqueue adds a frame for the next flush. It retains its data and does not modify it.
func (c *channel) enqueue(frame outgoingFrame) error {
	switch {
	case len(frame.data) > MaxFrameSize:
		return ErrFrameSize
	case c.isExhausted():
		return ErrSessionClosed
	case len(c.queue) >= maxQueuedFrames:
		return ErrQueueFull
	}
	c.queue = append(c.queue, frame)
	return nil
}

// flush sends every frame that is due and returns the time of the next retransmission,
// or the zero time if no frame is in flight.
func (c *channel) flush(now time.Time, send func([]byte)) (next time.Time) {
	c.queue = slices.DeleteFunc(c.queue, func(frame outgoingFrame) bool {
		return now.After(frame.deadline) && (frame.isHeld || now.Sub(frame.deadline) > ackGracePeriod)
	})
	inFlightCount := 0
	for i := range c.queue {
		frame := &c.queue[i]
		if now.After(frame.deadline) {
			continue
		}
		if !frame.isHeld && !now.Before(frame.retransmitAt) {
			c.transmit(now, frame, send)
		}
		if frame.isHeld {
			continue
		}
		if !frame.extraCopyAt.IsZero() && !now.Before(frame.extraCopyAt) {
			c.sendExtraCopy(now, frame, send)
		}
		next = gridtimer.Earliest(next, gridtimer.Earliest(frame.retransmitAt, frame.extraCopyAt))
		inFlightCount++
		if inFlightCount == maxFramesInFlight {
			break
		}
	}
	return next
}

// postponeRetransmissions restarts each timeout that has expired, unless isAllowed admits its retransmission.
func (c *channel) postponeRetransmissions(now time.Time, isAllowed func(now time.Time) bool) {
	for i := range c.queue {
		frame := &c.queue[i]
		isDue := len(frame.transmissions) > 0 && !frame.isHeld && !now.Before(frame.retransmitAt) && !now.After(frame.deadline)
		if isDue && !isAllowed(now) {
			frame.retransmitAt = now.Add(c.getTimeout())
		}
	}
}

// sendCopy sends one datagram of frame, or ends a frame that has had too many.
func (c *channel) sendCopy(
	now time.Time,
	frame *outgoingFrame,
	kind byte,
	data []byte,
	isCopy bool,
	send func([]byte),
) {
	var distance uint32
	if len(frame.transmissions) > 0 {
		distance = c.nextCounter - frame.transmissions[0].counter
	}
	if distance > maxDistance || len(frame.transmissions) == maxTransmissions {
		frame.deadline = now.Add(-time.Nanosecond)
		return
	}
	if frame.revealsBurst && len(frame.transmissions) < burstDatagramCount {
		c.earlyCounters = append(c.earlyCounters, uint16(c.nextCounter))
	}
	frame.transmissions = append(frame.transmissions, transmission{counter: c.nextCounter, isCopy: isCopy, sentAt: now})
	if frame.period == 0 {
		send(c.seal(kind, distance, nil, data))
		return
	}
	if kind = typePeriodicFrame; len(frame.transmissions) == 1 && c.periodic.recordFrame(now, frame.period, c.isIsolated) {
		kind, frame.isHeld = typeHeldFrame, true
	}
	announcement := c.periodic.encodeAnnouncement(now)
	send(c.seal(kind, distance, announcement[:], data))
}

func (c *channel) sendExtraCopy(now time.Time, frame *outgoingFrame, send func([]byte)) {
	if !frame.isCoded {
		c.transmit(now, frame, send)
	} else if frame.heldShards == nil {
		c.sendCopy(now, frame, typeFrame, frame.data, true, send)
	}
	for index, datagram := range frame.heldShards {
		frame.transmissions[dataShardCount+index].sentAt = now
		send(datagram)
	}
	frame.extraCopyAt, frame.heldShards = time.Time{}, nil
}

func (c *channel) transmit(now time.Time, frame *outgoingFrame, send func([]byte)) {
	kind, copyCount, shards := typeFrame, 1, [][]byte(nil)
	if len(frame.transmissions) == 0 && frame.isCoded {
		kind, copyCount, shards = typeShard, shardCount, encodeShards(frame.data)
	} else if len(frame.transmissions) > 0 {
		frame.timeoutCount++
		// The phone's first retransmission is doubled: three attempts then fit in one
		// timeout, which shortens the lead by a round trip. See journal/phone-lead-time.md.
		if frame.isCoded && frame.timeoutCount == 1 && frame.heldShards == nil {
			// The lead has room for a pause between the two, so that one burst of loss takes both less often.
			frame.extraCopyAt = now.Add(c.rtt.Mean / 6)
		} else if c.isPhone && frame.timeoutCount == 1 {
			copyCount = 2
		}
	}
	for copyIndex := range copyCount {
		data, isCopy := frame.data, copyIndex > 0
		if shards != nil {
			data, isCopy = shards[copyIndex], copyIndex >= dataShardCount
		}
		// A held shard is sealed now, because the counters of a frame's shards are consecutive.
		if shards != nil && isCopy && !frame.extraCopyAt.IsZero() {
			send = func(datagram []byte) { frame.heldShards = append(frame.heldShards, datagram) }
		}
		c.sendCopy(now, frame, kind, data, isCopy, send)
	}
	// Loss on a radio link is rarely congestion, so the first two timeouts are equal. After
	// them a stalled peer is the likelier cause, and more copies would prolong its stall.
	timeout := c.getTimeout()<<(2*max(frame.timeoutCount-1, 0)) + frame.extraTimeout
	if c.isStream {
		timeout = 4 * c.getStreamTimeout() // The connection may have been replaced.
	}
	frame.retransmitAt = now.Add(min(timeout, maxTimeout))
}

// acceptFrame returns the frame that a frame or shard packet completes, or nil for a duplicate or a ping, and
// whether to acknowledge the packet.
func (c *channel) acceptFrame(received packet) (frame []byte, shouldAcknowledge bool) {
	distance := received.distance
	if frame = received.payload; received.kind == typeShard {
		if c.assemblies == nil {
			c.assemblies = new(shardAssemblies)
		}
		if frame, shouldAcknowledge = c.assemblies.add(received); frame == nil {
			return nil, shouldAcknowledge
		}
	}
	if distance > received.counter || !c.frameIDs.Add(uint64(received.counter-distance)) || len(frame) == 0 ||
		len(frame) > MaxFrameSize {
		return nil, true
	}
	return frame, true
}

// sendAck acknowledges the datagram with the given counter, with suffix appended.
func (c *channel) sendAck(kind byte, counter uint32, suffix []byte, send func([]byte)) {
	if !c.isExhausted() {
		send(c.seal(kind, 0, []byte{byte(counter >> 8), byte(counter)}, suffix))
	}
}

// acceptAck removes the frame that an acknowledgement names and records its round trip. If isDelayed, that can only
// replace a much higher estimate.
func (c *channel) acceptAck(
	now time.Time,
	payload []byte,
	isDelayed bool,
) (frame []byte, roundTrip latency.RoundTrip, found bool) {
	counter := binary.BigEndian.Uint16(payload)
	if slices.Contains(c.earlyCounters, counter) {
		c.earlyCounters = nil
	}
	for i, candidate := range c.queue {
		for _, sent := range candidate.transmissions {
			if uint16(sent.counter) == counter {
				c.queue = slices.Delete(c.queue, i, i+1)
				if candidate.period > 0 && candidate.transmissions[0].sentAt.Equal(c.periodic.sentAt) {
					c.periodic.isAnnounced = true
				}
				isTypical := len(candidate.data) > 0 && !sent.isCopy && !candidate.isSecond && !isDelayed
				roundTrip = latency.RoundTrip{SentAt: sent.sentAt, AnsweredAt: now, IsTypical: isTypical}
				if !isDelayed || roundTrip.GetRTT() < c.rtt.Mean {
					c.rtt.AddRTT(roundTrip)
				}
				return candidate.data, roundTrip, true
			}
		}
	}
	return nil, latency.RoundTrip{}, false
}
