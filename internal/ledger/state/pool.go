package state

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

type poolEntry struct {
	candidate
	age uint64 // calls of Prune since Add
}

// Pool is a set of checked transactions that await a block. The zero value is
// empty. It is not safe for concurrent use.
type Pool struct {
	entries   map[chain.Hash]*poolEntry
	sizeBytes int
}

// Len returns the number of transactions.
func (p *Pool) Len() int { return len(p.entries) }

// Add copies the transactions of batch that the pool lacks. Other signatures of the same ID replace the earlier ones,
// whose key may have been revoked since their check.
func (p *Pool) Add(batch *Batch) {
	if p.entries == nil {
		p.entries = map[chain.Hash]*poolEntry{}
	}
	for _, item := range batch.candidates {
		var earlier ledger.Transaction
		if entry := p.entries[item.id]; entry != nil {
			earlier = entry.transaction
		}
		if !bytes.Equal(earlier, item.transaction) {
			item.transaction = bytes.Clone(item.transaction)
			p.entries[item.id] = &poolEntry{candidate: item}
			p.sizeBytes += len(item.transaction) - len(earlier)
		}
	}
}

// Select returns at most maxBytes of transactions, the office's by getOfficeCost and the others by account, and keeps them. It
// shares maxBytes between classes and accounts as a full block does, and seed breaks ties:
// pools that hold the same backlog then offer different parts of it.
func (p *Pool) Select(maxBytes int, seed uint64) (transactions []ledger.Transaction) {
	for _, item := range p.selectCandidates(maxBytes, seed) {
		transactions = append(transactions, item.transaction)
	}
	return transactions
}

func (p *Pool) selectCandidates(maxBytes int, seed uint64) []*candidate {
	var selected selection
	for _, entry := range p.entries {
		items := &selected[entry.getClassIndex()]
		*items = append(*items, &entry.candidate)
	}
	for _, items := range selected {
		slices.SortFunc(items, func(a, b *candidate) int {
			// A builder may stop waiting before a long hand-off has arrived.
			if a.kind.GetClass() == ledger.ClassOffice && getOfficeCost(a) != getOfficeCost(b) {
				return cmp.Compare(getOfficeCost(a), getOfficeCost(b))
			}
			if a.account != b.account {
				return cmp.Compare(a.account, b.account)
			}
			return compareWithinAccount(a, b)
		})
	}
	selected.limitSize(seed, maxBytes)
	return slices.Concat(selected[:]...)
}

// Limit removes what Select would omit, and returns the number of those transactions.
func (p *Pool) Limit(maxBytes int, seed uint64) (removedCount int) {
	if p.sizeBytes <= maxBytes {
		return 0
	}
	kept, previous := p.selectCandidates(maxBytes, seed), p.entries
	p.entries, p.sizeBytes = make(map[chain.Hash]*poolEntry, len(kept)), sumSizes(kept)
	for _, item := range kept {
		p.entries[item.id] = previous[item.id]
	}
	return len(previous) - len(kept)
}

// Prune must follow each commit. It removes the transactions that can no longer execute and
// those that lifetimeBlocks blocks have omitted, and returns the number of the latter.
func (p *Pool) Prune(state *State, lifetimeBlocks uint64) (expiredCount int) {
	state.mutex.RLock()
	defer state.mutex.RUnlock()
	for id, entry := range p.entries {
		if entry.age++; !state.isStale(&entry.candidate) {
			if entry.age < lifetimeBlocks {
				continue
			}
			expiredCount++
		}
		delete(p.entries, id)
		p.sizeBytes -= len(entry.transaction)
	}
	return expiredCount
}
