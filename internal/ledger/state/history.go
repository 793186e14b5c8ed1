package state

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Bounds on the history that one call of AnswerBatch or LoadPages reads. Only a block that is decoded counts for the batch.
const (
	maxBatchReads     = 96
	maxBatchReadBytes = 128 << 20
	// minBatchReads is allowed whatever the block size, so that one page always completes.
	minBatchReads = 2 * ledger.AccumulatorInterval
	// maxPageReads ends a page early, so that one query cannot use the whole bound.
	maxPageReads = 16
	// maxChainWalks bounds the hashing of a batch by a multiple of the bytes that it reads. Many carriers may page one payer.
	maxChainWalks = 32
	// maxHintSize exceeds the outcome summary of any transaction in a phone's packet. A longer one is left out if it does not fit.
	maxHintSize = 256
)

// walk collects one page by following the links of a hash chain from newer to older blocks.
type walk struct {
	key      ledger.ChainKey
	position ledger.Checkpoint // the entries from position.Count on were visited
	// size and maxSize count the bytes of the entries.
	size, maxSize int
	// submission is nil if the account's owner asked.
	submission *ledger.Request
	// minSequence is reply.minSequence.
	minSequence uint64
	// rank counts the walks of the same chain that were planned earlier.
	rank int
	// firstIndex is the oldest entry that the page may hold.
	firstIndex uint64
	// knownCount is the number of entries that the reader has. The walk need not pass them.
	knownCount uint64
	// hasKnownStart is set if the reader also has their accumulator, so that the walk needs no stored one.
	hasKnownStart bool
	// maxLongSize, unless it is 0, is the room for a page of one entry, which then has two parts.
	maxLongSize int
	segments    []segment // newest first
	page        *ledger.Page
	// isWaiting is set while historyReader.waiting has the walk, and lacksBlock if an unavailable block has ended it.
	isWaiting, lacksBlock bool
}

// historyReader runs the walks of one batch. Walks that wait for the same block
// share one read and one scan of it.
type historyReader struct {
	source                PageSource
	fillsCache            bool
	protocol              *chain.Protocol
	lastHeight            uint64
	lastBody, lastResults []byte
	waiting               map[uint64][]*walk // by the height that they read next
	walks                 []*walk
	walkCounts            map[ledger.ChainKey]int
	readCount, readBytes  int
}

func newHistoryReader(protocol *chain.Protocol, lastHeight uint64, lastBody, lastResults []byte) *historyReader {
	return &historyReader{
		protocol: protocol, lastHeight: lastHeight, lastBody: lastBody, lastResults: lastResults,
		waiting: map[uint64][]*walk{}, walkCounts: map[ledger.ChainKey]int{},
	}
}

// planWalk schedules next for the page that ends at end, or at head, the end of the chain, if end.Count is 0.
// next.maxSize is the room for the whole page, and next.maxLongSize what a second part adds to it.
func (r *historyReader) planWalk(next *walk, head, end ledger.Checkpoint) {
	if next.position = end; end.Count == 0 {
		next.position = head
	}
	// Page.Start encodes no longer than position; the entry count may take one more byte.
	next.maxSize -= len((&ledger.Page{Start: next.position}).AppendTo(nil, nil)) + 1
	if next.maxLongSize > 0 {
		next.maxLongSize += next.maxSize
	}
	if head.Count > 0 && end.Count <= head.Count && end.Height <= head.Height && next.maxSize > 0 && r.walkCounts[next.key] < maxChainWalks {
		next.rank = r.walkCounts[next.key]
		r.walkCounts[next.key]++
		r.walks = append(r.walks, next)
		r.enqueueWalk(next)
	}
}

func (r *historyReader) enqueueWalk(next *walk) {
	r.waiting[next.position.Height], next.isWaiting = append(r.waiting[next.position.Height], next), true
}

