package state

import (
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// Execution is a block and its effect on the state from which it was computed.
// Body and Results must not be modified.
type Execution struct {
	Height uint64
	// Body holds the executed transactions, for ledger.VisitBody.
	Body     []byte
	BodyHash chain.Hash // chain.HashBody(Body)
	// Results holds the outcomes and the history links of the changed accounts.
	Results                 []byte
	AccountRoot, SystemRoot chain.Hash
	TransactionCount        int
	// ExpirySlot is the earliest expiry of a proposal that takes effect. The block is valid only with a lower slot.
	ExpirySlot uint64
	// ChangesRoles reports that the transactions have changed the role keys.
	ChangesRoles bool

	changes *changeSet // nil once committed
}

// changeSet is what Commit copies into the state.
type changeSet struct {
	overlay
	parent, summary Summary
	tree            treeChange
	sentLog         *sentLog
	orders          orderChange
	newKeys         [][32]byte
	newKeyOwners    []uint32 // parallel to newKeys
	officeLog       []system.Record
	system          *system.State
	chains          chainExtender // here only so that its buffers are reused
}

// executor runs one block on an overlay of the state.
type executor struct {
	*changeSet
	state *State
	// parentOrders is the state's table, or an empty one if the block drops that.
	parentOrders *orderTable
	matches      orderMatches
	// recordedRows and entryBody are buffers for the current part.
	recordedRows []orderRow
	entryBody    []byte
	editor       *system.Editor
	contents     ledger.UnsignedTransaction // of the current transaction
	outcomes     []ledger.Outcome           // of the current transaction
	results      ledger.ResultsBuilder
	expirySlot   uint64
	lastPayer    struct {
		key       [32]byte
		isRevoked bool
	}
}

// Execute builds the block at height from batches, without changing the state.
// It drops duplicates, transactions whose sequence number is not open,
// and whatever exceeds maxBodyBytes. Executing Check(Body) gives the same
// execution. Several executions of one height may exist at once.
// It panics if the state's Storage fails, so a validator executes payments with a BodyExecutor.
func (s *State) Execute(height uint64, batches []*Batch, maxBodyBytes int) *Execution {
	selected := s.selectTransactions(height, batches, maxBodyBytes, maxBlockReadSize)
	run := s.newExecutor(height)
	for index, class := range classes {
		selected[index] = class.executeTransactions(run, selected[index])
	}
	if run.orders.edits.length > 0 && s.orders.err != nil {
		panic(s.orders.err)
	}
	executed := slices.Concat(selected[:]...)
	body := appendTransactions(make([]byte, 0, sumSizes(executed)), executed)
	return run.finishExecution(body, chain.HashBody(body))
}

// finishExecution computes the roots and Results.
func (e *executor) finishExecution(body []byte, bodyHash chain.Hash) *Execution {
	e.finishAccounts()
	e.system = e.editor.Finish(e.summary.Supply)
	e.summary.SystemRoot = e.system.Root
	return &Execution{
		Height: e.summary.Height, Body: body, BodyHash: bodyHash, Results: e.results.EncodeResults(),
		AccountRoot: e.summary.AccountRoot, SystemRoot: e.summary.SystemRoot,
		TransactionCount: e.results.TransactionCount, ExpirySlot: e.expirySlot, changes: e.changeSet,
		ChangesRoles: !e.state.system.HasReplacedRoles(e.state.next.protocol) && !slices.Equal(e.state.system.Roles, e.system.Roles),
	}
}

func appendTransactions(body []byte, items []*candidate) []byte {
	for index, item := range items {
		if index+prefetch.Distance < len(items) {
			prefetch.RequestBytes(items[index+prefetch.Distance].transaction)
		}
		body = append(body, item.transaction...)
	}
	return body
}

func (s *State) newExecutor(height uint64) *executor {
	changes := &changeSet{parent: s.summary, summary: s.summary}
	changes.summary.Height, changes.summary.Format = height, s.next.protocol.Format
	if spare := s.spareChanges; spare != nil {
		changes.overlay, changes.tree = spare.overlay, spare.tree
		changes.removeAccounts()
		changes.orders.reuseBuffers(&spare.orders)
		changes.chains, changes.sentLog, s.spareChanges = spare.chains, spare.sentLog, nil
	}
	run := &executor{changeSet: changes, state: s, editor: s.newSystemEditor(), expirySlot: math.MaxUint64}
	run.parentOrders = &s.orders
	if changes.orders.dropsParent = changes.summary.Format >= chain.Format5 && !s.orders.hasEntries; changes.orders.dropsParent {
		run.parentOrders = new(orderTable)
	}
	run.startTreeChange()
	return run
}

func (e *executor) decodeTransaction(item *candidate) {
	if contents := &e.contents; item.amount != 0 {
		contents.Kind, contents.Account, contents.Sequence = item.kind, item.account, item.sequence
		contents.Outputs = append(contents.Outputs[:0], ledger.Output{Recipient: item.recipient, Amount: item.amount})
		contents.Orders = append(contents.Orders[:0], ledger.OrderPart{ID: item.orderID, RowCount: 1})
		contents.Payout, contents.HasSince = ledger.PayoutID{}, false
	} else if _, err := ledger.ReadTransaction(item.transaction, contents); err != nil {
		panic("ledger: data of a checked batch was modified: " + err.Error())
	}
	e.outcomes = e.outcomes[:0]
}
