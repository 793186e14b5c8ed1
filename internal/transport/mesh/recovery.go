package mesh

import (
	"math"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/ratelimit"
	"github.com/bilvana/mixledger/internal/transport/latency"
)

// Acknowledgements name datagram counters, and a retransmission has a new
// counter, so every round-trip sample is unambiguous. A fragment is lost when a
// later datagram is acknowledged without it. A timeout covers the last fragment
// of a burst, and so every lone mix packet.
//
// Invariant: a late acknowledgement causes no retransmission. It shows a queue and not a loss. Otherwise each
// retransmission would cause the next, and keep that queue full. See journal/bugs/retransmission-loop.md.

const (
	initialTimeout = 400 * time.Millisecond
	minTimeoutGap  = 25 * time.Millisecond // above the smoothed round trip
	maxTimeout     = time.Second
	// progressTimeout is the longest expected gap between two acknowledgements of
	// one transfer. A wrong guess costs one probe.
	progressTimeout = 40 * time.Millisecond

	// After disconnectTimeout without an acknowledgement, a new handshake starts.
	disconnectTimeout = 3 * time.Second

	minWindowBytes     = 8 << 10
	initialWindowBytes = 96 << 10
	maxWindowBytes     = 192 << 10
	// congestionLossCount losses in one round trip halve the window. Fewer are
	// taken for the random loss of an access link.
	congestionLossCount = 3

	// A faulty peer can report losses and restarts without end, and the repetitions would precede all votes. So after
	// maxLossesPerFragment on average, only timeouts repeat a message, and after maxRetryCount it is dropped.
	maxLossesPerFragment, maxRetryCount = 4, 3
)

// sentFragment is an unacknowledged reliable fragment. Those of one datagram share its counter.
type sentFragment struct {
	fragmentReference
	counter uint64
	time    instant
	// deadline is never after a timeout. The record then stays only to take a late
	// acknowledgement, and no longer counts as in flight.
	deadline     instant
	size         int // of the frame
	datagramSize int
	defersAck    bool
}

// recoveryState is the part of a peer that detects loss and congestion.
type recoveryState struct {
	nextCounter            uint64
	sent                   []sentFragment // by counter
	rtt                    latency.Estimator
	unansweredSince        instant // the first reliable datagram since the last acknowledgement, or never
	nextRetransmissionTime instant
	// retransmissionCounter is at most the counter of the last retransmission after a timeout.
	retransmissionCounter uint64
	timeoutShare          ratelimit.Limiter

	windowBytes    int
	roundEnd       uint64 // a round trip ends when this counter is acknowledged
	roundLossCount int
}

func newRecoveryState() recoveryState {
	return recoveryState{unansweredSince: never, windowBytes: initialWindowBytes}
}

func (r *recoveryState) getSilence(now instant) time.Duration {
	return now - min(now, r.unansweredSince)
}

func (r *recoveryState) getTimeout() time.Duration {
	if !r.rtt.HasSamples() {
		return initialTimeout
	}
	return min(r.rtt.Mean+max(4*r.rtt.Deviation, minTimeoutGap), maxTimeout)
}

// recordSent notes a fragment of the peer's next datagram.
func (m *Mesh) recordSent(now instant, fragment fragmentReference, frame *fragmentFrame) {
	s := fragment.message.stream
	p := s.peer
	sent := sentFragment{fragmentReference: fragment, counter: p.nextCounter, time: now, size: frame.getEncodedSize(), defersAck: frame.defersAck}
	sent.setDeadline(p.getTimeout())
	p.sent = append(p.sent, sent)
	p.unansweredSince = min(p.unansweredSince, now)
	s.inFlightBytes += sent.size
	s.mayProbe = false
	m.lowerDeadline(p, max(sent.deadline, p.nextRetransmissionTime))
}

func (d *sentFragment) setDeadline(timeout time.Duration) {
	if d.deadline = d.time + timeout; d.defersAck {
		d.deadline += deferredAckDelay
	}
}

// removeFromFlight reports whether the datagram was still in flight.
func (d *sentFragment) removeFromFlight() bool {
	if d.deadline == never {
		return false
	}
	d.deadline = never
	d.message.stream.inFlightBytes -= d.size
	return true
}

// admitLoss reports whether the reported loss of fragment counts. Otherwise it stays in flight until its timeout.
func (m *Mesh) admitLoss(fragment *sentFragment) bool {
	message := fragment.message
	if fragment.deadline == never || !fragment.isNeeded() {
		return true
	}
	return message.lossCount < maxLossesPerFragment*message.fragmentCount && m.admitRepeat(message.stream, fragment.size)
}

