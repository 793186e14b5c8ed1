package state

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A block is decoded into one encoded segment for each hash chain, which is also the value in the block's index:
//
//	varints: 2 * start count + whether the accumulator follows, start height; the accumulator; the entries
//
// A received entry has its form in a page, and a sent one is sized(transaction) and sized(outcome summary).

const (
	// maxDisclosedSize exceeds the size of any transaction that a phone's request can hold in packed form.
	maxDisclosedSize = 2048
	// checkpointInterval bounds the entries of one block that a walk visits beyond those of its page.
	checkpointInterval = 64
)

// segment is the part of one hash chain that one block added.
type segment struct {
	height   uint64
	start    ledger.Link
	sent     []ledger.SentEntry
	received []ledger.ReceivedEntry
	// checkpoints holds the position after each checkpointInterval entries.
	checkpoints []ledger.Checkpoint
}

func (s *segment) countEntries() uint64 { return uint64(len(s.sent) + len(s.received)) }

// sliceEntries returns the entries from first, which is a multiple of checkpointInterval, to end.
func (s segment) sliceEntries(first, end int) segment {
	if first > 0 {
		s.start.Checkpoint = s.checkpoints[first/checkpointInterval-1]
	}
	if s.checkpoints = nil; len(s.sent) > 0 {
		s.sent = s.sent[first:end]
	} else {
		s.received = s.received[first:end]
	}
	return s
}

// entryCollector gathers the encoded entries of a block's selected hash chains.
type entryCollector struct {
	format     chain.Format
	height     uint64
	isSelected func(ledger.ChainKey) bool
	// Entry i is data[offsets[i]:offsets[i+1]]. order has its chain's key in the high half and i in the low one.
	data    []byte
	offsets []uint32
	order   []uint64
}

// finishEntry takes c.data with one more entry appended.
func (c *entryCollector) finishEntry(key ledger.ChainKey, data []byte) {
	c.order = append(c.order, uint64(key)<<32|uint64(len(c.order)))
	c.data, c.offsets = data, append(c.offsets, uint32(len(data)))
}

func (c *entryCollector) addTransaction(transaction ledger.Transaction, contents *ledger.UnsignedTransaction, summary ledger.OutcomeSummary) {
	if key := ledger.GetSentKey(contents.Account); contents.Kind.GetClass() == ledger.ClassAccount && c.isSelected(key) {
		c.finishEntry(key, wire.AppendSized(wire.AppendSized(c.data, transaction), summary))
	}
	var outcomes []ledger.Outcome
	isConfirmed := func(rowIndex int) bool {
		if len(summary) > 0 && outcomes == nil {
			outcomes, _ = summary.Expand(len(contents.Outputs)) // After an error the page lacks entries and fails Verify.
		}
		return len(summary) == 0 || outcomes != nil && outcomes[rowIndex] == ledger.OutcomeConfirmed
	}
	for rowIndex, row := range contents.Outputs {
		account, debit, isDebit := ledger.BuildDebitEntry(c.height, contents, row)
		if key := ledger.GetReceivedKey(account); isDebit && c.format >= chain.Format3 && c.isSelected(key) && isConfirmed(rowIndex) {
			c.finishEntry(key, debit.AppendTo(c.data))
		}
		if key := ledger.GetReceivedKey(row.Recipient); contents.Kind.CreditsOutputs() && c.isSelected(key) && isConfirmed(rowIndex) {
			credit := ledger.BuildReceivedEntry(c.format, c.height, contents, rowIndex)
			c.finishEntry(key, credit.AppendTo(c.data))
		}
	}
}

// visitSegments calls visit for each selected hash chain that the block at height has extended, in ascending order of key.
// encoded is valid only during the call. After an error the calls are void.
func visitSegments(
	format chain.Format, height uint64, body, results []byte, isSelected func(ledger.ChainKey) bool, visit func(key ledger.ChainKey, encoded []byte),
) error {
	sections, err := ledger.SplitResults(results)
	if err != nil {
		return err
	}
	entries := entryCollector{format: format, height: height, isSelected: isSelected, offsets: []uint32{0}}
	if err := sections.VisitOutcomes(body, entries.addTransaction); err != nil {
		return err
	}
	slices.Sort(entries.order)
	var encoded []byte
	return sections.VisitLinks(height, func(key ledger.ChainKey, start ledger.Link) {
		if !isSelected(key) {
			return
		}
		encoded = appendSegmentStart(encoded[:0], &start)
		for ; len(entries.order) > 0 && ledger.ChainKey(entries.order[0]>>32) <= key; entries.order = entries.order[1:] {
			if index := uint32(entries.order[0]); ledger.ChainKey(entries.order[0]>>32) == key {
				encoded = append(encoded, entries.data[entries.offsets[index]:entries.offsets[index+1]]...)
			}
		}
		visit(key, encoded)
	})
}

func appendSegmentStart(buffer []byte, start *ledger.Link) []byte {
	if start.Count == 0 || !start.HasAccumulator {
		return binary.AppendUvarint(binary.AppendUvarint(buffer, start.Count<<1), start.Height)
	}
	return append(binary.AppendUvarint(binary.AppendUvarint(buffer, start.Count<<1|1), start.Height), start.Accumulator[:]...)
}

// decodeSegment does not retain encoded. The segment of a chain that the block has not extended is empty, as is its encoding.
func decodeSegment(format chain.Format, height uint64, key ledger.ChainKey, encoded []byte) *segment {
	decoded, reader := &segment{height: height}, wire.NewReader(encoded)
	if len(encoded) == 0 {
		return decoded
	}
	value, start := reader.Uvarint(), &decoded.start
	if start.Count, start.Height, start.HasAccumulator = value>>1, reader.Uvarint(), value == 0 || value&1 == 1; value&1 == 1 {
		reader.Fill(start.Accumulator[:])
	}
	for reader.Len() > 0 && reader.Err() == nil {
		if key.IsSent() {
			decoded.sent = append(decoded.sent, rebuildSentEntry(format, reader.Sized(len(encoded)), reader.Sized(len(encoded))))
		} else {
			decoded.received = append(decoded.received, ledger.ReadReceivedEntry(reader, start.Count+decoded.countEntries()))
		}
	}
	decoded.computeCheckpoints()
	return decoded
}

// computeCheckpoints relies on the accumulator that a block stores for a chain with ledger.AccumulatorInterval new entries.
func (s *segment) computeCheckpoints() {
	position := s.start.Checkpoint
	for index := range int(s.countEntries()) / checkpointInterval * checkpointInterval {
		if len(s.sent) > 0 {
			position.AppendSent(&s.sent[index], s.height)
		} else {
			position.AppendReceived(&s.received[index])
		}
		if (index+1)%checkpointInterval == 0 {
			s.checkpoints = append(s.checkpoints, position)
		}
	}
}

// rebuildSentEntry returns the form that the owner gets, which discloses any transaction that a phone can send.
// If summary is damaged, the page fails Verify.
func rebuildSentEntry(format chain.Format, transaction ledger.Transaction, summary ledger.OutcomeSummary) ledger.SentEntry {
	if format == chain.Format1 {
		contents, _ := transaction.Decode() // visitSegments has decoded it.
		return ledger.SentEntry{Sequence: contents.Sequence, ID: transaction.ComputeID(), Outcomes: bytes.Clone(summary.LimitSize()), IsFormat1: true}
	}
	entry, _ := ledger.NewSentEntry(transaction, summary)
	if entry.Transaction = nil; len(transaction) <= maxDisclosedSize {
		entry.Transaction = bytes.Clone(transaction)
	}
	return entry
}
