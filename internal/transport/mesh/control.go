package mesh

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/deadlineheap"
	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Acknowledgements and signals ride on any datagram to the peer that has room, and get a
// datagram of their own at their deadline.

const (
	// ackDelay lets one acknowledgement cover the fragments of a burst.
	ackDelay = 8 * time.Millisecond
	// deferredAckDelay applies under flagDeferAck. A gap in the counters ends it.
	deferredAckDelay = 100 * time.Millisecond
	// A node with a backlog in its socket reads a burst slowly, and would answer each datagram with one of its own. So
	// its acknowledgements wait for half of that backlog, up to maxAckDelay.
	maxAckDelay = 500 * time.Millisecond
	// ackOverlap older counters repeat the previous acknowledgement, which may be lost.
	ackOverlap = 16
	// minPortProbeInterval bounds the sockets that one peer can make this node open.
	minPortProbeInterval = time.Second
)

// signals is a set of unreliable one-bit messages.
type signals byte

const (
	signalPing             signals = 1 << iota // asks for an acknowledgement
	signalPortProbeRequest                     // asks for the next two
	signalPortProbe                            // sent from another port
	signalPortProbeSent
	signalSizeProbe // a ping that is not urgent
)

const portProbeFrame = kindSignals | byte(signalPortProbe)

// Control datagrams of mix traffic precede the onions, since a backlog of those would otherwise
// stop loss recovery. All others follow them, so that consensus traffic shifts no departure.
const (
	controlBeforeMix = iota
	controlAfterMix
	controlQueueCount
)

// controlState is the part of a peer that awaits a control datagram.
type controlState struct {
	needsAck  bool
	ackLowest uint64 // the lowest counter that the next acknowledgement must cover
	ackClass  egress.Class
	signals   signals
	// controlDeadlines holds the peer's entry in each of Mesh.controls, or 0. Other entries are stale.
	controlDeadlines [controlQueueCount]instant
}

// getAckDelay applies to a datagram that has waited for readDelay in the socket.
func getAckDelay(isDeferred bool, readDelay time.Duration) time.Duration {
	switch {
	case readDelay > 2*deferredAckDelay:
		return min(readDelay/2, maxAckDelay)
	case isDeferred:
		return deferredAckDelay
	}
	return ackDelay
}

// pingState matches acknowledgements with the last few pings.
type pingState struct {
	sentPings [8]sentPing // newest first
	// pingRequestedAt is the time of the last call of Ping, and answeredPingAt that of the last acknowledged one.
	pingRequestedAt, answeredPingAt time.Time
}

type sentPing struct {
	counter     uint64
	requestedAt time.Time
	isAnswered  bool
}

func (s *pingState) recordPing(counter uint64) {
	copy(s.sentPings[1:], s.sentPings[:])
	s.sentPings[0] = sentPing{counter: counter, requestedAt: s.pingRequestedAt}
}

func (s *pingState) matchPings(ack *ackFrame) {
	for index := range s.sentPings {
		if ping := &s.sentPings[index]; !ping.isAnswered && ack.contains(ping.counter) {
			ping.isAnswered = true
			s.answeredPingAt = gridtimer.Latest(s.answeredPingAt, ping.requestedAt)
		}
	}
}

// IsPingAnswered reports whether a peer has acknowledged the first ping that was requested at or after since.
func (m *Mesh) IsPingAnswered(id uint16, since time.Time) (isAnswered bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if p := m.peersByID[id]; p != nil {
		for _, ping := range p.sentPings {
			if !ping.requestedAt.Before(since) {
				isAnswered = ping.isAnswered
			}
		}
	}
	return isAnswered
}

type controlQueue = deadlineheap.Heap[instant, *peer]

// Ping asks a peer for an acknowledgement, ahead of all queued messages. The answer updates PeerState.AnsweredPingAt.
func (m *Mesh) Ping(to uint16) { m.sendSignals(to, signalPing) }

// RequestPortProbe asks a peer to send a datagram from a port that this node has never sent to,
// as a phone does. PeerState shows the result.
func (m *Mesh) RequestPortProbe(to uint16) { m.sendSignals(to, signalPortProbeRequest) }