// completeWalks advances the walks until the reads reach the batch's bounds, divided by divisor. Each chain gets its
// shortest page before any gets a second one, and each walk gets its shortest page before any gets a longer one.
// LoadPages ends with the shortest pages once longer ones would evict them.
func (r *historyReader) completeWalks(divisor int) {
	slices.SortStableFunc(r.walks, func(a, b *walk) int { return a.rank - b.rank })
	minReadCount := r.readCount + minBatchReads/divisor
	hasRoom := func() bool { return !r.fillsCache || r.source.Cache.hasRoom(r.lastHeight) }
	hasRoom() // The count starts again with a new height.
	canAdvance := func(current *walk) bool {
		hasBudget := r.readCount < minReadCount || r.readCount < maxBatchReads/divisor && r.readBytes < maxBatchReadBytes/divisor
		return hasBudget && current.isWaiting
	}
	for _, current := range r.walks {
		for !current.hasPage() && canAdvance(current) {
			r.advanceWalks(current.position.Height)
		}
	}
	for _, current := range r.walks {
		for canAdvance(current) && hasRoom() {
			r.advanceWalks(current.position.Height)
		}
	}
	if !hasRoom() {
		for _, current := range r.walks {
			current.isWaiting = current.isWaiting && !current.hasPage()
		}
	}
}

// discardWalks keeps only the count of the reads.
func (r *historyReader) discardWalks() {
	r.walks = nil
	clear(r.waiting)
	clear(r.walkCounts)
}

func (r *historyReader) buildPages() {
	for _, current := range r.walks {
		current.page = current.buildPage()
	}
}

// hasPage reports whether the walk has reached a position at which a page can start.
func (w *walk) hasPage() bool {
	return slices.ContainsFunc(w.segments, func(visited segment) bool { return visited.start.HasAccumulator })
}

// advanceWalks moves every walk that waits for height past that block. A walk
// ends if the block is unavailable; the phone then asks again.
func (r *historyReader) advanceWalks(height uint64) {
	walks := r.waiting[height]
	delete(r.waiting, height)
	advanceWalk := func(current *walk, loaded *segment) {
		current.isWaiting, current.lacksBlock = false, loaded == nil
		if loaded != nil && current.consumeSegment(*loaded) && current.position.Height < height {
			r.enqueueWalk(current)
		}
	}
	var missingKeys []ledger.ChainKey
	var remaining []*walk
	for _, current := range walks {
		if found := r.findSegment(height, current.key); found != nil {
			advanceWalk(current, found)
		} else {
			missingKeys, remaining = append(missingKeys, current.key), append(remaining, current)
		}
	}
	if len(remaining) > 0 {
		segments, _ := r.readSegments(height, missingKeys) // After an error it has none.
		for _, current := range remaining {
			advanceWalk(current, segments[current.key])
		}
	}
}

// consumeSegment takes the entries before the walk's position and reports
// whether the walk needs the next older segment.
func (w *walk) consumeSegment(blockSegment segment) bool {
	count := w.position.Count - blockSegment.start.Count
	if w.position.Count <= blockSegment.start.Count || count > blockSegment.countEntries() {
		return false // Query.End named the wrong height
	}
	index := int(count)
	for index > 0 && (index%checkpointInterval != 0 || index == int(count) || w.size <= w.maxSize) {
		index--
		if len(blockSegment.sent) > 0 {
			w.limitRange(&blockSegment.sent[index], blockSegment.start.Count+uint64(index))
		}
		entrySize := w.computeEntrySize(&blockSegment, index)
		if w.size == 0 && entrySize <= w.maxLongSize {
			w.maxSize = max(w.maxSize, entrySize)
		}
		w.size += entrySize
	}
	blockSegment = blockSegment.sliceEntries(index, int(count))
	w.position = blockSegment.start.Checkpoint
	w.segments = append(w.segments, blockSegment)
	isComplete := w.size >= w.maxSize || len(w.segments) >= maxPageReads || w.firstIndex > 0 || w.position.Count <= w.knownCount
	return w.position.Count > 0 && (!isComplete || !blockSegment.start.HasAccumulator && !w.hasKnownStart)
}

// listUnknown returns the received entries from knownCount on, or nil if the walk has not reached the first.
func (w *walk) listUnknown() (entries []ledger.ReceivedEntry) {
	if w.position.Count > w.knownCount {
		return nil
	}
	for _, blockSegment := range slices.Backward(w.segments) {
		entries = append(entries, blockSegment.received...)
	}
	return entries[w.knownCount-w.position.Count:]
}

