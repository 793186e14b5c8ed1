package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
)

// accumulatorInterval is the number of entries per accumulator stored in Results.
// A page then reads at most accumulatorInterval-1 blocks older than its entries.
// See journal/ledger-confirmation.md.
const accumulatorInterval = 4

// chainKey names one hash chain: 2*account for sent, 2*account+1 for received.
type chainKey uint64

func getSentKey(account uint32) chainKey     { return 2 * chainKey(account) }
func getReceivedKey(account uint32) chainKey { return 2*chainKey(account) + 1 }

// link is the position of a hash chain before a block that extended it.
type link struct {
	Checkpoint
	hasAccumulator bool
}

// resultsBuilder encodes Execution.Results.
type resultsBuilder struct {
	transactionCount int
	rejections       []byte
	enrolled         []uint32
	links            []byte
	lastKey          chainKey
}

func (b *resultsBuilder) addTransaction(summary OutcomeSummary) {
	if len(summary) > 0 {
		b.rejections = wire.AppendSized(binary.AppendUvarint(b.rejections, uint64(b.transactionCount)), summary)
	}
	b.transactionCount++
}

// addLinks must be called in ascending order of number.
func (b *resultsBuilder) addLinks(number uint32, before, after *Account) {
	b.addLink(getSentKey(number), &before.Sent, &after.Sent)
	b.addLink(getReceivedKey(number), &before.Received, &after.Received)
}

func (b *resultsBuilder) addLink(key chainKey, before, after *Checkpoint) {
	if before.Count == after.Count {
		return
	}
	b.links = binary.AppendUvarint(b.links, uint64(key-b.lastKey))
	b.lastKey = key
	if before.Count == 0 {
		b.links = append(b.links, 0)
		return
	}
	var flag uint64
	if (before.Count-1)/accumulatorInterval != (after.Count-1)/accumulatorInterval {
		flag = 1
	}
	b.links = binary.AppendUvarint(b.links, before.Count<<1|flag)
	b.links = binary.AppendUvarint(b.links, after.Height-before.Height)
	if flag == 1 {
		b.links = append(b.links, before.Accumulator[:]...)
	}
}

func (b *resultsBuilder) encodeResults() []byte {
	results := make([]byte, 0, 16+len(b.rejections)+3*len(b.enrolled)+len(b.links))
	return append(appendAccountNumbers(wire.AppendSized(results, b.rejections), b.enrolled), b.links...)
}

// blockResults is Execution.Results split into its sections.
type blockResults struct {
	rejections []byte
	enrolled   []uint32
	links      []byte
}

func splitResults(results []byte) (blockResults, error) {
	reader := wire.NewReader(results)
	sections := blockResults{rejections: reader.Sized(len(results)), enrolled: readAccountNumbers(reader, math.MaxInt)}
	sections.links = reader.Rest()
	return sections, reader.Finish()
}

// visitLinks calls visit for each hash chain that the block at height extended.
func (r *blockResults) visitLinks(height uint64, visit func(chainKey, link)) error {
	reader := wire.NewReader(r.links)
	for key := chainKey(0); reader.Len() > 0 && reader.Err() == nil; {
		key += chainKey(reader.Uvarint())
		value := reader.Uvarint()
		entry := link{Checkpoint{Count: value >> 1}, value == 0 || value&1 == 1}
		if value != 0 {
			entry.Height = height - reader.Bounded(height)
		}
		if value&1 == 1 {
			reader.Fill(entry.Accumulator[:])
		}
		visit(key, entry)
	}
	return reader.Finish()
}

// visitOutcomes calls visit for each transaction of body. The contents are
// valid only during the call, and the summary aliases the results.
func (r *blockResults) visitOutcomes(body []byte, visit func(Transaction, *Contents, OutcomeSummary)) error {
	reader := wire.NewReader(r.rejections)
	readIndex := func() uint64 {
		if reader.Len() == 0 {
			return math.MaxUint64
		}
		return reader.Bounded(math.MaxUint32)
	}
	index, rejectedIndex := uint64(0), readIndex()
	err := visitTransactions(body, func(transaction Transaction, contents *Contents) {
		var summary OutcomeSummary
		if index == rejectedIndex {
			summary = reader.Sized(MaxRows)
			rejectedIndex = readIndex()
		}
		visit(transaction, contents, summary)
		index++
	})
	if rejectedIndex != math.MaxUint64 {
		reader.Fail("results name transaction index %d, which the body lacks", rejectedIndex)
	}
	return errors.Join(err, reader.Finish())
}

// ExecutedTransaction is a transaction of a block with its outcomes.
type ExecutedTransaction struct {
	Contents
	ID       chain.Hash
	Outcomes []Outcome // Contents.CountRows of them
	// Enrolled is set for KindEnrol: the account number of each key whose outcome
	// is OutcomeConfirmed or OutcomeDuplicateKey.
	Enrolled []uint32
}

// DecodeBlock returns the transactions of a block in execution order.
func DecodeBlock(body, results []byte) ([]ExecutedTransaction, error) {
	sections, err := splitResults(results)
	if err != nil {
		return nil, fmt.Errorf("ledger: decode results: %w", err)
	}
	var executed []ExecutedTransaction
	var rowError error
	err = sections.visitOutcomes(body, func(transaction Transaction, contents *Contents, summary OutcomeSummary) {
		if rowError != nil {
			return
		}
		entry := ExecutedTransaction{Contents: *contents, ID: transaction.ComputeID()}
		*contents = Contents{} // entry owns the slices now
		entry.Outcomes, rowError = summary.Expand(entry.CountRows())
		if entry.Kind == KindEnrol {
			if len(sections.enrolled) < len(entry.Keys) {
				rowError = errors.New("results have fewer account numbers than the body has enrolled keys")
				return
			}
			entry.Enrolled = slices.Clip(sections.enrolled[:len(entry.Keys)])
			sections.enrolled = sections.enrolled[len(entry.Keys):]
		}
		executed = append(executed, entry)
	})
	if err = errors.Join(err, rowError); err != nil {
		return nil, fmt.Errorf("ledger: decode block: %w", err)
	}
	return executed, nil
}
