package mesh

import (
	"github.com/bilvana/mixledger/internal/transport/egress"
)

// Invariant: coalescing never waits. A datagram takes only messages that are already due, of one
// class, so it neither delays a mix packet nor lets one leave early.

// minDelayedForDeferral onions waiting for one peer mean that the next leaves well within deferredAckDelay.
const minDelayedForDeferral = 2

// buildMessages builds a datagram from the first sendable stream of class.
func (m *Mesh) buildMessages(now instant, class egress.Class, buffer []byte) (egress.Outgoing, bool) {
	for m.sendable[class].Len() > 0 {
		_, s := m.sendable[class].Pop()
		s.isListed = false
		if first, ok := s.findNextFragment(); ok {
			outgoing := m.fillDatagram(now, s, first, buffer)
			m.resumeStream(s)
			return outgoing, true
		}
	}
	return egress.Outgoing{}, false
}

// fillDatagram builds a datagram from first and as many of the following fragments as fit.
func (m *Mesh) fillDatagram(now instant, s *stream, first fragmentReference, buffer []byte) egress.Outgoing {
	p, firstSentIndex := s.peer, len(s.peer.sent)
	buffer, m.departures = p.appendTransportHeader(buffer), m.departures[:0]
	for next, ok := first, true; ok; {
		frame := describeFragment(next)
		if len(buffer) > transportHeaderSize && (len(buffer)+frame.getEncodedSize()+tagSize > p.datagramSize || next.message.lastCounter == p.nextCounter+1) {
			break
		}
		m.consumeFragment(next)
		following, hasFollowing := s.findNextFragment()
		frame.defersAck = s.class == egress.ClassMix && next.message.mode == deliverReliably && (hasFollowing || p.delayedCount >= minDelayedForDeferral)
		buffer = appendFragment(buffer, &frame, next.message.data)
		if frame.reliable {
			m.recordSent(now, next, &frame)
		} else if !next.message.hasUnsentFragment() {
			s.finishMessage(next.message)
		}
		next, ok = following, hasFollowing
	}
	buffer = p.appendControl(buffer, maxFreeAckSize)
	for i := firstSentIndex; i < len(p.sent); i++ {
		p.sent[i].datagramSize = len(buffer) + tagSize
	}
	m.watchDatagram(now, p, len(buffer)+tagSize)
	return egress.Outgoing{Datagram: m.sealDatagram(p, s.class, buffer), Departures: m.departures}
}

// describeFragment returns the frame of fragment without its data.
func describeFragment(fragment fragmentReference) fragmentFrame {
	message := fragment.message
	if message.nextFragment == 0 {
		message.chooseFragmentSize(message.stream.peer.datagramSize)
	}
	return fragmentFrame{
		class: message.stream.class, reliable: message.isReliable(), messageSize: len(message.data), messageID: message.id,
		fragmentSize: message.fragmentSize, index: fragment.index,
	}
}

// consumeFragment takes the result of findNextFragment off its stream.
func (m *Mesh) consumeFragment(fragment fragmentReference) {
	message, s := fragment.message, fragment.message.stream
	if len(s.lost) > 0 {
		s.lost[0], s.lost = fragmentReference{}, s.lost[1:]
		m.statistics.Retransmissions++
	} else {
		message.nextFragment++
	}
	message.lastCounter = s.peer.nextCounter + 1
	if message.isDelayed {
		message.isDelayed = false
		m.departures = append(m.departures, m.origin.Add(message.expiry-lifetimes[s.class]))
	}
}

func appendFragment(buffer []byte, frame *fragmentFrame, message []byte) []byte {
	if !frame.isParity() {
		frame.data = message[frame.index*frame.fragmentSize:][:frame.getDataSize()]
		return frame.append(buffer)
	}
	buffer = append(frame.append(buffer), make([]byte, frame.fragmentSize)...)
	addFragments(buffer[len(buffer)-frame.fragmentSize:], message)
	return buffer
}
