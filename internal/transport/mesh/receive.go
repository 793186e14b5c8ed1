package mesh

import (
	"bytes"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/replaywindow"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	// ackDelay lets one acknowledgement cover the fragments of a burst.
	ackDelay = 8 * time.Millisecond

	// Limits on the incomplete messages of one peer.
	maxPartialBytes = 2 << 20
	maxPartialCount = 256
	// minPartialIdleTime protects a reliable message from eviction, since its
	// sender will not repeat the fragments that were acknowledged.
	minPartialIdleTime = 3 * time.Second
)

// receiveState is the part of a peer that is reset when the peer restarts.
type receiveState struct {
	receivedCounters replaywindow.Long // the replay filter, and the content of acknowledgements
	deliveredIDs     [egress.ClassCount]replaywindow.Long

	partials     []*partialMessage
	partialBytes int

	needsAck  bool
	ackLowest uint64 // the lowest counter that the next acknowledgement must cover
	ackClass  egress.Class
}

type partialMessage struct {
	class        egress.Class
	id           uint32
	reliable     bool
	fragmentSize int
	data         []byte
	received     fragmentSet
	lastUpdate   instant
}

// delivery is a complete message for the Handler, if message is not empty.
type delivery struct {
	from    uint16
	class   egress.Class
	message []byte
}

func (m *Mesh) handleDatagram(now instant, datagram udp.Datagram) delivery {
	switch data := datagram.Data; {
	case data[0] == typeTransport:
		return m.handleTransport(now, datagram)
	case data[0] == typeInitiation && len(data) == initiationSize:
		m.handleInitiation(now, datagram)
	case data[0] == typeResponse && len(data) == responseSize:
		m.handleResponse(now, datagram)
	default:
		m.drops[dropMalformed]++
	}
	return delivery{}
}

func (m *Mesh) handleTransport(now instant, datagram udp.Datagram) delivery {
	p, counter, plaintext := m.openDatagram(now, datagram.Data)
	if p == nil {
		return delivery{}
	}
	if plaintext[0]&flagAck != 0 {
		if ack, ok := decodeAck(plaintext); ok {
			m.statistics.IngressBytes[ack.class] += uint64(datagram.WireSize())
			p.receivedCounters.Add(counter)
			m.handleAck(now, p, &ack)
			return delivery{}
		}
	} else if frame, ok := decodeFragment(plaintext); ok {
		m.statistics.IngressBytes[frame.class] += uint64(datagram.WireSize())
		return delivery{p.ID, frame.class, m.handleFragment(now, p, counter, &frame)}
	}
	m.drops[dropMalformed]++
	return delivery{}
}

// handleFragment returns the message that frame completes, if any.
func (m *Mesh) handleFragment(now instant, p *peer, counter uint64, frame *fragmentFrame) (message []byte) {
	deliveredIDs := &p.deliveredIDs[frame.class]
	id := expandNumber(deliveredIDs, frame.messageID)
	switch {
	case deliveredIDs.Contains(id):
		m.drops[dropDuplicate]++
	case len(frame.data) == frame.messageSize:
		message = bytes.Clone(frame.data)
	default:
		partial := m.findPartial(now, p, frame)
		if partial == nil {
			return nil // not acknowledged, so a reliable fragment comes again
		}
		message = p.storeFragment(now, partial, frame)
	}
	if message != nil {
		deliveredIDs.Add(id)
	}
	p.receivedCounters.Add(counter)
	if frame.reliable {
		m.requestAck(now, p, counter, frame.class)
	}
	return message
}

// findPartial returns the message that frame belongs to, creating it if there is
// room. It returns nil for a counted drop.
func (m *Mesh) findPartial(now instant, p *peer, frame *fragmentFrame) *partialMessage {
	for _, partial := range slices.Backward(p.partials) {
		if partial.id != frame.messageID || partial.class != frame.class {
			continue
		}
		if len(partial.data) != frame.messageSize || partial.fragmentSize != frame.fragmentSize {
			m.drops[dropMalformed]++
			return nil
		}
		return partial
	}
	isFull := func() bool {
		return len(p.partials) >= maxPartialCount || p.partialBytes+frame.messageSize > maxPartialBytes
	}
	for index := 0; index < len(p.partials); index++ {
		partial := p.partials[index]
		idleTime := now - partial.lastUpdate
		if idleTime > lifetimes[partial.class] || (isFull() && (!partial.reliable || idleTime >= minPartialIdleTime)) {
			m.drops[dropIncomplete]++
			p.removePartial(index)
			index--
		}
	}
	if isFull() {
		m.drops[dropReassemblyFull]++
		return nil
	}
	partial := &partialMessage{
		class: frame.class, id: frame.messageID, reliable: frame.reliable,
		fragmentSize: frame.fragmentSize, data: make([]byte, frame.messageSize),
	}
	p.partials = append(p.partials, partial)
	p.partialBytes += frame.messageSize
	return partial
}

// storeFragment returns the message if frame completes it.
func (r *receiveState) storeFragment(now instant, partial *partialMessage, frame *fragmentFrame) []byte {
	copy(partial.data[frame.index*frame.fragmentSize:], frame.data)
	partial.received.add(frame.index)
	partial.lastUpdate = now
	if partial.received.count < countFragments(frame.messageSize, frame.fragmentSize) {
		return nil
	}
	r.removePartial(slices.Index(r.partials, partial))
	return partial.data
}

func (r *receiveState) removePartial(index int) {
	r.partialBytes -= len(r.partials[index].data)
	r.partials = slices.Delete(r.partials, index, index+1)
}

func (m *Mesh) requestAck(now instant, p *peer, counter uint64, class egress.Class) {
	if !p.needsAck {
		p.needsAck, p.ackLowest, p.ackClass = true, counter, class
		m.acks.Push(now+ackDelay, p)
	}
	p.ackLowest, p.ackClass = min(p.ackLowest, counter), max(p.ackClass, class)
}

func (m *Mesh) buildAck(now instant, buffer []byte) (udp.Datagram, bool) {
	for m.acks.Len() > 0 && m.acks.PeekKey() <= now {
		if _, p := m.acks.Pop(); p.needsAck && p.current != nil {
			p.needsAck = false
			// Reaching further back repeats the previous acknowledgement, which may be lost.
			lowest := p.ackLowest - min(p.ackLowest, 16)
			buffer = appendAck(p.appendTransportHeader(buffer), p.ackClass, &p.receivedCounters, lowest)
			return m.sealDatagram(p, p.ackClass, buffer), true
		}
	}
	return udp.Datagram{}, false
}
