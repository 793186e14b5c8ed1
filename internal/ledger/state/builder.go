package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/crypto/curve"
	"github.com/bilvana/mixledger/internal/ledger"
)

// sectionSize is the most transactions in a section that this validator builds.
// A smaller section costs more per signature, and a larger one is checked by one thread.
const sectionSize = 2560

// BodyBuilder builds the next block's body chunk by chunk, so that a proposer can
// send the first chunk before it holds the last transaction. Only the writer uses it.
type BodyBuilder struct {
	state  *State
	height uint64
	// replacedAccounts holds the accounts whose key the block may replace, which would drop their transactions.
	replacedAccounts map[uint32]bool
}

// NewBodyBuilder returns a builder for the format 2 block at height.
func (s *State) NewBodyBuilder(height uint64) *BodyBuilder {
	return &BodyBuilder{state: s, height: height, replacedAccounts: map[uint32]bool{}}
}

// BuildChunk returns what can execute of batch, in at most maxBytes, and the number of
// transactions that did not fit. ExecuteChunks accepts the chunks if only the first batch has
// office transactions, and each batch's accounts are above those of the batches before it.
func (b *BodyBuilder) BuildChunk(batch *Batch, maxBytes int) (chunk Chunk, omittedCount int) {
	batch = b.state.refreshBatch(batch)
	selected := b.selectTransactions(batch, len(batch.data))
	executableCount := countSelected(selected)
	data, sections := encodeSelection(selected)
	// Limits count signed bytes, and their ratio to encoded bytes is known only after encoding.
	for len(data) > maxBytes {
		signedSize := int64(sumSizes(slices.Concat(selected[:]...)))
		selected = b.selectTransactions(batch, int(signedSize*int64(max(maxBytes, 0))/int64(len(data))))
		if data, sections = encodeSelection(selected); len(data) == 0 {
			break
		}
	}
	built := &Batch{data: data, state: b.state, keyVersion: batch.keyVersion, candidates: make([]candidate, 0, countSelected(selected))}
	for _, items := range selected {
		for _, item := range items {
			built.candidates = append(built.candidates, *item)
		}
	}
	keys := signerKeys{b.state.keyPages, b.state.roleKeys}
	parallel.RunRanges(len(sections), 1, func(start, end int) {
		for _, section := range sections[start:end] {
			list := b.state.listSignatures(built.candidates[section.first:][:section.count], keys, make([]bool, section.count))
			response := curve.AggregateResponses(list.items)
			signatureLists.Put(list)
			copy(data[section.endOffset-len(response):], response[:])
		}
	})
	return Chunk{built}, executableCount - built.Len()
}

func (b *BodyBuilder) selectTransactions(batch *Batch, maxSignedBytes int) selection {
	selected := b.state.selectTransactions(b.height, []*Batch{batch}, maxSignedBytes)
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
