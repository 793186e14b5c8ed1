package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
)

const (
	// poolLifetimeBlocks is the number of proposers that a transaction is offered to.
	poolLifetimeBlocks = 6
	// uploadSeconds is how long the largest proposal occupies the proposer's uplink.
	uploadSeconds = 4
	// maxHandoffBurst keeps one hand-off within the transport's queue for a peer.
	maxHandoffBurst = 3 << 20
	// bulkSubmissionSize is more than an onion can carry, so a larger submission comes from an office.
	bulkSubmissionSize     = 1024
	maxRepeatedHandoffSize = 2 * protocol.HandoffAlignment
	// maxUrgentHandoffSize is the largest hand-off that overtakes the shards that its sender is relaying.
	maxUrgentHandoffSize = 64 << 10
	// minBlockBudget admits the largest transaction from any sender.
	minBlockBudget = 4 * protocol.MaxHandoffSize
)

// mempool holds what this validator offers to proposers.
type mempool struct {
	unchecked []byte
	pool      ledgerstate.Pool
	// bulkUntilHeight lifts the limit on an exit's share while the pool may hold an office's transactions.
	bulkUntilHeight uint64
	actions         chain.Actions
}

// Submit queues transactions for the next hand-off and copies them. An element may hold several transactions.
func (r *Replica) Submit(now time.Time, transactions [][]byte) {
	r.setTime(now)
	m := &r.mempool
	for _, data := range transactions {
		if _, err := ledger.SplitTransactions(data); err != nil {
			r.countDrop("malformed transaction")
			continue
		}
		if len(m.unchecked)+len(data) > r.parameters.MaxBlockBytes {
			r.countDrop("submission queue full")
			continue
		}
		m.unchecked = append(m.unchecked, data...)
		if len(data) > bulkSubmissionSize {
			m.bulkUntilHeight = r.current.height + poolLifetimeBlocks
		}
	}
	// No hand-off takes place during a halt, and the pool removes the phones' repetitions.
	if len(m.unchecked) > maxHandoffBurst {
		r.checkSubmissions()
	}
}

func (r *Replica) checkSubmissions() {
	m := &r.mempool
	if len(m.unchecked) == 0 {
		return
	}
	batch, err := r.state.Check(m.unchecked)
	if m.unchecked = nil; err != nil {
		r.countDrop("malformed transaction")
		return
	}
	r.addDrops("invalid transaction", batch.InvalidCount)
	m.pool.Add(batch)
	r.addDrops("pool full", m.pool.Limit(r.parameters.MaxBlockBytes, r.random.Uint64()))
}

func (r *Replica) pruneMempool() {
	r.addDrops("transaction expired", r.mempool.pool.Prune(r.state, poolLifetimeBlocks))
}

func (r *Replica) addDrops(reason string, count int) {
	if count > 0 {
		r.drops[reason] += uint64(count)
	}
}

// getUploadBudget returns the transaction bytes that the uplink carries in uploadSeconds. Coding and headers
// multiply them by up to 5/3.
func (r *Replica) getUploadBudget() int {
	return int(min(max(r.config.UplinkBitsPerSecond/8*uploadSeconds*3/5, minBlockBudget), int64(r.parameters.MaxBlockBytes)))
}

// getBlockBudget returns the transaction bytes that this validator would stream in round. The budget halves every
// second round, in case size is why rounds fail, and after a halt, so that the backlog does not delay the first block.
func (r *Replica) getBlockBudget(round tendermint.Round) int {
	budget, halvings := r.getUploadBudget(), round/2
	if r.getStageTime() > r.parameters.BlockInterval {
		halvings++
	}
	return max(budget>>halvings, min(budget, minBlockBudget))
}

// getExits returns the validators that hand off whether or not they hold transactions.
func (r *Replica) getExits() (exits chain.Bitmap) {
	for _, id := range r.getRoster().Layer(chain.LayerExit) {
		exits.Set(id)
	}
	return exits
}

