package mesh

import (
	"time"

	"github.com/bilvana/mixledger/internal/transport/egress"
)

// Path MTU discovery in the manner of RFC 8899, which needs no ICMP. A size fails only when the peer
// acknowledges a later datagram without the probe, so a stalled or dead peer changes nothing.

const (
	// maxProbeFailures consecutive losses show that a size does not pass.
	maxProbeFailures = 3
	// searchResolution is the distance from the path's limit at which a search ends.
	searchResolution = 4
	// A large datagram is watched if none was acknowledged for confirmationInterval.
	confirmationInterval = 30 * time.Second
	// searchInterval is how often a path in use that is below the maximum is searched again.
	searchInterval = 10 * time.Minute
)

// pathState is the part of a peer that finds the largest datagram that reaches it.
type pathState struct {
	datagramSize int // confirmed, or minDatagramSize
	sizeCeiling  int // the largest size that has not failed in this search

	probeSize    int // 0 unless a probe is queued or in flight
	probeCounter uint64
	isProbeSent  bool
	failureCount int
	// probeDeadline is when to ask for the acknowledgement that decides the probe, or never.
	probeDeadline instant

	nextConfirmationTime, nextSearchTime instant
	// largeLossCount counts the losses of large datagrams since one was acknowledged.
	largeLossCount int
}

func (s *pathState) isNearLimit(size int) bool { return size+fragmentOverhead >= s.datagramSize }

// startSearch tries the maximum first, because most paths pass it.
func (m *Mesh) startSearch(now instant, p *peer) {
	p.sizeCeiling, p.nextSearchTime, p.failureCount = m.config.MaxDatagramSize, now+searchInterval, 0
	if p.stopProbe(); p.sizeCeiling > minDatagramSize {
		m.queueProbe(p, p.sizeCeiling)
	}
}

func (p *peer) stopProbe() { p.probeSize, p.isProbeSent, p.probeDeadline = 0, false, never }

func (m *Mesh) queueProbe(p *peer, size int) {
	p.stopProbe()
	p.probeSize = size
	m.sizeProbes = append(m.sizeProbes, p)
}

// buildProbe builds a padded datagram, in ClassVote.
func (m *Mesh) buildProbe(now instant, buffer []byte) (egress.Outgoing, bool) {
	for len(m.sizeProbes) > 0 {
		p := m.sizeProbes[0]
		m.sizeProbes[0], m.sizeProbes = nil, m.sizeProbes[1:]
		if p.probeSize == 0 || p.isProbeSent || p.current == nil {
			continue
		}
		if !p.probeLimiter.Allow(m.origin.Add(now), probeInterval, probeBurst) {
			p.stopProbe() // The size stays at a confirmed value until the next search.
			continue
		}
		m.recordProbe(p, p.probeSize, now+p.getTimeout())
		buffer = append(p.appendTransportHeader(buffer), kindSignals|byte(signalSizeProbe))
		buffer = append(buffer, make([]byte, p.probeSize-tagSize-len(buffer))...)
		return egress.Outgoing{Datagram: m.sealDatagram(p, egress.ClassSync, buffer)}, true
	}
	return egress.Outgoing{}, false
}

// recordProbe makes the next datagram to p the probe of size.
func (m *Mesh) recordProbe(p *peer, size int, deadline instant) {
	p.probeSize, p.probeCounter, p.isProbeSent, p.probeDeadline = size, p.nextCounter, true, deadline
	m.lowerDeadline(p, deadline)
}

// watchDatagram is called before a datagram of size is sealed. Unreliable traffic shows no loss,
// so now and then one of its large datagrams serves as a probe.
func (m *Mesh) watchDatagram(now instant, p *peer, size int) {
	switch {
	case p.probeSize != 0 || size < minDatagramSize-searchResolution:
	case now >= p.nextSearchTime && p.datagramSize < m.config.MaxDatagramSize:
		m.startSearch(now, p)
	case size <= minDatagramSize || now < p.nextConfirmationTime:
	case p.isNearLimit(size) || now >= p.nextConfirmationTime+confirmationInterval:
		m.recordProbe(p, size, now+maxTimeout)
		p.signals |= signalSizeProbe
		m.scheduleControl(p, controlAfterMix, now)
	}
}

// recordDelivery notes whether a reliable datagram of size arrived.
func (m *Mesh) recordDelivery(now instant, p *peer, size int, isDelivered bool) {
	switch {
	case size <= minDatagramSize:
	case isDelivered && p.isNearLimit(size):
		p.largeLossCount, p.nextConfirmationTime = 0, now+confirmationInterval
	case !isDelivered:
		if p.largeLossCount++; p.largeLossCount >= maxProbeFailures && p.probeSize == 0 && p.datagramSize > minDatagramSize {
			m.queueProbe(p, p.datagramSize)
		}
	}
}

// advanceProbe follows an undecided probe with a small reliable message.
func (m *Mesh) advanceProbe(now instant, p *peer) {
	if now >= p.probeDeadline {
		p.probeDeadline = never
		m.enqueueMessage(&p.streams[egress.ClassVote], now, deliverReliably, nil)
	}
}

func (m *Mesh) judgeProbe(now instant, p *peer, ack *ackFrame) {
	if !p.isProbeSent || p.probeCounter > ack.highest {
		return
	}
	size := p.probeSize
	if ack.contains(p.probeCounter) {
		p.datagramSize, p.largeLossCount = max(p.datagramSize, size), 0
	} else if p.failureCount++; p.failureCount < maxProbeFailures {
		m.queueProbe(p, size)
		return
	} else if p.sizeCeiling = size - 1; size <= p.datagramSize {
		p.datagramSize, p.nextSearchTime = minDatagramSize, now+searchInterval
		m.retryTransmission(p)
	}
	p.failureCount, p.nextConfirmationTime = 0, now+confirmationInterval
	if p.stopProbe(); p.sizeCeiling-p.datagramSize >= searchResolution {
		m.queueProbe(p, (p.datagramSize+p.sizeCeiling+1)/2)
	}
}
