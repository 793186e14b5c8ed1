package summary

import (
	"fmt"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

// haltSlotCount is the number of slots without a block from which the chain counts as halted.
const haltSlotCount = 3

// Halt describes a period without blocks, and the recovery from it.
type Halt struct {
	// LastBlockMs is the last observed commit before the halt.
	LastBlockMs int64 `json:"last_block_ms"`
	// HealedMs is when the last fault was undone during the halt, or LastBlockMs if none was.
	HealedMs int64 `json:"healed_ms"`
	// FirstBlockMs is the time from HealedMs to the next commit, or nil without one. A block that another follows within
	// one sample is not observed, and the time is then that of the latter.
	FirstBlockMs *int64 `json:"first_block_after_healing_ms"`
	// FurtherBlockCount is the number of blocks after the first one until every payment that was offered before it had an
	// outcome, or nil if one never had.
	FurtherBlockCount *uint64 `json:"further_blocks_until_outcomes"`
}

func (h Halt) String() string {
	text := fmt.Sprintf("halt after %.0f s, healed at %.0f s: ", float64(h.LastBlockMs)/1000, float64(h.HealedMs)/1000)
	if h.FirstBlockMs == nil {
		return text + "no further block"
	}
	text += fmt.Sprintf("first block %.1f s later, ", float64(*h.FirstBlockMs)/1000)
	if h.FurtherBlockCount == nil {
		return text + "and some payments never had an outcome"
	}
	return text + fmt.Sprintf("every outcome within %d more blocks", *h.FurtherBlockCount)
}

func (input *Input) summarizeHalts() []Halt {
	halts := []Halt{}
	for index, block := range input.Blocks {
		later, endMs := input.Blocks[index+1:], block.CommittedMs
		if len(later) > 0 {
			endMs = later[0].CommittedMs
		} else if len(input.Samples) > 0 {
			endMs = input.Samples[len(input.Samples)-1].TimeMs
		}
		if endMs-block.CommittedMs <= haltSlotCount*input.SlotMs {
			continue
		}
		halt := Halt{LastBlockMs: block.CommittedMs, HealedMs: block.CommittedMs}
		for _, fault := range input.Scenario.Faults {
			if undoneMs := fault.ComputeEnd().Milliseconds(); fault.Duration > 0 && undoneMs <= endMs {
				halt.HealedMs = max(halt.HealedMs, undoneMs)
			}
		}
		if len(later) > 0 {
			halt.FirstBlockMs = new(endMs - halt.HealedMs)
			if height, hasOutcomes := input.findLastOutcomeHeight(endMs, later); hasOutcomes {
				halt.FurtherBlockCount = new(height - input.findHaltHeight(block, later[0]) - 1)
			}
		}
		halts = append(halts, halt)
	}
	return halts
}

// findLastOutcomeHeight returns the last of blocks, or else the first, that was proposed before the last outcome of the
// payments offered before endMs. It reports whether all of those have one.
func (input *Input) findLastOutcomeHeight(endMs int64, blocks []Block) (height uint64, hasOutcomes bool) {
	var lastOutcomeMs int64
	for _, payment := range selectWindow(input.Payments, 0, endMs) {
		if payment.FinalMs == nil {
			return 0, false
		}
		lastOutcomeMs = max(lastOutcomeMs, *payment.FinalMs)
	}
	height = blocks[0].Height
	for _, block := range blocks {
		if block.ProposedMs <= lastOutcomeMs {
			height = block.Height
		}
	}
	return height, true
}

// findHaltHeight returns the last block before the halt between two observed ones.
func (input *Input) findHaltHeight(before, after Block) uint64 {
	height := before.Height
	for _, saved := range input.SavedBlocks {
		if saved.Height < after.Height && saved.ProposedMs <= before.CommittedMs+haltSlotCount*input.SlotMs {
			height = max(height, saved.Height)
		}
	}
	return height
}

// summarizeOutsideHalts omits the payments offered from beforeFaultMs before each fault of at least a third of the
// validators until its backlog is gone, which is when 99% of those offered during the fault have an outcome. The scenario
// selects the faults, so a halt with another cause is not omitted. The result is zero without such a fault.
func (input *Input) summarizeOutsideHalts() Group {
	var omitted [][2]int64
	for _, fault := range input.Scenario.Faults {
		if fault.Action == scenario.ActionCrashPhones || 3*fault.Count < input.Scenario.Validators.Count {
			continue
		}
		atMs, endMs := fault.At.Duration().Milliseconds(), int64(math.MaxInt64)
		backlog := selectWindow(input.Payments, atMs, fault.ComputeEnd().Milliseconds())
		var outcomesMs []int64
		for _, payment := range backlog {
			if payment.FinalMs != nil {
				outcomesMs = append(outcomesMs, *payment.FinalMs)
			}
		}
		if clearedMs := computeLatency(outcomesMs, len(backlog)).P99; clearedMs != nil {
			endMs = *clearedMs
		}
		omitted = append(omitted, [2]int64{atMs - beforeFaultMs, endMs})
	}
	if len(omitted) == 0 {
		return Group{}
	}
	return summarizeGroup(input.Payments, func(payment *record.Payment) bool {
		return !slices.ContainsFunc(omitted, func(period [2]int64) bool {
			return period[0] <= payment.OfferedMs && payment.OfferedMs < period[1]
		})
	})
}
