package state

import (
	"errors"
	"fmt"
	"hash"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// BodyExecutor executes the next block's body chunk by chunk, without changing the state, so that only the
// account tree remains to be hashed after the last chunk. It fails unless Execute would keep every transaction,
// in the same order. Only the writer uses it. Several may exist at once, and one may be abandoned at any time.
type BodyExecutor struct {
	run      *executor
	body     []byte
	bodyHash hash.Hash
	// office holds the office transactions until the first account transaction, because they share one scan of the accounts.
	office      []*candidate
	cursor      blockCursor
	meter       readMeter
	readSize    int // the charges so far
	hasPayments bool
	err         error // once set, every call returns it

	payments []*candidate // reused for each chunk
}

// NewBodyExecutor returns an executor for the block at height. It is valid until the next Commit.
func (s *State) NewBodyExecutor(height uint64) *BodyExecutor {
	return &BodyExecutor{run: s.newExecutor(height), bodyHash: chain.NewBodyHash()}
}

// AddChunk executes the next chunk of the body. It retains only the chunk's data.
func (b *BodyExecutor) AddChunk(chunk Chunk) error {
	if b.checkParent() == nil {
		b.err = b.executeBatch(chunk.batch)
	}
	return b.err
}

// FinishExecution returns the execution of the chunks that were added.
func (b *BodyExecutor) FinishExecution() (*Execution, error) {
	if b.checkParent() == nil && !b.hasPayments {
		b.err = b.executeOffice()
	}
	if b.err != nil {
		return nil, b.err
	}
	b.err = errors.New("the body's execution has already finished")
	return b.run.finishExecution(slices.Clip(b.body), chain.Hash(b.bodyHash.Sum(nil))), nil
}

func (b *BodyExecutor) checkParent() error {
	if current := &b.run.state.summary; b.err == nil && b.run.parent != *current {
		b.err = fmt.Errorf("the execution started after height %d, but the state is at height %d", b.run.parent.Height, current.Height)
	}
	return b.err
}

func newOrderError(item *candidate) error {
	return fmt.Errorf("transaction %s is repeated, out of order or not executable", item.id)
}

func (b *BodyExecutor) executeBatch(batch *Batch) error {
	state := b.run.state
	if batch.state != state || batch.keyVersion != state.keyVersion {
		return errors.New("the chunk was checked against other keys than the current ones")
	}
	b.payments = b.payments[:0]
	for index := range batch.candidates {
		if err := b.addCandidate(&batch.candidates[index]); err != nil {
			return err
		}
	}
	if index := slices.IndexFunc(b.payments, b.run.hasReplacedKey); index >= 0 {
		return newOrderError(b.payments[index])
	}
	if b.readSize += b.meter.sumCharges(state, b.payments); b.readSize > maxBlockReadSize {
		return newReadSizeError(maxBlockReadSize)
	}
	accountClass{}.executeTransactions(b.run, b.payments)
	// The first allocation assumes that consecutive blocks have similar sizes.
	b.body = append(growBuffer(b.body, max(len(batch.data), len(state.lastBody)*9/8-len(b.body))), batch.data...)
	b.bodyHash.Write(batch.data)
	return state.orders.err
}

// addCandidate checks that item can follow the transactions before it, and queues it.
func (b *BodyExecutor) addCandidate(item *candidate) error {
	if item.kind.GetClass() == ledger.ClassOffice {
		if b.hasPayments {
			return newOrderError(item)
		}
		b.office = append(b.office, new(*item)) // The next chunk overwrites item.
		return nil
	}
	if !b.hasPayments {
		if err := b.executeOffice(); err != nil {
			return err
		}
	}
	if b.hasPayments = true; !b.cursor.admit(b.run.state, item) {
		return newOrderError(item)
	}
	b.payments = append(b.payments, item)
	return nil
}

func (b *BodyExecutor) executeOffice() error {
	resolved := officeClass{}.resolveConflicts(b.run.state, slices.Clone(b.office))
	for index, item := range b.office {
		if index >= len(resolved) || resolved[index] != item {
			return newOrderError(item)
		}
	}
	officeClass{}.executeTransactions(b.run, b.office)
	b.office = nil
	return nil
}
