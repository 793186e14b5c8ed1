package state

import (
	"bytes"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/prefetch"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/merkle"
)

// Execution is a block and its effect on the state from which it was computed.
// Body and Results must not be modified.
type Execution struct {
	Height uint64
	// Body is the concatenation of the executed transactions.
	Body []byte
	// Results holds the outcomes and the history links of the changed accounts.
	Results                 []byte
	AccountRoot, SystemRoot chain.Hash
	TransactionCount        int

	changes *changeSet // nil once committed
}

// changeSet is what Commit copies into the state.
type changeSet struct {
	parent, summary Summary
	numbers         []uint32
	accounts        []ledger.Account // parallel to numbers
	treeUpdates     []merkle.LevelUpdate
	newKeys         [][32]byte
	newKeyOwners    []uint32 // parallel to newKeys
	officeLog       []officeRecord
	officeDigest    chain.Hash
	payouts         map[ledger.PayoutID]*payout
	chains          chainExtender // here only so that its buffers are reused
}

// executor runs one block on an overlay of the state.
type executor struct {
	*changeSet
	state          *State
	changedPayouts map[ledger.PayoutID]*payout
	keyOwners      map[[32]byte]uint32 // for the keys that this block names
	contents       ledger.Contents     // of the current transaction
	outcomes       []ledger.Outcome    // of the current transaction
	results        ledger.ResultsBuilder
}

// Execute builds the block at height from batches, without changing the state.
// It drops duplicates, transactions after a gap in an account's sequence numbers,
// and whatever exceeds maxBodyBytes. Executing Check(Body) gives the same
// execution. Several executions of one height may exist at once.
func (s *State) Execute(height uint64, batches []*Batch, maxBodyBytes int) *Execution {
	selected := s.selectTransactions(height, batches, maxBodyBytes)
	run := s.newExecutor(height)
	bodySize := 0
	for index, class := range classes {
		selected[index] = class.executeTransactions(run, selected[index])
		bodySize += sumSizes(selected[index])
	}
	body := make([]byte, 0, bodySize)
	for _, items := range selected {
		body = appendTransactions(body, items)
	}
	return run.finishExecution(body)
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

// Replay executes a certified body, signature checks included. The caller
// compares the roots with the header before it calls Commit.
func (s *State) Replay(height uint64, body []byte) (*Execution, error) {
	batch, err := s.Check(body)
	if err != nil {
		return nil, fmt.Errorf("ledger: replay height %d: %w", height, err)
	}
	return s.replayBatch(height, batch)
}

// ReplayStored is Replay without signature checks, for a body that this
// validator checked before it stored it.
func (s *State) ReplayStored(height uint64, body []byte) (*Execution, error) {
	batch, err := s.parseBatch(body)
	if err != nil {
		return nil, fmt.Errorf("ledger: replay height %d: %w", height, err)
	}
	s.dropUnusable(batch)
	return s.replayBatch(height, batch)
}

func (s *State) replayBatch(height uint64, batch *Batch) (*Execution, error) {
	execution := s.Execute(height, []*Batch{batch}, len(batch.data))
	if !bytes.Equal(execution.Body, batch.data) {
		return nil, fmt.Errorf("ledger: replay height %d: body is not a valid block after height %d (%d invalid, %d stale transactions)",
			height, s.summary.Height, batch.InvalidCount, batch.StaleCount)
	}
	return execution, nil
}

func (s *State) newExecutor(height uint64) *executor {
	changes := &changeSet{parent: s.summary, summary: s.summary, officeDigest: s.officeDigest, payouts: s.payouts}
	changes.summary.Height, changes.summary.Format = height, s.next.protocol.Format
	if spare := s.spareChanges; spare != nil {
		changes.numbers, changes.accounts, changes.treeUpdates = spare.numbers[:0], spare.accounts[:0], spare.treeUpdates
		changes.chains, s.spareChanges = spare.chains, nil
	}
	return &executor{changeSet: changes, state: s}
}

func (e *executor) decodeTransaction(item *candidate) {
	if contents := &e.contents; item.amount != 0 {
		contents.Kind, contents.Account, contents.Sequence = item.kind, item.account, item.sequence
		contents.Outputs = append(contents.Outputs[:0], ledger.Output{Recipient: item.recipient, Amount: item.amount})
	} else if _, err := ledger.ReadTransaction(item.transaction, contents); err != nil {
		panic("ledger: data of a checked batch was modified: " + err.Error())
	}
	e.outcomes = e.outcomes[:0]
}
