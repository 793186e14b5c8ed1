package mesh

import (
	"time"

	"github.com/bilvana/mixledger/internal/base/ratelimit"
)

// Invariant: a peer cannot cause more than a small constant rate of acknowledgements and size probes, plus a fraction of
// what it sends. They precede votes or shards, so a third of the peers could otherwise fill the uplink with them.

const (
	// Control datagrams get one byte per controlByteInterval, 16 kbit/s, and one for each controlCreditDivisor received.
	controlByteInterval  = 500 * time.Microsecond
	controlCreditDivisor = 8
	controlBurstBytes    = 8 << 10
	// probeBurst size probes cover one search.
	probeBurst, probeInterval = 32, time.Second
)

// overheadBudget is the part of a peer that outlives its restarts.
type overheadBudget struct {
	// controlFullAt is when the bucket of control bytes is full again.
	controlFullAt instant
	probeLimiter  ratelimit.Limiter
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
