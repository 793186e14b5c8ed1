package mesh

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/ratelimit"
	"github.com/bilvana/mixledger/internal/transport/egress"
)

// Invariant: a peer cannot cause more than a small constant rate of acknowledgements, handshakes and size probes, plus
// a fraction of what it sends. They precede votes or shards, so the sum of these rates and of peerwatch's answers, for
// a third of 240 peers, must stay near half of a 5 Mbit/s uplink.

const (
	// Control datagrams get one byte per controlByteInterval, 16 kbit/s, and one for each controlCreditDivisor received.
	controlByteInterval  = 500 * time.Microsecond
	controlCreditDivisor = 8
	controlBurstBytes    = 8 << 10
	// maxFreeAckSize, three words, bounds an acknowledgement that shares a datagram with messages and is not charged.
	maxFreeAckSize = 1 + counterSize + 1 + 3*8
	// These bound a peer's new sessions, and the answers to its challenges and to its initiations.
	handshakeBurst, handshakeInterval = 8, time.Second
	// ClassMix may repeat one byte for each repeatCreditDivisor new ones, which covers 33% loss, after a burst.
	// The peers share totalRepeatBurstBytes equally.
	repeatCreditDivisor   = 2
	totalRepeatBurstBytes = 6 << 20
	// probeBurst size probes cover one search.
	probeBurst, probeInterval = 32, 4 * time.Second
)

// overheadBudget is the part of a peer that outlives its restarts.
type overheadBudget struct {
	// controlFullAt is when the bucket of control bytes is full again.
	controlFullAt instant
	// repeatDebtBytes is the used part of the burst of repetitions.
	repeatDebtBytes int

	probeLimiter, sessionLimiter, challengeLimiter, answerLimiter ratelimit.Limiter
}

// getControlTime returns the earliest time of the next control datagram. Until then its frames wait, or ride on a message.
func (b *overheadBudget) getControlTime() instant {
	return b.controlFullAt - controlBurstBytes*controlByteInterval
}

func (b *overheadBudget) chargeControl(now instant, wireSize int) {
	b.controlFullAt = max(b.controlFullAt, now) + time.Duration(wireSize)*controlByteInterval
}

func (b *overheadBudget) creditControl(receivedSize int) {
	b.controlFullAt = max(b.controlFullAt-time.Duration(receivedSize)*controlByteInterval/controlCreditDivisor, 0)
}

// admitRepeat reports whether s may repeat size bytes because its peer reports a loss or a restart, and charges them.
// Only ClassMix is limited, since it precedes votes and peers choose its volume and its recipients.
func (m *Mesh) admitRepeat(s *stream, size int) bool {
	if s.class != egress.ClassMix {
		return true
	}
	if s.peer.repeatDebtBytes >= totalRepeatBurstBytes/len(m.peers) {
		return false
	}
	s.peer.repeatDebtBytes += size
	return true
}

func (s *stream) creditRepeats(newSize int) {
	if s.class == egress.ClassMix {
		s.peer.repeatDebtBytes = max(s.peer.repeatDebtBytes-newSize/repeatCreditDivisor, 0)
	}
}
