package blocksync

import (
	"errors"
	"slices"

	"github.com/bilvana/mixledger/internal/storage/store"
)

// restoreTransition stores the first transition that the roster history lacks, if the block log holds its block. No peer
// may have another copy, and peers cannot verify a snapshot without it. The log is searched once for each epoch.
func (c *Client) restoreTransition() (isRestored bool, err error) {
	epoch := c.config.Rosters.GetEpoch()
	if epoch < c.unsearchedEpoch || !c.config.IsDue(c.config.GetTime()) {
		return false, nil
	}
	c.unsearchedEpoch = epoch + 1
	block, err := c.findBlockAfterEpoch(epoch)
	if block == nil || block.Actions.Change == nil {
		return false, err
	}
	err = c.installTransition(block.Proof, block.Actions.Change.Change.Append(nil))
	if errors.Is(err, errInvalidContent) {
		return false, nil // The block holds a later change.
	}
	c.config.CountEvent("transition restored")
	return true, err
}

// findBlockAfterEpoch returns the lowest intact block whose header names a roster after epoch, or nil. The binary search
// starts at the last block, so it reads only that one if the roster history is complete.
func (c *Client) findBlockAfterEpoch(epoch uint32) (lowest *Block, err error) {
	starts, err := c.config.Blocks.ListSegments()
	if len(starts) == 0 {
		return nil, err
	}
	low, high := max(1, starts[0]), c.config.Blocks.GetLastHeight()
	for middle := high; low <= high; middle = (low + high) / 2 {
		block := c.findLastIntactBlock(starts, low, middle)
		if block != nil && block.Proof.Header.RosterEpoch > epoch {
			lowest, high = block, block.Record.Height-1
		} else {
			low = middle + 1
		}
	}
	return lowest, nil
}

// findLastIntactBlock returns the highest readable block from first to last, or nil. first must be positive. It reads
// only the segments in starts, since a snapshot can have skipped millions of heights.
func (c *Client) findLastIntactBlock(starts []uint64, first, last uint64) *Block {
	for _, start := range slices.Backward(starts) {
		for height := min(last, start+store.HeightsPerSegment-1); height >= max(first, start); height-- {
			if record, err := c.config.Blocks.Read(height); err == nil {
				if block, err := ParseRecord(record); err == nil {
					return block
				}
			}
		}
	}
	return nil
}
