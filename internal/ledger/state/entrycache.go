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

// EntryCache keeps the entries that State.LoadPages has taken from committed blocks, so that an answer need not read those
// blocks. Its size does not depend on theirs. The zero value is empty, and it is safe for concurrent use.
type EntryCache struct {
	mutex    sync.Mutex
	segments map[segmentID]*segment // immutable values
	order    []segmentID            // oldest first
	size     int
	// addedSize counts the bytes that were added while the state had addedHeight.
	addedSize   int
	addedHeight uint64
}

type segmentID struct {
	height uint64
	key    ledger.ChainKey
}

// getSegment returns nil if c is nil or lacks id.
func (c *EntryCache) getSegment(id segmentID) *segment {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.segments[id]
}

// hasRoom reports whether less than half of c was filled while the state had height. Those entries await their answers,
// and each page fails if its first is evicted.
func (c *EntryCache) hasRoom(height uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if height != c.addedHeight {
		c.addedSize, c.addedHeight = 0, height
	}
	return c.addedSize < maxEntryCacheBytes/2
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
	c.size, c.addedSize = c.size+added.estimateSize(), c.addedSize+added.estimateSize()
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
