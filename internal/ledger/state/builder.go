package state

import (
	"fmt"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// sectionSize is the most transactions in a section that this validator builds.
// A smaller section costs more per signature, and a larger one is checked by one thread.
const sectionSize = 2560

// BodyBuilder builds chunks of the next block's body, each of one range of accounts. Only the writer uses it.
type BodyBuilder struct {
	state        *State
	height, slot uint64
	editor       *system.Editor
	// replacedAccounts holds the accounts whose key the block may replace, which would drop their transactions.
	replacedAccounts map[uint32]bool
}

// NewBodyBuilder returns a builder for the block at height, whose header will have slot or a later one.
func (s *State) NewBodyBuilder(height, slot uint64) *BodyBuilder {
	return &BodyBuilder{state: s, height: height, slot: slot, editor: s.newSystemEditor(), replacedAccounts: map[uint32]bool{}}
}

// BuildChunk returns what can execute of batches, in at most maxBytes, and the number of transactions that did not
// fit. A BodyExecutor accepts the chunks if only the first has office transactions, and each one's accounts are
// above those of the chunks before it.
func (b *BodyBuilder) BuildChunk(maxBytes int, batches ...*Batch) (chunk Chunk, omittedCount int) {
	selected := b.selectTransactions(batches, math.MaxInt, math.MaxInt)
	executableCount := countSelected(selected)
	selected[ledger.ClassAccount-1] = b.state.limitReads(selected[ledger.ClassAccount-1], b.height, maxChunkReadSize)
	data, sections := encodeSelection(selected)
	// Limits count signed bytes, and their ratio to encoded bytes is known only after encoding.
	for len(data) > maxBytes {
		signedSize := int64(sumSizes(slices.Concat(selected[:]...)))
		selected = b.selectTransactions(batches, int(signedSize*int64(max(maxBytes, 0))/int64(len(data))), maxChunkReadSize)
		if data, sections = encodeSelection(selected); len(data) == 0 {
			break
		}
	}
	built := &Batch{data: data, state: b.state, keyVersion: b.state.keyVersion, candidates: make([]candidate, 0, countSelected(selected))}
	for _, items := range selected {
		for _, item := range items {
			built.candidates = append(built.candidates, *item)
		}
	}
	keys := signerKeys{roles: b.state.roleKeys}
	parallel.RunRanges(len(sections), 1, func(start, end int) {
		for _, section := range sections[start:end] {
			list := b.state.listSignatures(built.candidates[section.first:][:section.count], keys, make([]bool, section.count))
			response := curve.AggregateResponses(list.items)
			signatureLists.Put(list)
			copy(data[section.endOffset-len(response):], response[:])
		}
	})
	return Chunk{batch: built}, executableCount - built.Len()
}

// AdmitChunk fails unless chunk, which another validator has built, holds only transactions of the accounts from
// first to end - 1, and all of them can execute after the office transactions that b has built.
func (b *BodyBuilder) AdmitChunk(chunk Chunk, first, end uint32) error {
	var meter readMeter
	cursor, readSize := blockCursor{account: first}, 0
	for index := range chunk.batch.candidates {
		item := &chunk.batch.candidates[index]
		if item.kind.GetClass() != ledger.ClassAccount || item.account < first || item.account >= end {
			return fmt.Errorf("transaction %s is not of an account from %d to %d", item.id, first, end-1)
		}
		if b.replacedAccounts[item.account] || !cursor.admit(b.state, item) {
			return newOrderError(item)
		}
		if readSize += meter.chargeTransaction(b.state, item); readSize > maxChunkReadSize {
			return newReadSizeError(maxChunkReadSize)
		}
	}
	return nil
}

func (b *BodyBuilder) selectTransactions(batches []*Batch, maxSignedBytes, maxReadSize int) selection {
	selected := b.state.selectTransactions(b.height, batches, maxSignedBytes, maxReadSize)
	selected[ledger.ClassOffice-1] = slices.DeleteFunc(selected[ledger.ClassOffice-1], b.isExpiring)
	for _, item := range selected[ledger.ClassOffice-1] {
		if item.kind == ledger.KindReplaceKey {
			b.replacedAccounts[item.account] = true
		}
	}
	if payments := &selected[ledger.ClassAccount-1]; len(b.replacedAccounts) > 0 {
		*payments = slices.DeleteFunc(*payments, func(item *candidate) bool { return b.replacedAccounts[item.account] })
	}
	return selected
}

// isExpiring reports whether item expires after the parent's slot and by the block's. Execution does not know the
// latter, so the proposal is left to the next block, which rejects it.
func (b *BodyBuilder) isExpiring(item *candidate) bool {
	contents, _ := item.transaction.Decode() // A candidate is well-formed.
	return b.editor.GetExpirySlot(&contents) <= b.slot && !b.editor.IsExpired(&contents)
}

func countSelected(selected selection) (count int) {
	for _, items := range selected {
		count += len(items)
	}
	return count
}

// encodedSection locates a section whose aggregate is not filled in yet.
type encodedSection struct{ first, count, endOffset int }

func encodeSelection(selected selection) (data []byte, sections []encodedSection) {
	office, payments := selected[ledger.ClassOffice-1], selected[ledger.ClassAccount-1]
	data = appendTransactions(make([]byte, 0, sumSizes(office)+sumSizes(payments)*2/3), office)
	transactions, first := make([]ledger.Transaction, 0, min(len(payments), sectionSize)), len(office)
	for remainingCount := (len(payments) + sectionSize - 1) / sectionSize; remainingCount > 0; remainingCount-- {
		count := len(payments) / remainingCount
		transactions = transactions[:0]
		for _, item := range payments[:count] {
			transactions = append(transactions, item.transaction)
		}
		data = ledger.AppendSection(data, transactions)
		sections = append(sections, encodedSection{first, count, len(data)})
		payments, first = payments[count:], first+count
	}
	return data, sections
}
