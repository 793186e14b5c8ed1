// Package mempool carries transactions and actions from the validators that received them to a round's builders.
//
//	Submit -> Mempool -> one sorted hand-off for each range of accounts -> Collector -> checked batches
//
// No transaction is flooded. A hand-off is sorted, so it does not show a builder when a transaction arrived. A range
// is built only when every exit has sent its part, so the block does not show which exit held a transaction.
// The package has no clock and does no I/O.
package mempool

import (
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

const (
	// lifetimeBlocks is the number of heights at which a transaction is offered.
	lifetimeBlocks = 6
	// maxHandoffSize keeps one hand-off within the transport's queue for a peer.
	maxHandoffSize = 3 << 20
	// bulkSubmissionSize is more than an onion can carry, so a larger submission comes from an office.
	bulkSubmissionSize = 1024
)

// DropCounter counts discarded inputs by reason. count may be 0.
type DropCounter func(reason string, count int)

// Mempool holds the transactions that this validator offers to proposers.
type Mempool struct {
	countDrops DropCounter
	unchecked  []byte
	pool       ledgerstate.Pool
	// bulkBlockCount is the number of blocks for which the pool may still hold an office's submission.
	bulkBlockCount int
}

// New returns an empty mempool.
func New(countDrops DropCounter) *Mempool { return &Mempool{countDrops: countDrops} }

// Len returns the number of checked transactions.
func (m *Mempool) Len() int { return m.pool.Len() }

// Context is what the mempool needs of the current height.
type Context struct {
	State         *ledgerstate.State
	MaxBlockBytes int
	// Seed must be random and differ between calls.
	Seed uint64
}

// Submit copies transactions. An element may hold several of them.
func (m *Mempool) Submit(context Context, transactions [][]byte) {
	for _, data := range transactions {
		if err := ledger.VisitTransactions(data, func(ledger.Transaction, *ledger.UnsignedTransaction) {}); err != nil {
			m.countDrops("malformed transaction", 1)
			continue
		}
		if len(data) > bulkSubmissionSize {
			m.bulkBlockCount = lifetimeBlocks
		}
		// Checks wait for the hand-off, where they form one batch. During a halt there is none.
		if m.unchecked = append(m.unchecked, data...); len(m.unchecked) > maxHandoffSize/4 {
			m.checkSubmissions(context)
		}
	}
}

func (m *Mempool) checkSubmissions(context Context) {
	batch, err := context.State.Check(m.unchecked)
	if m.unchecked = nil; err != nil {
		m.countDrops("malformed transaction", 1)
		return
	}
	m.countDrops("invalid transaction", batch.InvalidCount)
	m.pool.Add(batch)
	m.countDrops("pool full", m.pool.Limit(max(context.MaxBlockBytes, maxHandoffSize), context.Seed))
}

// Prune must follow each commit.
func (m *Mempool) Prune(state *ledgerstate.State) {
	m.bulkBlockCount = max(0, m.bulkBlockCount-1)
	m.countDrops("transaction expired", m.pool.Prune(state, lifetimeBlocks))
}

// getExitShare returns twice an exit's share of a block, whose transactions have about half of their signed size.
// The excess keeps the block full although phones resend, and exits then hand off the same transactions.
func getExitShare(plan *protocol.Plan) int {
	return min(max(4*plan.BlockBytes/max(1, plan.Exits.Count()), bulkSubmissionSize), maxHandoffSize)
}

// CreateHandoffs returns the fragments for each range of plan. The transactions stay in the mempool until a block
// holds them.
func (m *Mempool) CreateHandoffs(context Context, plan *protocol.Plan) [][]*protocol.Handoff {
	m.checkSubmissions(context)
	maxBytes := getExitShare(plan)
	if m.bulkBlockCount > 0 {
		maxBytes = min(max(plan.BlockBytes, maxBytes), maxHandoffSize)
	}
	return cutFragments(m.pool.Select(maxBytes, context.Seed), plan.Ranges)
}
