package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// uploadTime is how long the largest proposal occupies the proposer's uplink, of which payloadPercent is body.
	uploadTime     = 4 * time.Second
	payloadPercent = 69
	// minBlockBudget admits the largest transaction from any sender.
	minBlockBudget = 4 * protocol.MaxHandoffSize
	// fullRedundancyBlocks is how long after a repair a proposer lets a third of its relays fail.
	fullRedundancyBlocks = 18
	// proofBlocks is how long after a corrupt stripe or a failed stream a validator asks proposers for Merkle paths.
	proofBlocks = 360
)

// streamHistory adapts the size and the redundancy of a stream to how earlier ones have failed.
type streamHistory struct {
	*tip
	// failedCount counts the earlier rounds of this height that sent stripes.
	failedCount int
	// Until these heights, this validator sends the most spare shards as proposer, and asks for Merkle paths.
	fullRedundancyUntil, proofsUntil uint64
}

func (h *streamHistory) enterHeight(t *tip) { h.tip, h.failedCount = t, 0 }
func (h *streamHistory) recordFailure()     { h.failedCount++ }
func (h *streamHistory) recordRepair()      { h.fullRedundancyUntil = h.height + fullRedundancyBlocks }
func (h *streamHistory) recordCorruption()  { h.proofsUntil = h.height + proofBlocks }

// requestProofs reports whether to ask the proposer for Merkle paths.
func (h *streamHistory) requestProofs() bool {
	if h.failedCount > 0 {
		h.recordCorruption()
	}
	return h.height <= h.proofsUntil
}

// selectCoding returns how this validator codes its own stream.
func (h *streamHistory) selectCoding() (hasFullRedundancy, allowsCompactStripes bool) {
	hasFullRedundancy = h.failedCount > 1 || h.height <= h.fullRedundancyUntil
	return hasFullRedundancy, !hasFullRedundancy && h.failedCount == 0
}

// getBlockBudget returns the largest body for an uplink of bitsPerSecond. It halves with every second stream
// that has failed at this height, in case size is the cause. A late height has the full budget, or a backlog would grow.
func (h *streamHistory) getBlockBudget(bitsPerSecond int64) int {
	budget := bitsPerSecond / 8 * int64(uploadTime/time.Second) * payloadPercent / 100
	return int(min(max(budget>>(h.failedCount/2), minBlockBudget), int64(h.parameters.MaxBlockBytes)))
}

func (h *streamHistory) getHandoffLimits(exits chain.Bitmap, proposerBitsPerSecond int64) mempool.Limits {
	return mempool.Limits{
		BlockBytes: h.getBlockBudget(proposerBitsPerSecond), UplinkBitsPerSecond: proposerBitsPerSecond, ExitCount: exits.Intersect(h.directory.Live).Count(),
	}
}
