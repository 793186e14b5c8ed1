package state

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/codec"
)

// Bounds on the history that one AnswerBatch call reads.
const (
	maxBatchReads     = 96
	maxBatchReadBytes = 128 << 20
	// minBatchReads is allowed whatever the block size, so that one page always completes.
	minBatchReads = 2 * ledger.AccumulatorInterval
	// maxPageReads ends a page early, so that one query cannot use the whole bound.
	maxPageReads = 16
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

// walk follows the links of one hash chain from newer to older blocks.
type walk struct {
	key      ledger.ChainKey
	position ledger.Checkpoint // the entries from position.Count on were visited
	answer   *ledger.Answer
	// size and maxSize count bytes: of the whole answer in a rejection walk, of
	// the entries in a page walk.
	size, maxSize int

	// A rejection walk fills Statement.Rejections, back to firstSequence.
	firstSequence uint64
	// A page walk collects segments, newest first.
	isPage   bool
	segments []segment
}

// historyReader runs the walks of one batch. Walks that wait for the same block
// share one read and one scan of it.
type historyReader struct {
	source                BlockSource
	lastHeight            uint64
	lastBody, lastResults []byte
	waiting               map[uint64][]*walk // by the height that they read next
	pageWalks             []*walk
	pagedChains           map[ledger.ChainKey]bool
	readCount, readBytes  int
}

func newHistoryReader(lastHeight uint64, lastBody, lastResults []byte) *historyReader {
	return &historyReader{
		lastHeight: lastHeight, lastBody: lastBody, lastResults: lastResults,
		waiting: map[uint64][]*walk{}, pagedChains: map[ledger.ChainKey]bool{},
	}
}

// planAnswer fills answer with what needs no history and starts a walk for the rest.
func (r *historyReader) planAnswer(answer *ledger.Answer, request *ledger.Request, statement *ledger.Statement, maxSize int) {
	answer.Statement = statement
	next := walk{key: ledger.GetSentKey(statement.Number), position: statement.Sent, answer: answer, maxSize: maxSize}
	query := request.Query
	switch {
	case query == nil && request.FirstSequence < statement.RejectionEnd:
		next.firstSequence, next.size = request.FirstSequence, len(answer.AppendTo(nil))
		r.waiting[next.position.Height] = append(r.waiting[next.position.Height], new(next))
		return
	case query == nil || query.Kind == ledger.QueryBalance || query.Kind == ledger.QueryFind:
		return
	case query.Kind == ledger.QueryReceived:
		next.key, next.position = ledger.GetReceivedKey(statement.Number), statement.Received
	}
	if query.End.Count > 0 {
		answer.Statement = nil
		if query.End.Count > next.position.Count || query.End.Height > next.position.Height {
			return
		}
		next.position = query.End
	}
	// One page per chain bounds the memory of a batch by the bytes that it reads.
	if next.position.Count > 0 && !r.pagedChains[next.key] {
		r.pagedChains[next.key] = true
		// Page.Start encodes no longer than position; the entry count may take one more byte.
		next.isPage = true
		next.maxSize -= len((&ledger.Page{Start: next.position}).AppendTo(answer.AppendTo(nil))) + 1
		if next.maxSize > 0 {
			r.pageWalks = append(r.pageWalks, new(next))
		}
	}
}

// completeAnswers runs rejection walks first, newest block first, because
// confirmations wait for them. Page walks follow in request order.
func (r *historyReader) completeAnswers() {
	for len(r.waiting) > 0 && r.hasBudget(2) {
		r.advanceWalks(slices.Max(slices.Collect(maps.Keys(r.waiting))))
	}
	clear(r.waiting)
	for _, current := range r.pageWalks {
		r.waiting[current.position.Height] = append(r.waiting[current.position.Height], current)
	}
	for _, current := range r.pageWalks {
		for r.hasBudget(1) && slices.Contains(r.waiting[current.position.Height], current) {
			r.advanceWalks(current.position.Height)
		}
		current.answer.Page = current.buildPage()
	}
}

// hasBudget reports whether less than 1/divisor of the bounds has been used.
func (r *historyReader) hasBudget(divisor int) bool {
	return r.readCount*divisor < minBatchReads || r.readCount*divisor < maxBatchReads && r.readBytes*divisor < maxBatchReadBytes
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
			target.sent = append(target.sent, ledger.SentEntry{Sequence: contents.Sequence, ID: transaction.ComputeID(), Outcomes: bytes.Clone(summary.LimitSize())})
		}
		if contents.Kind.CreditsOutputs() {
			collectReceived(height, contents, summary, segments)
		}
	})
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
	if !w.isPage {
		return w.addRejections(part.sent) && w.position.Count > w.firstSequence
	}
	w.segments = append(w.segments, part)
	for index := range int(count) {
		w.size += part.computeEntrySize(index)
	}
	isComplete := w.size >= w.maxSize || len(w.segments) >= maxPageReads
	return w.position.Count > 0 && (!isComplete || !part.start.HasAccumulator)
}

// addRejections reports whether all rejections among entries fit the answer.
func (w *walk) addRejections(entries []ledger.SentEntry) bool {
	statement := w.answer.Statement
	for _, entry := range slices.Backward(entries) {
		if entry.Sequence < w.firstSequence {
			break
		}
		if len(entry.Outcomes) == 0 {
			continue
		}
		w.size += codec.ComputeUvarintSize(statement.Sent.Count-entry.Sequence) +
			codec.ComputeUvarintSize(uint64(len(entry.Outcomes))) + len(entry.Outcomes)
		// The last byte is reserved for a two-byte rejection count.
		if w.size >= w.maxSize {
			return false
		}
		statement.Rejections = append(statement.Rejections, ledger.Rejection{Sequence: entry.Sequence, Outcomes: entry.Outcomes})
	}
	return true
}

func (s *segment) computeEntrySize(index int) int {
	var buffer [64]byte
	if len(s.sent) > 0 {
		return len(s.sent[index].AppendTo(buffer[:0]))
	}
	return len(s.received[index].AppendTo(buffer[:0]))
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
			fits := w.size <= w.maxSize
			w.size -= part.computeEntrySize(index)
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
