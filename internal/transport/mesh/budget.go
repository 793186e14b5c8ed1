package mesh

import (
	"math/rand/v2"
	"time"

	"github.com/bilvana/mixledger/internal/base/ratelimit"
)

// Invariant: what a node sends to peers that do not answer has a total rate that does not grow with their number.
// Peers that are only slow look the same, and repetitions to all of them would keep them slow.

// budget is the rate of one kind of datagram, summed over all peers.
type budget struct {
	interval time.Duration
	burst    int
	limiter  ratelimit.Limiter
}

type budgets struct {
	// initiations counts first and repeated ones. Its burst lets a node connect to 256 peers at once.
	initiations budget
	// reconnections counts the handshakes that replace a silent session. A peer that has restarted initiates itself.
	reconnections budget
	// Retransmissions after a timeout have two budgets, so that dead peers do not delay the repair of a loss.
	// silentPeers counts those to peers that have been silent for maxTimeout, and timeouts the others.
	silentPeers, timeouts budget
}

// maxBudgetDelay bounds the time after which a peer that was refused tries again.
const maxBudgetDelay = time.Second

// timeoutShareBurst is the burst of one peer's share of budgets.timeouts.
const timeoutShareBurst = 8

func newBudgets() budgets {
	return budgets{
		initiations:   budget{interval: 10 * time.Millisecond, burst: 256},
		reconnections: budget{interval: 200 * time.Millisecond, burst: 32},
		silentPeers:   budget{interval: 20 * time.Millisecond, burst: 100},
		timeouts:      budget{interval: 10 * time.Millisecond, burst: 512},
	}
}

func (m *Mesh) takeBudget(now instant, b *budget) bool {
	return b.limiter.Allow(m.origin.Add(now), b.interval, b.burst)
}

func (m *Mesh) admitRetransmission(now instant, p *peer) bool {
	if p.getSilence(now) > maxTimeout {
		return m.takeBudget(now, &m.budgets.silentPeers)
	}
	// A faulty peer can cause a timeout with each acknowledgement. So half of the burst is reserved for the peers that
	// are within their equal share of the rate.
	timeouts, at := &m.budgets.timeouts, m.origin.Add(now)
	if p.timeoutShare.Allow(at, timeouts.interval*time.Duration(len(m.peers)), timeoutShareBurst) {
		return m.takeBudget(now, timeouts)
	}
	return timeouts.limiter.Allow(at, timeouts.interval, timeouts.burst/2)
}

// drawRetryTime is random, so that every peer gets the same share of a budget.
func drawRetryTime(now instant) instant { return now + 1 + rand.N(maxBudgetDelay) }
