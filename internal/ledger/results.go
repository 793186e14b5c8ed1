package ledger

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// AccumulatorInterval is the number of entries per accumulator stored in Results.
// A page then reads at most AccumulatorInterval-1 blocks older than its entries.
// See journal/ledger-confirmation.md.
const AccumulatorInterval = 4

// ChainKey names one hash chain: 2*account for sent, 2*account+1 for received.
type ChainKey uint64

// GetSentKey returns the key of an account's sent chain.
func GetSentKey(account uint32) ChainKey { return 2 * ChainKey(account) }

// GetReceivedKey returns the key of an account's received chain.
func GetReceivedKey(account uint32) ChainKey { return 2*ChainKey(account) + 1 }

// IsSent reports whether k is a result of GetSentKey.
func (k ChainKey) IsSent() bool { return k%2 == 0 }

// GetAccount returns the account whose chain k names.
func (k ChainKey) GetAccount() uint32 { return uint32(k / 2) }

// Link is the position of a hash chain before a block that extended it.
type Link struct {
	Checkpoint
	HasAccumulator bool
}

// ResultsBuilder encodes Execution.Results.
type ResultsBuilder struct {
	TransactionCount int
	rejections       []byte
	enrolled         []uint32
	links            []byte
	lastKey          ChainKey
}

// AddTransaction records the outcomes of the next transaction.
func (b *ResultsBuilder) AddTransaction(summary OutcomeSummary) {
	if len(summary) > 0 {
		b.rejections = wire.AppendSized(binary.AppendUvarint(b.rejections, uint64(b.TransactionCount)), summary)
	}
	b.TransactionCount++
}

// AddEnrolled records the account number of the next key of a KindEnrol.
func (b *ResultsBuilder) AddEnrolled(number uint32) { b.enrolled = append(b.enrolled, number) }

// SetLinkBuffer makes AddLink use the memory of buffer. EncodeResults does not alias it.
func (b *ResultsBuilder) SetLinkBuffer(buffer []byte) { b.links = buffer[:0] }

// GetLinkBuffer returns that memory, which AddLink may have replaced.
func (b *ResultsBuilder) GetLinkBuffer() []byte { return b.links }

// AddLink adds a result of AppendLink, unless it is empty. It must be called in ascending order of key.
func (b *ResultsBuilder) AddLink(key ChainKey, link []byte) {
	if len(link) > 0 {
		b.links, b.lastKey = append(binary.AppendUvarint(b.links, uint64(key-b.lastKey)), link...), key
	}
}

// AppendLink appends the Link of a chain that a block has moved from before to after, or nothing if it has no new entry.
func AppendLink(buffer []byte, before, after *Checkpoint) []byte {
	if before.Count == after.Count {
		return buffer
	}
	if before.Count == 0 {
		return append(buffer, 0)
	}
	var flag uint64
	if (before.Count-1)/AccumulatorInterval != (after.Count-1)/AccumulatorInterval {
		flag = 1
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, before.Count<<1|flag), after.Height-before.Height)
	if flag == 1 {
		buffer = append(buffer, before.Accumulator[:]...)
	}
	return buffer
}

// EncodeResults inverts SplitResults.
func (b *ResultsBuilder) EncodeResults() []byte {
	results := make([]byte, 0, 16+len(b.rejections)+3*len(b.enrolled)+len(b.links))
	return append(codec.AppendAccountNumbers(wire.AppendSized(results, b.rejections), b.enrolled), b.links...)
}

// BlockResults is Execution.Results split into its sections.
type BlockResults struct {
	rejections []byte
	enrolled   []uint32
	links      []byte
}

// SplitResults returns the sections, which alias results.
func SplitResults(results []byte) (BlockResults, error) {
	reader := wire.NewReader(results)
	sections := BlockResults{rejections: reader.Sized(len(results)), enrolled: codec.ReadAccountNumbers(reader, math.MaxInt)}
	sections.links = reader.Rest()
	return sections, reader.Finish()
}

// VisitLinks calls visit for each hash chain that the block at height extended.
func (r *BlockResults) VisitLinks(height uint64, visit func(ChainKey, Link)) error {
	reader := wire.NewReader(r.links)
	for key := ChainKey(0); reader.Len() > 0 && reader.Err() == nil; {
		key += ChainKey(reader.Uvarint())
		value := reader.Uvarint()
		entry := Link{Checkpoint{Count: value >> 1}, value == 0 || value&1 == 1}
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

// VisitOutcomes calls visit for each transaction of body. The contents are
// valid only during the call, and the summary aliases the results.
func (r *BlockResults) VisitOutcomes(body []byte, visit func(Transaction, *UnsignedTransaction, OutcomeSummary)) error {
	reader := wire.NewReader(r.rejections)
	readIndex := func() uint64 {
		if reader.Len() == 0 {
			return math.MaxUint64
		}
		return reader.Bounded(math.MaxUint32)
	}
	index, rejectedIndex := uint64(0), readIndex()
	_, err := VisitBody(body, func(transaction Transaction, contents *UnsignedTransaction) {
		var summary OutcomeSummary
		if index == rejectedIndex {
			summary = reader.Sized(2 * MaxRows)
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
	UnsignedTransaction
	ID       chain.Hash
	Outcomes []Outcome // UnsignedTransaction.CountRows of them
	// Enrolled is set for KindEnrol: the account number of each key whose outcome
	// is OutcomeConfirmed or OutcomeDuplicateKey.
	Enrolled []uint32
	// Signers holds the role keys that signed an office transaction.
	Signers []chain.Key
}

// DecodeBlock returns the transactions of a block in execution order.
func DecodeBlock(body, results []byte) ([]ExecutedTransaction, error) {
	sections, err := SplitResults(results)
	if err != nil {
		return nil, fmt.Errorf("ledger: decode results: %w", err)
	}
	var executed []ExecutedTransaction
	var rowError error
	err = sections.VisitOutcomes(body, func(transaction Transaction, contents *UnsignedTransaction, summary OutcomeSummary) {
		if rowError != nil {
			return
		}
		entry := ExecutedTransaction{UnsignedTransaction: *contents, ID: transaction.ComputeID(), Signers: transaction.ListSigners()}
		*contents = UnsignedTransaction{} // entry owns the slices now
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
