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
	// ClassReply has the same ratio for each peer, after replyRepeatBurstBytes.
	replyRepeatBurstBytes = 128 << 10
	// probeBurst size probes cover one search.
	probeBurst, probeInterval = 32, 4 * time.Second
)

// overheadBudget is the part of a peer that outlives its restarts.
type overheadBudget struct {
	// controlFullAt is when the bucket of control bytes is full again.
	controlFullAt instant
	// repeatDebtBytes and replyDebtBytes are the used parts of the bursts of repetitions in ClassMix and ClassReply.
	repeatDebtBytes, replyDebtBytes int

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
// ClassMix and ClassReply are limited, since peers choose their volume and their recipients.
func (m *Mesh) admitRepeat(s *stream, size int) bool {
	debtBytes, burstBytes := &s.peer.repeatDebtBytes, totalRepeatBurstBytes/len(m.peers)
	if s.class == egress.ClassReply {
		debtBytes, burstBytes = &s.peer.replyDebtBytes, replyRepeatBurstBytes
	} else if s.class != egress.ClassMix {
		return true
	}
	if *debtBytes >= burstBytes {
		return false
	}
	*debtBytes += size
	return true
}

// creditRepeats follows the queueing of newSize bytes. A slot's replies are queued before their first loss, so their
// credit can exceed the burst.
func (s *stream) creditRepeats(newSize int) {
	switch p, credit := s.peer, newSize/repeatCreditDivisor; s.class {
	case egress.ClassMix:
		p.repeatDebtBytes = max(p.repeatDebtBytes-credit, 0)
	case egress.ClassReply:
		p.replyDebtBytes = max(p.replyDebtBytes-credit, -s.queuedBytes/repeatCreditDivisor)
	default:
	}
}
