package blocksync

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
)

const (
	// maxBackfillRequests leaves most of the downlink to the current block and the mix.
	maxBackfillRequests = 4
	backfillWindow      = 4 // blocks
	// maxSearchedSegments bounds the indexes that one Poll reads.
	maxSearchedSegments = 8
	// maxBackfillFailures is how often all peers may fail to supply a block before it yields to the later ones.
	maxBackfillFailures = 2
	// maxUnavailableBlocks in a row suggest that the peers lack the whole segment.
	maxUnavailableBlocks = 16
	// backfillRetrySlots separates the end of a search from the retry of the blocks that it skipped.
	backfillRetrySlots = 6
)

// backfill is the search for the blocks below the last one that the block log lacks.
type backfill struct {
	// missing holds the heights to fetch, and backfillFrom is where the search for more continues, or 0.
	missing      []uint64
	backfillFrom uint64
	// needsSegment selects the segments to complete. If it is nil, all are.
	needsSegment func(start uint64) bool

	// retryFrom is the lowest height that no peer supplied, or 0. It is searched again at retryAt.
	retryFrom uint64
	retryAt   time.Time
	// unavailableCount is the number of consecutive blocks of this search that no peer supplied.
	unavailableCount int
	// lackingPeers have said that they lack an earlier block, so they are asked for the next one only if the others
	// fail. No other failure counts, since a faulty source can cause those of honest ones.
	lackingPeers chain.Bitmap
}

// SetBackfillFilter restricts the backfill to the segments for which needsSegment reports true.
func (c *Client) SetBackfillFilter(needsSegment func(start uint64) bool) {
	c.needsSegment = needsSegment
}

func (c *Client) needsBlock(height uint64) bool {
	return c.needsSegment == nil || c.needsSegment(store.GetSegmentStart(height))
}

// IsBackfilling reports whether needed blocks below the last one may be missing from the disk.
func (c *Client) IsBackfilling() bool {
	return len(c.missing) > 0 || c.backfillFrom > 0 || c.retryFrom > 0
}

// ReportCorruptBlock has the stored block of height fetched again, and reports whether that was not yet planned.
func (c *Client) ReportCorruptBlock(height uint64) bool {
	isNew := height <= c.height && len(c.missing) < 2*backfillWindow && !slices.Contains(c.missing, height)
	if isNew {
		c.missing = append(c.missing, height)
	}
	return isNew
}

// RepeatBackfill has the block log searched again from height on, after the current search.
func (c *Client) RepeatBackfill(height uint64) {
	if c.retryFrom == 0 || height < c.retryFrom {
		c.retryFrom = height
	}
}

// findMissingBlocks refills the backfill queue from the block log's gaps.
func (c *Client) findMissingBlocks() error {
	c.missing = slices.DeleteFunc(c.missing, func(height uint64) bool { return !c.needsBlock(height) })
	c.skipUnavailableBlocks()
	if c.backfillFrom == 0 && c.retryFrom > 0 && c.config.HasReached(c.retryAt) {
		c.backfillFrom, c.retryFrom, c.unavailableCount = c.retryFrom, 0, 0
	}
	for count := 0; c.backfillFrom > 0 && len(c.missing) < backfillWindow && count < maxSearchedSegments; {
		last := min(store.GetSegmentStart(c.backfillFrom)+store.HeightsPerSegment-1, c.height)
		if c.backfillFrom <= last && c.needsBlock(last) {
			count++
			limit := backfillWindow - len(c.missing)
			found, err := c.config.Blocks.FindMissing(c.backfillFrom, last, limit)
			if err != nil {
				return err
			}
			if len(found) == limit {
				last = found[limit-1]
			}
			isQueued := func(height uint64) bool { return slices.Contains(c.missing, height) }
			c.missing = append(c.missing, slices.DeleteFunc(found, isQueued)...)
		}
		c.backfillFrom = last + 1
		if c.backfillFrom > c.height {
			c.backfillFrom = 0
			c.retryAt = c.config.GetTime().Add(backfillRetrySlots * c.roster.Parameters.BlockInterval)
		}
	}
	return nil
}

// skipUnavailableBlocks lets the search pass the blocks that no peer supplies. After a long run of them it
// jumps ahead in the segment, by a random distance so that every block is tried in some search.
func (c *Client) skipUnavailableBlocks() {
	for _, d := range c.downloads {
		index := slices.Index(c.missing, d.id.Number)
		isBlockingOthers := c.backfillFrom > 0 || c.retryFrom > 0
		if !c.isBackfill(d.id) || index < 0 || d.exhaustedCount < maxBackfillFailures || !isBlockingOthers {
			continue
		}
		c.config.CountEvent("backfill skipped a block")
		c.missing = slices.Delete(c.missing, index, index+1)
		c.RepeatBackfill(d.id.Number)
		c.unavailableCount++
		nextSegment := store.GetSegmentStart(d.id.Number) + store.HeightsPerSegment
		if c.unavailableCount > maxUnavailableBlocks && c.backfillFrom > d.id.Number && c.backfillFrom < nextSegment {
			c.backfillFrom += 1 + c.config.Random.Uint64N(nextSegment-c.backfillFrom)
		}
	}
}

// skipSegment ends the search of a segment that cannot be written, until RepeatBackfill is called.
func (c *Client) skipSegment(start uint64) {
	c.config.CountEvent("backfill skipped an unwritable segment")
	c.missing = slices.DeleteFunc(c.missing, func(height uint64) bool { return store.GetSegmentStart(height) == start })
	if c.backfillFrom > 0 && store.GetSegmentStart(c.backfillFrom) == start {
		c.backfillFrom = start + store.HeightsPerSegment
	}
}

func (c *Client) listBackfillDownloads() (needed []*download) {
	for _, height := range c.missing {
		id := protocol.ObjectID{Kind: protocol.ObjectBlock, Number: height}
		d := c.getBlockDownload(id)
		if c.findDownload(id) == nil {
			d.rejected, d.lacking = c.lackingPeers, c.lackingPeers
		}
		needed = append(needed, d)
	}
	return needed
}

// recordBackfillSources learns from a complete download which peers hold old blocks.
func (c *Client) recordBackfillSources(d *download) {
	if c.isBackfill(d.id) {
		c.unavailableCount, c.lackingPeers = 0, d.lacking.Intersect(d.rejected)
	}
}
