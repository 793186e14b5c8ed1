package mesh

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/transport/latency"
)

// Acknowledgements name datagram counters, and a retransmission has a new
// counter, so every round-trip sample is unambiguous. A fragment is lost when a
// later datagram is acknowledged without it. A timeout covers the last fragment
// of a burst, and so every lone mix packet.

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
)

// sentDatagram is an unacknowledged datagram with a reliable fragment.
type sentDatagram struct {
	fragmentReference
	counter uint64
	time    instant
	// deadline is never after a timeout. The record then stays only to take a late
	// acknowledgement, and no longer counts as in flight.
	deadline instant
	size     int
}

// recoveryState is the part of a peer that detects loss and congestion.
type recoveryState struct {
	nextCounter     uint64
	sent            []sentDatagram // by counter
	rtt             latency.Estimator
	unansweredSince instant // the first reliable datagram since the last acknowledgement, or never
	nextProbeTime   instant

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

func (m *Mesh) recordSent(now instant, counter uint64, fragment fragmentReference, size int) {
	s := fragment.message.stream
	p := s.peer
	deadline := now + p.getTimeout()
	p.sent = append(p.sent, sentDatagram{fragment, counter, now, deadline, size})
	p.unansweredSince = min(p.unansweredSince, now)
	s.inFlightBytes += size
	s.mayProbe = false
	m.lowerDeadline(p, max(deadline, p.nextProbeTime))
}

// removeFromFlight reports whether the datagram was still in flight.
func (d *sentDatagram) removeFromFlight() bool {
	if d.deadline == never {
		return false
	}
	d.deadline = never
	d.message.stream.inFlightBytes -= d.size
	return true
}

func (m *Mesh) handleAck(now instant, p *peer, ack *ackFrame) {
	if ack.highest >= p.nextCounter {
		m.drops[dropMalformed]++
		return
	}
	p.unansweredSince, p.nextProbeTime = never, 0
	settledCount, acknowledgedBytes, lossCount := 0, 0, 0
	var newestSendTime instant
	for ; settledCount < len(p.sent) && p.sent[settledCount].counter <= ack.highest; settledCount++ {
		datagram := &p.sent[settledCount]
		message, wasInFlight := datagram.message, datagram.removeFromFlight()
		if ack.contains(datagram.counter) {
			acknowledgedBytes += datagram.size
			newestSendTime = datagram.time
			message.acknowledged.add(datagram.index)
			if !message.finished && message.acknowledged.count == message.fragmentCount {
				message.stream.finishMessage(message)
			}
		} else if wasInFlight {
			lossCount++
			message.stream.lost = append(message.stream.lost, datagram.fragmentReference)
		}
	}
	p.sent = slices.Delete(p.sent, 0, settledCount)
	if acknowledgedBytes > 0 {
		p.rtt.AddRTT(latency.RoundTrip{SentAt: m.origin.Add(newestSendTime), AnsweredAt: m.origin.Add(now), IsTypical: true})
		p.updateTimeouts(now)
	}
	if slices.ContainsFunc(p.sent, sentDatagram.isNeeded) {
		p.unansweredSince = now
	}
	p.adjustWindow(ack.highest, acknowledgedBytes, lossCount)
	m.resumeStreams(p)
	m.updateDeadline(p)
}

// updateTimeouts applies a new round-trip estimate. A transfer that makes progress
// gets longer, since its remainder is probably in the receiver's downlink queue.
func (r *recoveryState) updateTimeouts(now instant) {
	timeout := r.getTimeout()
	for i := range r.sent {
		if datagram := &r.sent[i]; datagram.deadline != never {
			datagram.deadline = datagram.time + timeout
			if datagram.message.stream.isWindowed() {
				datagram.deadline = max(datagram.deadline, now+progressTimeout)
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
// peer far more often than several losses, so only the most urgent one is sent
// again. Its acknowledgement shows what else is missing. The interval between
// these probes doubles while the peer is silent.
func (m *Mesh) retransmitOverdue(now instant, p *peer) {
	var probe *sentDatagram
	for i := range p.sent {
		if datagram := &p.sent[i]; !datagram.isNeeded() {
			datagram.removeFromFlight()
		} else if datagram.deadline <= now && (probe == nil || datagram.message.stream.class < probe.message.stream.class) {
			probe = datagram
		}
	}
	if probe != nil && now >= p.nextProbeTime {
		p.nextProbeTime = now + min(max(p.getTimeout(), p.getSilence(now)), maxTimeout)
		probe.removeFromFlight()
		s := probe.message.stream
		s.lost, s.mayProbe = append(s.lost, probe.fragmentReference), true
	}
	p.sent = slices.DeleteFunc(p.sent, func(datagram sentDatagram) bool { return datagram.message.finished })
	m.resumeStreams(p)
}

// restartTransmission sends every unfinished message again from its first
// fragment, for a peer that has lost its reassembly buffers.
func (p *peer) restartTransmission() {
	p.sent, p.nextProbeTime, p.windowBytes = nil, 0, initialWindowBytes
	for class := range p.streams {
		s := &p.streams[class]
		s.lost, s.inFlightBytes, s.startedCount = nil, 0, 0
		for _, message := range s.messages {
			message.nextFragment, message.acknowledged = 0, fragmentSet{}
		}
	}
}