func (m *Mesh) handleAck(now instant, p *peer, ack *ackFrame) {
	if ack.highest >= p.nextCounter {
		m.drops[dropMalformed]++
		return
	}
	p.unansweredSince = never
	if ack.highest >= p.retransmissionCounter {
		p.nextRetransmissionTime = 0
	}
	settledCount, keptCount, acknowledgedBytes, lossCount := 0, 0, 0, 0
	var newest sentFragment
	lostCounter := uint64(math.MaxUint64)
	for ; settledCount < len(p.sent) && p.sent[settledCount].counter <= ack.highest; settledCount++ {
		fragment := &p.sent[settledCount]
		isAcknowledged := ack.contains(fragment.counter)
		isSettled := isAcknowledged || m.admitLoss(fragment)
		if !isSettled {
			p.sent[keptCount] = *fragment
			keptCount++
			continue
		}
		message, wasInFlight := fragment.message, fragment.removeFromFlight()
		if isAcknowledged {
			acknowledgedBytes += fragment.size
			newest = *fragment
			m.recordDelivery(now, p, fragment.datagramSize, true)
			message.acknowledged.add(fragment.index)
			if !message.finished && message.acknowledged.count >= message.fragmentCount {
				message.stream.finishMessage(message)
			}
		} else if wasInFlight {
			if fragment.counter != lostCounter {
				lossCount, lostCounter = lossCount+1, fragment.counter
				m.recordDelivery(now, p, fragment.datagramSize, false)
			}
			message.lossCount++
			message.stream.lost = append(message.stream.lost, fragment.fragmentReference)
		}
	}
	p.sent = slices.Delete(p.sent, keptCount, settledCount)
	if acknowledgedBytes > 0 {
		if !newest.defersAck {
			p.rtt.AddRTT(latency.RoundTrip{SentAt: m.origin.Add(newest.time), AnsweredAt: m.origin.Add(now), IsTypical: true})
		}
		p.updateTimeouts(now)
		if newest.setDeadline(p.getTimeout()); now > newest.deadline {
			p.nextRetransmissionTime = now + min(now-newest.time, maxTimeout)
		}
	}
	if slices.ContainsFunc(p.sent, sentFragment.isNeeded) {
		p.unansweredSince = now
	}
	p.matchPings(ack)
	m.judgeProbe(now, p, ack)
	p.adjustWindow(ack.highest, acknowledgedBytes, lossCount)
	m.resumeStreams(p)
	m.updateDeadline(p)
}

// updateTimeouts applies a new round-trip estimate. A transfer that makes progress
// gets longer, since its remainder is probably in the receiver's downlink queue.
func (r *recoveryState) updateTimeouts(now instant) {
	timeout := r.getTimeout()
	for i := range r.sent {
		if fragment := &r.sent[i]; fragment.deadline != never {
			fragment.setDeadline(timeout)
			if fragment.message.stream.isWindowed() {
				fragment.deadline = max(fragment.deadline, now+progressTimeout)
			}
		}
	}
}

func (r *recoveryState) adjustWindow(highestAcknowledged uint64, acknowledgedBytes, lossCount int) {
	wasCongested := r.roundLossCount >= congestionLossCount
	r.roundLossCount += lossCount
	switch {
	case r.roundLossCount < congestionLossCount:
		r.windowBytes = min(r.windowBytes+acknowledgedBytes/4, maxWindowBytes)
	case !wasCongested:
		// Losses among the datagrams that are already in flight belong to this event.
		r.windowBytes = max(r.windowBytes/2, minWindowBytes)
		r.roundEnd = r.nextCounter
	}
	if highestAcknowledged >= r.roundEnd {
		r.roundEnd, r.roundLossCount = r.nextCounter, 0
	}
}

// retransmitOverdue handles timeouts. Several overdue fragments mean a stalled
// peer far more often than several losses, so only the most urgent datagram is sent
// again. Its acknowledgement shows what else is missing. The interval between
// these probes doubles while the peer is silent.
func (m *Mesh) retransmitOverdue(now instant, p *peer) {
	var probe *sentFragment
	for i := range p.sent {
		if fragment := &p.sent[i]; !fragment.isNeeded() {
			fragment.removeFromFlight()
		} else if fragment.deadline <= now && (probe == nil || fragment.message.stream.class < probe.message.stream.class) {
			probe = fragment
		}
	}
	isDue := probe != nil && now >= p.nextRetransmissionTime
	if isDue && !m.admitRetransmission(now, p) {
		p.nextRetransmissionTime = drawRetryTime(now)
	} else if isDue {
		p.nextRetransmissionTime = now + min(max(p.getTimeout(), p.getSilence(now)), maxTimeout)
		p.retransmissionCounter = p.nextCounter
		m.recordDelivery(now, p, probe.datagramSize, false)
		s := probe.message.stream
		s.mayProbe = true
		for i := range p.sent {
			if fragment := &p.sent[i]; fragment.counter == probe.counter && fragment.removeFromFlight() {
				s.lost = append(s.lost, fragment.fragmentReference)
			}
		}
	}
	p.sent = slices.DeleteFunc(p.sent, func(fragment sentFragment) bool { return fragment.message.finished })
	m.resumeStreams(p)
}

// retryTransmission sends every unfinished message again from its first
// fragment, for a peer that has lost its reassembly buffers or a path that has shrunk.
func (m *Mesh) retryTransmission(p *peer) {
	p.sent, p.nextRetransmissionTime, p.windowBytes = nil, 0, initialWindowBytes
	for class := range p.streams {
		s := &p.streams[class]
		s.lost, s.inFlightBytes, s.startedCount = nil, 0, 0
		for _, message := range slices.Clone(s.messages) {
			isAdmitted := true
			if message.nextFragment > 0 && !message.finished {
				message.retryCount++
				isAdmitted = message.retryCount <= maxRetryCount && m.admitRepeat(s, len(message.data))
			}
			if !isAdmitted {
				m.drops[dropExpired]++
				s.finishMessage(message)
			}
			message.nextFragment, message.fragmentCount, message.acknowledged = 0, 0, fragmentSet{}
		}
	}
}
