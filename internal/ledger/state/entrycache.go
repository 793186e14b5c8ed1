package state

import (
	"sync"

	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	maxEntryCacheBytes = 32 << 20
	// These approximate the memory of a cached segment and of its entries.
	segmentBytes, sentEntryBytes, receivedEntryBytes = 256, 192, 48
)

// EntryCache keeps the entries that pages took from committed blocks, so that another answer does not read those
// blocks again. Its size does not depend on theirs. The zero value is empty, and it is safe for concurrent use.
type EntryCache struct {
	mutex    sync.Mutex
	segments map[segmentID]*segment // immutable values
	order    []segmentID            // oldest first
	size     int
}

type segmentID struct {
	height uint64
	key    ledger.ChainKey
}

// cachedSource is a BlockSource for which AnswerBatch consults cache first. The zero value has no cache.
type cachedSource struct {
	BlockSource
	cache     *EntryCache
	isFilling bool
}

// NewReadingSource returns a source for AnswerBatch that reads blocks only for entries that c lacks.
func (c *EntryCache) NewReadingSource(blocks BlockSource) BlockSource {
	return cachedSource{BlockSource: blocks, cache: c}
}

// NewFillingSource is NewReadingSource, and adds those entries to c. It is not for a View, whose block may be dropped.
func (c *EntryCache) NewFillingSource(blocks BlockSource) BlockSource {
	return cachedSource{BlockSource: blocks, cache: c, isFilling: true}
}

func (s cachedSource) getSegment(height uint64, key ledger.ChainKey) *segment {
	if s.cache == nil {
		return nil
	}
	s.cache.mutex.Lock()
	defer s.cache.mutex.Unlock()
	return s.cache.segments[segmentID{height, key}]
}

func (s cachedSource) addSegment(key ledger.ChainKey, added *segment) {
	if s.isFilling {
		s.cache.addSegment(segmentID{added.height, key}, added)
	}
}

// addSegment evicts the oldest segments, but never those of the latest page.
func (c *EntryCache) addSegment(id segmentID, added *segment) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.segments[id] != nil {
		return
	}
	if c.segments == nil {
		c.segments = make(map[segmentID]*segment)
	}
	c.segments[id] = added
	c.order = append(c.order, id)
	c.size += added.estimateSize()
	for c.size > maxEntryCacheBytes && len(c.order) > minBatchReads {
		c.size -= c.segments[c.order[0]].estimateSize()
		delete(c.segments, c.order[0])
		c.order = c.order[1:]
	}
}

func (s *segment) estimateSize() int {
	size := segmentBytes + len(s.received)*receivedEntryBytes
	for index := range s.sent {
		size += sentEntryBytes + len(s.sent[index].Transaction) + len(s.sent[index].Outcomes)
	}
	return size
}
