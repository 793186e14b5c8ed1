package mesh

import (
	"bytes"
	"crypto/subtle"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/transport/egress"
	"github.com/bilvana/mixledger/internal/transport/replaywindow"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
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
	receivedCount    uint64
	deliveredIDs     [egress.ClassCount]replaywindow.Long

	partials     []*partialMessage
	partialBytes int

	controlState
}

type partialMessage struct {
	class        egress.Class
	id           uint32
	reliable     bool
	fragmentSize int
	messageSize  int
	// fragments holds copies, in the order of arrival. A buffer for the whole message would let a frame of 13 bytes
	// cost an allocation of MaxMessageSize.
	fragments  []storedFragment
	received   fragmentSet
	lastUpdate instant
}

type storedFragment struct {
	index int
	data  []byte
}

// delivery is a complete message for the Handler.
type delivery struct {
	from    uint16
	linkKey [32]byte
	class   egress.Class
	message []byte
}

// handleDatagram appends the messages that datagram completes to deliveries.
func (m *Mesh) handleDatagram(now instant, datagram udp.Datagram, deliveries []delivery) []delivery {
	switch data := datagram.Data; {
	case data[0] == typeTransport:
		return m.handleTransport(now, datagram, deliveries)
	case data[0] == typeInitiation && len(data) == initiationSize:
		m.handleInitiation(now, datagram)
	case data[0] == typeChallenge && len(data) == challengeSize:
		m.handleChallenge(now, datagram)
	case data[0] == typeResponse && len(data) == responseSize:
		m.handleResponse(now, datagram)
	default:
		m.drops[dropMalformed]++
	}
	return deliveries
}

func (m *Mesh) handleTransport(now instant, datagram udp.Datagram, deliveries []delivery) []delivery {
	p, counter, plaintext := m.openDatagram(now, datagram)
	if p == nil {
		return deliveries
	}
	// The first frame decides the class in the statistics.
	class, isAccepted, followsGap := readClass(plaintext[0]), true, counter > p.receivedCounters.Highest()+1
	if plaintext[0]&kindMask == kindSignals {
		class = egress.ClassMix
	}
	p.creditControl(datagram.WireSize())
	hasAck, readDelay := false, time.Duration(0)
	if !datagram.ArrivedAt.IsZero() {
		readDelay = now - datagram.ArrivedAt.Sub(m.origin)
	}
	for reader := wire.NewReader(plaintext); reader.Len() > 0; {
		first, isValid := reader.Uint8(), true
		switch first & kindMask {
		case kindPadding:
			class = egress.ClassSync
			reader.Rest()
		case kindSignals:
			m.handleSignals(now, p, counter, signals(first&^kindMask))
		case kindAck:
			var ack ackFrame
			ack, isValid = readAck(first, reader)
			// Each one scans the fragments in flight, so a datagram may hold only one.
			isValid, hasAck = isValid && !hasAck, true
			if isValid {
				m.handleAck(now, p, &ack)
			}
		case kindMessage, kindFragment:
			var frame fragmentFrame
			if frame, isValid = readFragment(first, reader); !isValid {
				break
			}
			message, isStored := m.handleFragment(now, p, &frame)
			if isAccepted = isAccepted && isStored; len(message) > 0 {
				deliveries = append(deliveries, delivery{p.ID, p.LinkKey, frame.class, message})
			}
			if frame.reliable && isStored {
				m.requestAck(p, counter, frame.class, now+getAckDelay(frame.defersAck && !followsGap, readDelay))
			}
		default:
			isValid = false
		}
		if !isValid {
			m.drops[dropMalformed]++
			break
		}
	}
	// A datagram with a refused fragment is not acknowledged, so that a reliable one comes again.
	if m.statistics.IngressBytes[class] += uint64(datagram.WireSize()); isAccepted {
		p.receivedCounters.Add(counter)
		p.receivedCount++
	} else {
		p.ackLowest = min(p.ackLowest, p.receivedCounters.Highest())
	}
	return deliveries
}

// handleFragment returns the message that frame completes, if any, and false if there is no room for the frame.
func (m *Mesh) handleFragment(now instant, p *peer, frame *fragmentFrame) (message []byte, isStored bool) {
	deliveredIDs := &p.deliveredIDs[frame.class]
	id := expandNumber(deliveredIDs, frame.messageID)
	switch {
	case deliveredIDs.Contains(id):
		if !frame.isParity() {
			m.drops[dropDuplicate]++
		}
	case len(frame.data) == frame.messageSize:
		message = bytes.Clone(frame.data)
	default:
		partial := m.findPartial(now, p, frame)
		if partial == nil {
			return nil, false
		}
		message = p.storeFragment(now, partial, frame)
	}
	if message != nil {
		deliveredIDs.Add(id)
	}
	return message, true
}

// findPartial returns the message that frame belongs to, creating it if there is
// room. It returns nil for a counted drop.
func (m *Mesh) findPartial(now instant, p *peer, frame *fragmentFrame) *partialMessage {
	for _, partial := range slices.Backward(p.partials) {
		// A sender that lowers its datagram size starts the message again, with another fragmentSize.
		if partial.id == frame.messageID && partial.class == frame.class &&
			partial.messageSize == frame.messageSize && partial.fragmentSize == frame.fragmentSize {
			return partial
		}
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
		fragmentSize: frame.fragmentSize, messageSize: frame.messageSize,
	}
	p.partials = append(p.partials, partial)
	p.partialBytes += frame.messageSize
	return partial
}

// storeFragment returns the message if frame completes it.
func (r *receiveState) storeFragment(now instant, partial *partialMessage, frame *fragmentFrame) []byte {
	partial.lastUpdate = now
	if partial.received.contains(frame.index) {
		return nil
	}
	partial.received.add(frame.index)
	partial.fragments = append(partial.fragments, storedFragment{frame.index, bytes.Clone(frame.data)})
	if partial.received.count < countFragments(frame.messageSize, frame.fragmentSize) {
		return nil
	}
	r.removePartial(slices.Index(r.partials, partial))
	return partial.assemble()
}

// assemble returns the message. If the parity is among its fragments, it computes the one that is missing.
func (m *partialMessage) assemble() []byte {
	message := make([]byte, m.messageSize)
	var parity []byte
	for _, fragment := range m.fragments {
		if fragment.index == len(m.fragments) {
			parity = fragment.data
		} else {
			copy(message[fragment.index*m.fragmentSize:], fragment.data)
		}
	}
	if parity == nil {
		return message
	}
	missingIndex := 0
	for m.received.contains(missingIndex) {
		missingIndex++
	}
	addFragments(parity, message)
	copy(message[missingIndex*m.fragmentSize:], parity)
	return message
}

// addFragments XORs into parity each piece of message of that length.
func addFragments(parity, message []byte) {
	for fragment := range slices.Chunk(message, len(parity)) {
		subtle.XORBytes(parity, parity, fragment)
	}
}

func (r *receiveState) removePartial(index int) {
	r.partialBytes -= r.partials[index].messageSize
	r.partials = slices.Delete(r.partials, index, index+1)
}
