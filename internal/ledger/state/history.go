package state

import (
	"bytes"
	"errors"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Bounds on the history that one AnswerBatch call reads.
const (
	maxBatchReads     = 96
	maxBatchReadBytes = 128 << 20
	// minBatchReads is allowed whatever the block size, so that one page always completes.
	minBatchReads = 2 * ledger.AccumulatorInterval
	// maxPageReads ends a page early, so that one query cannot use the whole bound.
	maxPageReads = 16
	// maxHintSize exceeds the outcome summary of any transaction in a phone's packet. A longer one is left out if it does not fit.
	maxHintSize = 256
)

// BlockSource reads committed blocks.
type BlockSource interface {
	ReadBlock(height uint64) (body, results []byte, err error)
}

// segment is the part of one hash chain that one block added.
type segment struct {
	height   uint64
	start    ledger.Link
	sent     []ledger.SentEntry
	received []ledger.ReceivedEntry
}

func (s *segment) countEntries() uint64 { return uint64(len(s.sent) + len(s.received)) }

// walk collects one page by following the links of a hash chain from newer to older blocks.
type walk struct {
	key      ledger.ChainKey
	position ledger.Checkpoint // the entries from position.Count on were visited
	// size and maxSize count the bytes of the entries.
	size, maxSize int
	// submission is nil if the account's owner asked.
	submission *ledger.Request
	// firstIndex is the oldest entry that the page may hold.
	firstIndex uint64
	segments   []segment // newest first
	page       *ledger.Page
}

// historyReader runs the walks of one batch. Walks that wait for the same block
// share one read and one scan of it.
type historyReader struct {
	source                BlockSource
	protocol              *chain.Protocol
	lastHeight            uint64
	lastBody, lastResults []byte
	waiting               map[uint64][]*walk // by the height that they read next
	walks                 []*walk
	pagedChains           map[ledger.ChainKey]bool
	readCount, readBytes  int
}

func newHistoryReader(protocol *chain.Protocol, lastHeight uint64, lastBody, lastResults []byte) *historyReader {
	return &historyReader{
		protocol: protocol, lastHeight: lastHeight, lastBody: lastBody, lastResults: lastResults,
		waiting: map[uint64][]*walk{}, pagedChains: map[ledger.ChainKey]bool{},
	}
}

// planWalk schedules next for the page that ends at end, or at head, the end of the chain, if end.Count is 0.
// next.maxSize is the room for the whole page.
func (r *historyReader) planWalk(next *walk, head, end ledger.Checkpoint) {
	if next.position = end; end.Count == 0 {
		next.position = head
	}
	// Page.Start encodes no longer than position; the entry count may take one more byte.
	next.maxSize -= len((&ledger.Page{Start: next.position}).AppendTo(nil, nil)) + 1
	// One page per chain bounds the memory of a batch by the bytes that it reads.
	if head.Count > 0 && end.Count <= head.Count && end.Height <= head.Height && next.maxSize > 0 && !r.pagedChains[next.key] {
		r.pagedChains[next.key], r.walks = true, append(r.walks, next)
		r.waiting[next.position.Height] = append(r.waiting[next.position.Height], next)
	}
}

// completeWalks builds the pages in request order.
func (r *historyReader) completeWalks() {
	for _, current := range r.walks {
		for r.hasBudget() && slices.Contains(r.waiting[current.position.Height], current) {
			r.advanceWalks(current.position.Height)
		}
		current.page = current.buildPage()
	}
}

func (r *historyReader) hasBudget() bool {
	return r.readCount < minBatchReads || r.readCount < maxBatchReads && r.readBytes < maxBatchReadBytes
}

// advanceWalks moves every walk that waits for height past that block. A walk
// ends if the block is unavailable; the phone then asks another exit.
func (r *historyReader) advanceWalks(height uint64) {
	walks := r.waiting[height]
	delete(r.waiting, height)
	segments := make(map[ledger.ChainKey]*segment, len(walks))
	for _, current := range walks {
		segments[current.key] = &segment{height: height}
	}
	if r.readSegments(height, segments) != nil {
		return
	}
	for _, current := range walks {
		if current.consumeSegment(*segments[current.key]) && current.position.Height < height {
			r.waiting[current.position.Height] = append(r.waiting[current.position.Height], current)
		}
	}
}

func (r *historyReader) readBlock(height uint64) (body, results []byte, err error) {
	r.readCount++
	switch {
	case height == r.lastHeight && r.lastResults != nil:
		body, results = r.lastBody, r.lastResults
	case r.source == nil:
		err = errors.New("no block source")
	default:
		body, results, err = r.source.ReadBlock(height)
	}
	r.readBytes += len(body) + len(results)
	return body, results, err
}

// readSegments fills segments from the block at height, without retaining the block.
func (r *historyReader) readSegments(height uint64, segments map[ledger.ChainKey]*segment) error {
	body, results, err := r.readBlock(height)
	if err != nil {
		return err
	}
	sections, err := ledger.SplitResults(results)
	if err != nil {
		return err
	}
	err = sections.VisitLinks(height, func(key ledger.ChainKey, start ledger.Link) {
		if target := segments[key]; target != nil {
			target.start = start
		}
	})
	if err != nil {
		return err
	}
	return sections.VisitOutcomes(body, func(transaction ledger.Transaction, contents *ledger.Contents, summary ledger.OutcomeSummary) {
		if target := segments[ledger.GetSentKey(contents.Account)]; target != nil && contents.Kind.GetClass() == ledger.ClassAccount {
			target.sent = append(target.sent, rebuildSentEntry(r.protocol.GetFormat(height), transaction, contents, summary))
		}
		if contents.Kind.CreditsOutputs() {
			collectReceived(height, contents, summary, segments)
		}
	})
}

// rebuildSentEntry returns the form that the owner gets, which discloses a transaction of at most one row. If
// summary is damaged, the page fails Verify.
func rebuildSentEntry(format chain.Format, transaction ledger.Transaction, contents *ledger.Contents, summary ledger.OutcomeSummary) ledger.SentEntry {
	if format == chain.Format1 {
		return ledger.SentEntry{Sequence: contents.Sequence, ID: transaction.ComputeID(), Outcomes: bytes.Clone(summary.LimitSize()), IsFormat1: true}
	}
	entry, _ := ledger.NewSentEntry(transaction, summary)
	if entry.Transaction = nil; len(contents.Outputs) <= 1 {
		entry.Transaction = bytes.Clone(transaction)
	}
	return entry
}

func collectReceived(height uint64, contents *ledger.Contents, summary ledger.OutcomeSummary, segments map[ledger.ChainKey]*segment) {
	var outcomes []ledger.Outcome
	for row, output := range contents.Outputs {
		target := segments[ledger.GetReceivedKey(output.Recipient)]
		if target == nil {
			continue
		}
		if outcomes == nil {
			var err error
			if outcomes, err = summary.Expand(len(contents.Outputs)); err != nil {
				return // the page lacks entries and fails Verify
			}
		}
		if outcomes[row] == ledger.OutcomeConfirmed {
			entry := ledger.BuildReceivedEntry(height, contents, output.Amount)
			entry.Index = target.start.Count + target.countEntries()
			target.received = append(target.received, entry)
		}
	}
}

// consumeSegment takes the entries before the walk's position and reports
// whether the walk needs the next older segment.
func (w *walk) consumeSegment(part segment) bool {
	count := w.position.Count - part.start.Count
	if w.position.Count <= part.start.Count || count > part.countEntries() {
		return false // Query.End named the wrong height
	}
	part.sent, part.received = part.sent[:min(count, uint64(len(part.sent)))], part.received[:min(count, uint64(len(part.received)))]
	w.position = part.start.Checkpoint
	w.segments = append(w.segments, part)
	for index := int(count) - 1; index >= 0; index-- {
		if len(part.sent) > 0 {
			w.restrictEntry(&part, index)
		}
		w.size += w.computeEntrySize(&part, index)
	}
	isComplete := w.size >= w.maxSize || len(w.segments) >= maxPageReads || w.firstIndex > 0
	return w.position.Count > 0 && (!isComplete || !part.start.HasAccumulator)
}

// restrictEntry reduces an entry to what the reader may see. A submission sees no entry before its own.
func (w *walk) restrictEntry(part *segment, index int) {
	entry, chainIndex := &part.sent[index], part.start.Count+uint64(index)
	switch {
	case w.submission == nil:
		if entry.Transaction == nil && !entry.IsFormat1 && w.computeEntrySize(part, index) > w.maxSize && len(entry.Outcomes) > maxHintSize {
			entry.Outcomes = nil
		}
		return
	case entry.IsFormat1 || entry.Sequence+ledger.WindowSize <= slices.Min(w.submission.Sequences):
		// No submitted transaction can precede this entry in format 2.
		w.firstIndex = max(w.firstIndex, chainIndex+1)
	case slices.Contains(w.submission.Sequences, entry.Sequence):
		w.firstIndex = max(w.firstIndex, chainIndex)
	}
	*entry = discloseEntry(w.submission, *entry)
}

func (w *walk) computeEntrySize(part *segment, index int) int {
	var buffer [128]byte
	switch {
	case len(part.sent) == 0:
		return len(part.received[index].AppendTo(buffer[:0]))
	case w.submission == nil:
		return len(part.sent[index].AppendTo(buffer[:0], nil))
	}
	return len(part.sent[index].AppendTo(buffer[:0], w.submission.Submission.Transactions))
}

// buildPage starts at the oldest stored accumulator that the walk reached, and
// hashes entries into Page.Start until the remainder fits. It returns nil if no entry remains.
func (w *walk) buildPage() *ledger.Page {
	var page *ledger.Page
	for _, part := range slices.Backward(w.segments) {
		if page == nil && part.start.HasAccumulator {
			page = &ledger.Page{Start: part.start.Checkpoint}
		}
		for index := range int(part.countEntries()) {
			fits := w.size <= w.maxSize && part.start.Count+uint64(index) >= w.firstIndex
			w.size -= w.computeEntrySize(&part, index)
			switch isSent := len(part.sent) > 0; {
			case page == nil:
			case fits && isSent:
				page.Sent = append(page.Sent, part.sent[index])
			case fits:
				page.Received = append(page.Received, part.received[index])
			case isSent:
				page.Start.AppendSent(&part.sent[index], part.height)
			default:
				page.Start.AppendReceived(&part.received[index])
			}
		}
	}
	if page == nil || len(page.Sent)+len(page.Received) == 0 {
		return nil
	}
	return page
}
