package state

import (
	"bytes"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
)

type poolEntry struct {
	candidate
	age   uint64 // calls of Prune since Add
	taken bool
}

// Pool is a bounded set of checked transactions that await a block. It is not
// safe for concurrent use.
type Pool struct {
	maxBytes       int
	lifetimeBlocks uint64
	entries        []poolEntry
	ids            map[chain.Hash]struct{}
	sizeBytes      int
}

// NewPool returns a pool that holds at most maxBytes of transactions, each until
// lifetimeBlocks blocks have been committed without it.
func NewPool(maxBytes int, lifetimeBlocks uint64) *Pool {
	return &Pool{maxBytes: maxBytes, lifetimeBlocks: lifetimeBlocks, ids: map[chain.Hash]struct{}{}}
}

// Len returns the number of transactions.
func (p *Pool) Len() int { return len(p.entries) }

// Add copies the transactions of batch that the pool lacks. It returns the
// number that it dropped because the pool is full.
func (p *Pool) Add(batch *Batch) (droppedCount int) {
	for _, item := range batch.candidates {
		if _, found := p.ids[item.id]; found {
			continue
		}
		if p.sizeBytes+len(item.transaction) > p.maxBytes {
			droppedCount++
			continue
		}
		item.transaction = bytes.Clone(item.transaction)
		p.entries = append(p.entries, poolEntry{candidate: item})
		p.ids[item.id] = struct{}{}
		p.sizeBytes += len(item.transaction)
	}
	return droppedCount
}

// TakeNew returns, concatenated, at most maxBytes of the transactions that no
// call has returned since the last Prune. They stay in the pool.
func (p *Pool) TakeNew(maxBytes int) []byte {
	var data []byte
	for index := range p.entries {
		if entry := &p.entries[index]; !entry.taken && len(data)+len(entry.transaction) <= maxBytes {
			data = append(data, entry.transaction...)
			entry.taken = true
		}
	}
	return data
}

// TakeAll is TakeNew over all transactions, for a different proposer.
func (p *Pool) TakeAll(maxBytes int) []byte {
	for index := range p.entries {
		p.entries[index].taken = false
	}
	return p.TakeNew(maxBytes)
}

// Prune must follow each commit. It removes the transactions that can no longer
// execute and those that expired, and returns the number of the latter. The
// remainder counts as new again.
func (p *Pool) Prune(state *State) (expiredCount int) {
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	for index := range p.entries {
		p.entries[index].age++
		p.entries[index].taken = false
	}
	p.entries = slices.DeleteFunc(p.entries, func(entry poolEntry) bool {
		if !state.isStale(&entry.candidate) {
			if entry.age < p.lifetimeBlocks {
				return false
			}
			expiredCount++
		}
		delete(p.ids, entry.id)
		p.sizeBytes -= len(entry.transaction)
		return true
	})
	return expiredCount
}