func (m *Mesh) sendSignals(to uint16, added signals) {
	now := time.Now()
	m.mutex.Lock()
	if p := m.peersByID[to]; p != nil && p.current != nil {
		if added&signalPing != 0 {
			p.pingRequestedAt = now
		}
		m.queueSignals(now.Sub(m.origin), p, added)
	}
	m.mutex.Unlock()
	m.config.Scheduler.Schedule(now, now)
}

func (m *Mesh) queueSignals(now instant, p *peer, added signals) {
	p.signals |= added
	m.scheduleControl(p, controlBeforeMix, now)
}

func (m *Mesh) handleSignals(now instant, p *peer, counter uint64, received signals) {
	if received&signalPing != 0 {
		m.requestAck(p, counter, egress.ClassMix, now)
	}
	if received&signalSizeProbe != 0 {
		m.requestAck(p, counter, egress.ClassSync, now+ackDelay)
	}
	if received&signalPortProbeRequest != 0 && m.config.SendFromOtherPort != nil && now >= p.nextPortProbeTime {
		p.nextPortProbeTime = now + minPortProbeInterval
		buffer := append(p.appendTransportHeader(make([]byte, 0, datagramOverhead+1)), portProbeFrame)
		probe := m.sealDatagram(p, egress.ClassSync, buffer)
		probe.Address = p.getPublishedAddress()
		m.config.SendFromOtherPort(probe)
		m.queueSignals(now, p, signalPortProbeSent)
	}
	if received&signalPortProbe != 0 {
		p.portProbeArrivedAt = m.origin.Add(now)
	}
	if received&signalPortProbeSent != 0 {
		p.portProbeSentAt = m.origin.Add(now)
	}
}

func (m *Mesh) requestAck(p *peer, counter uint64, class egress.Class, deadline instant) {
	if !p.needsAck {
		p.needsAck, p.ackLowest, p.ackClass = true, counter, class
	}
	p.ackLowest, p.ackClass = min(p.ackLowest, counter), max(p.ackClass, class)
	if class == egress.ClassMix {
		m.scheduleControl(p, controlBeforeMix, deadline)
	} else {
		m.scheduleControl(p, controlAfterMix, deadline)
	}
}

func (m *Mesh) scheduleControl(p *peer, queue int, deadline instant) {
	deadline = max(deadline, p.getControlTime(), 1)
	if p.controlDeadlines[queue] == 0 || deadline < p.controlDeadlines[queue] {
		p.controlDeadlines[queue] = deadline
		m.controls[queue].Push(deadline, p)
	}
}

// peekControl returns the earliest deadline of a queue, or never.
func (m *Mesh) peekControl(queue int) instant {
	for heap := &m.controls[queue]; heap.Len() > 0; heap.Pop() {
		if deadline, p := heap.Peek(); p.controlDeadlines[queue] == deadline && p.current != nil {
			return deadline
		}
	}
	return never
}

// appendControl appends the peer's pending control frames, unless the sealed datagram would exceed its size or the
// acknowledgement maxAckSize.
func (p *peer) appendControl(buffer []byte, maxAckSize int) []byte {
	extended := buffer
	if p.needsAck {
		extended = appendAck(extended, p.ackClass, &p.receivedCounters, p.ackLowest-min(p.ackLowest, ackOverlap))
	}
	if len(extended)-len(buffer) > maxAckSize {
		return buffer
	}
	if p.signals != 0 {
		extended = append(extended, kindSignals|byte(p.signals))
	}
	if len(extended)+tagSize > p.datagramSize {
		return buffer
	}
	if p.signals&signalPing != 0 {
		p.recordPing(p.nextCounter)
	}
	p.controlState = controlState{}
	return extended
}

func (m *Mesh) buildControl(now instant, queue int, buffer []byte) (udp.Datagram, bool) {
	if m.peekControl(queue) > now {
		return udp.Datagram{}, false
	}
	_, p := m.controls[queue].Pop()
	class := p.ackClass
	datagram := m.sealDatagram(p, class, p.appendControl(p.appendTransportHeader(buffer), p.datagramSize))
	p.chargeControl(now, datagram.WireSize())
	return datagram, true
}
