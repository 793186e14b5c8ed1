package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/consensus/dissemination"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// maxUploadTime is how long the largest block occupies the relays' uplinks. The mix needs the rest of the slot.
	maxUploadTime = 5200 * time.Millisecond
	// A block should have its prevote quorum by quorumDeadlinePercent of its slot, so that the next one starts on time.
	quorumDeadlinePercent = 80
	// minMeasuredSize is the smallest body whose time depends mainly on its size.
	minMeasuredSize = 2 << 20
	// minBlockBudget admits the largest transaction from any sender.
	minBlockBudget = 4 * protocol.MaxHandoffSize
	// fullRedundancyBlocks is how long after a repair a proposer lets a third of its relays fail.
	fullRedundancyBlocks = 18
	// proofBlocks is how long after a corrupt stripe a validator asks proposers for Merkle paths.
	proofBlocks = 360
	// A validator that has lost many shards asks for pacing for minPacingBlocks, and for four times as long, up to
	// maxPacingBlocks, whenever that happens again soon afterwards.
	minPacingBlocks, maxPacingBlocks = 3, 8640
)

// streamHistory adapts the size, the ranges and the redundancy of a block to earlier ones.
type streamHistory struct {
	*tip
	// failedCount counts the earlier rounds of this height that sent shards.
	failedCount int
	// Until these heights, this validator plans the most spare shards, and asks for Merkle paths and for pacing.
	fullRedundancyUntil, proofsUntil, pacingUntil uint64
	pacingBlocks                                  uint64
	// loads describes the latest block that this validator has received as shards.
	loads accountLoads
	// sustainableSizes holds, for the last two blocks, the size that would just have met the deadline, or 0 if unknown.
	sustainableSizes [2]int64
}

func (h *streamHistory) enterHeight(t *tip)   { h.tip, h.failedCount = t, 0 }
func (h *streamHistory) recordFailure()       { h.failedCount++ }
func (h *streamHistory) recordRepair()        { h.fullRedundancyUntil = h.height + fullRedundancyBlocks }
func (h *streamHistory) recordCorruption()    { h.proofsUntil = h.height + proofBlocks }
func (h *streamHistory) requiresProofs() bool { return h.height <= h.proofsUntil }
func (h *streamHistory) requiresPacing() bool { return h.height <= h.pacingUntil }

// recordOverflow notes that the shards may have arrived faster than this validator could take them.
func (h *streamHistory) recordOverflow() {
	if h.requiresPacing() {
		return
	}
	if h.height > h.pacingUntil+fullRedundancyBlocks {
		h.pacingBlocks = 0
	}
	h.pacingBlocks = min(max(4*h.pacingBlocks, minPacingBlocks), maxPacingBlocks)
	h.pacingUntil = h.height + h.pacingBlocks
}

func (h *streamHistory) needsFullRedundancy() bool {
	return h.failedCount > 1 || h.height <= h.fullRedundancyUntil
}

// getBlockBudget returns the largest body for the relays of plan. It halves with every second stream that has
// failed at this height, in case size is the cause. A late height has the full budget, or a backlog would grow.
func (h *streamHistory) getBlockBudget(plan *protocol.Plan) int {
	budget := int64(dissemination.ComputeThroughput(plan)) * maxUploadTime.Milliseconds() / 1000
	// One faulty proposer can delay only one of the two blocks.
	if sizes := h.sustainableSizes; min(sizes[0], sizes[1]) > 0 {
		budget = min(budget, max(sizes[0], sizes[1], budget/4))
	}
	return int(min(max(budget>>(h.failedCount/2), minBlockBudget), int64(h.parameters.MaxBlockBytes)))
}

// recordBlock notes that a body of size bytes took from handoffAt to quorumAt, which count from its slot's start.
// earliestHandoffAt is when its hand-off would have been on time. Cores, and not uplinks, may be what limits a block.
func (h *streamHistory) recordBlock(size int, earliestHandoffAt, handoffAt, quorumAt time.Duration) {
	h.sustainableSizes = [2]int64{0, h.sustainableSizes[0]}
	available := h.parameters.BlockInterval*quorumDeadlinePercent/100 - earliestHandoffAt
	if size >= minMeasuredSize && quorumAt > handoffAt {
		h.sustainableSizes[0] = max(1, int64(float64(size)*float64(available)/float64(quorumAt-handoffAt)))
	}
}