// pollHandoff sends the round's proposer this validator's transactions, actions and liveness report.
func (r *Replica) pollHandoff() {
	round := r.current.round
	if round.startedAt.IsZero() || r.current.decision != nil || r.self == noValidator {
		return
	}
	if round.proposal == nil {
		r.sendReport(round)
	}
	// Only Advance hands off, so the caller can submit the latest transactions just before it.
	index := r.findDueHandoff(round.nextHandoff, r.isDue)
	if r.getRoster().Members[r.self].Layer != chain.LayerExit && round.nextHandoff == 0 && r.isDue(r.getSlotStart().Add(r.parameters.HandoffOffset/2)) {
		index = 0
	}
	if index < 0 {
		return
	}
	isFirst := round.nextHandoff == 0
	round.nextHandoff = index + 1
	if isFirst {
		r.sendActions(round)
	}
	r.checkSubmissions()
	transactions := r.takeTransactions(round, isFirst)
	if len(transactions) == 0 && r.getRoster().Members[r.self].Layer != chain.LayerExit {
		return
	}
	fragments, priority := splitFragments(transactions), PriorityBulk
	if len(transactions) <= maxUrgentHandoffSize {
		priority = PriorityVote
	}
	for _, fragment := range fragments {
		handoff := &protocol.Handoff{Position: r.getPosition(round), Index: index, FragmentCount: len(fragments), Transactions: fragment}
		r.sendMessage(round.proposer, priority, handoff)
		// With 80 exits, some last hand-off loses a datagram in most slots, and the proposal would wait for its
		// retransmission. A second copy of a small one costs less (journal/block-dissemination.md).
		if round.nextHandoff == len(r.listHandoffOffsets()) && len(transactions) < maxRepeatedHandoffSize {
			r.sendMessage(round.proposer, priority, handoff)
		}
	}
}

// takeTransactions limits an exit to twice its share of a block, so that a backlog does not saturate the proposer's downlink.
func (r *Replica) takeTransactions(round *roundState, isFirst bool) (transactions []byte) {
	limit := r.getBlockBudget(round.number)
	if r.current.height > r.mempool.bulkUntilHeight {
		limit = min(limit, 2*limit/max(1, r.getExits().Intersect(r.directory.Live).Count()))
	}
	limit = min(limit-round.handoffBytes, maxHandoffBurst)
	switch {
	case limit <= 0:
	case isFirst:
		transactions = slices.Concat(r.mempool.pool.Select(limit, r.random.Uint64())...)
	}
	round.handoffBytes += len(transactions)
	return transactions
}

// cutTransactions returns at least one run of transactions, each of at most limit bytes. The order depends only on
// their bytes: the order of arrival would tell the proposer when each reached its exit, and tell every validator
// which ones shared an exit.
func cutTransactions(transactions []ledger.Transaction, limit int) (runs [][]byte) {
	slices.SortFunc(transactions, func(a, b ledger.Transaction) int { return bytes.Compare(a, b) })
	first, size := 0, 0
	for index, transaction := range transactions {
		if size+len(transaction) > limit {
			runs, first, size = append(runs, slices.Concat(transactions[first:index]...)), index, 0
		}
		size += len(transaction)
	}
	return append(runs, slices.Concat(transactions[first:]...))
}

// splitFragments cuts the pool's output into the contents of Handoff messages.
func splitFragments(data []byte) [][]byte {
	transactions, _ := ledger.SplitTransactions(data)
	return cutTransactions(transactions, protocol.MaxHandoffSize)
}

// isHandoffImminent reports whether a long computation that starts now could delay this exit's hand-off.
func (r *Replica) isHandoffImminent() bool {
	const checkDuration = 100 * time.Millisecond
	round := r.current.round
	return !round.startedAt.IsZero() && round.nextHandoff < len(r.listHandoffOffsets()) && round.proposal == nil &&
		r.current.decision == nil && r.self != noValidator && r.getRoster().Members[r.self].Layer == chain.LayerExit &&
		r.getHandoffTime(round.nextHandoff).Sub(r.now) < checkDuration
}