// limitRange keeps a submission from seeing entries before its own. No submitted transaction can precede an entry whose
// sequence number is ledger.WindowSize lower. The newest such entry proves that one has not executed, so a page has it,
// unless only the submission's cursor says that it is the newest.
func (w *walk) limitRange(entry *ledger.SentEntry, chainIndex uint64) {
	switch isAtCursor := w.size == 0; {
	case w.submission == nil:
	case entry.IsFormat1 || isAtCursor && entry.Sequence+ledger.WindowSize < w.minSequence:
		w.firstIndex = max(w.firstIndex, chainIndex+1)
	case entry.Sequence == w.minSequence || entry.Sequence+ledger.WindowSize <= w.minSequence:
		w.firstIndex = max(w.firstIndex, chainIndex)
	}
}

// restrictEntry returns what the reader may see of an entry. Segments are shared between walks.
func (w *walk) restrictEntry(entry ledger.SentEntry) ledger.SentEntry {
	if w.submission != nil {
		return discloseEntry(w.submission, entry)
	}
	if entry.RowsDigest != (chain.Hash{}) && len(entry.AppendTo(nil, nil)) > max(w.maxSize, w.maxLongSize) {
		entry.Transaction = nil
	}
	if !entry.IsFormat1 && len(entry.Outcomes) > maxHintSize && len(entry.AppendTo(nil, nil)) > max(w.maxSize, w.maxLongSize) {
		entry.Outcomes = nil
	}
	return entry
}

func (w *walk) computeEntrySize(blockSegment *segment, index int) int {
	var buffer [128]byte
	if len(blockSegment.sent) == 0 {
		return len(blockSegment.received[index].AppendTo(buffer[:0]))
	}
	var known []ledger.Transaction
	if w.submission != nil {
		known = w.submission.Submission.Transactions
	}
	entry := w.restrictEntry(blockSegment.sent[index])
	return len(entry.AppendTo(buffer[:0], known))
}

// buildPage starts at the oldest stored accumulator that the walk reached, and
// hashes entries into Page.Start until the remainder fits. It returns nil if no entry remains.
func (w *walk) buildPage() *ledger.Page {
	var page *ledger.Page
	var firstHeight uint64
	for _, blockSegment := range slices.Backward(w.segments) {
		if page == nil && blockSegment.start.HasAccumulator {
			page = &ledger.Page{Start: blockSegment.start.Checkpoint}
		}
		for index := range int(blockSegment.countEntries()) {
			fits := w.size <= w.maxSize && blockSegment.start.Count+uint64(index) >= w.firstIndex
			w.size -= w.computeEntrySize(&blockSegment, index)
			switch isSent := len(blockSegment.sent) > 0; {
			case page == nil:
			case fits && isSent:
				firstHeight = cmp.Or(firstHeight, blockSegment.height)
				page.Sent = append(page.Sent, w.restrictEntry(blockSegment.sent[index]))
			case fits:
				page.Received = append(page.Received, blockSegment.received[index])
			case isSent:
				page.Start.AppendSent(&blockSegment.sent[index], blockSegment.height)
			default:
				page.Start.AppendReceived(&blockSegment.received[index])
			}
		}
	}
	if page == nil || len(page.Sent)+len(page.Received) == 0 {
		return nil
	}
	if w.mayEndBeforeRangeLimit(page) {
		page.Start.AppendSent(&page.Sent[0], firstHeight)
		page.Sent = page.Sent[1:]
	}
	return page
}

// mayEndBeforeRangeLimit reports whether the entry before a submission's page may be the one that limits its range.
// limitRange would refuse that entry at the next cursor, so the page must leave its own oldest entry to the next one.
func (w *walk) mayEndBeforeRangeLimit(page *ledger.Page) bool {
	start := page.Start.Count
	return w.submission != nil && len(page.Sent) > 1 && (start == w.firstIndex+1 || start == w.position.Count && start > w.firstIndex)
}
