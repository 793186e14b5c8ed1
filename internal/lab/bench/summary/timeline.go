package summary

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// Slot is one line of the timeline: the payments offered, the resources used and the blocks
// committed in one block interval.
type Slot struct {
	StartMs int64 `json:"start_ms"`
	Group
	Usage
	Blocks []Block `json:"blocks"`
}

// Block summarizes the validators' observations of one height.
type Block struct {
	Height uint64 `json:"height"`
	// ProposedMs and CommittedMs are medians over the validators.
	ProposedMs  int64 `json:"proposed_ms"`
	CommittedMs int64 `json:"committed_ms"`
	// Metrics holds the spread over validators of each status field that is not always 0.
	Metrics map[string]Spread `json:"metrics"`
}

// SummarizeBlocks returns the observed blocks in order of height.
func SummarizeBlocks(observations []record.Observation) []Block {
	byHeight := map[uint64][]record.Observation{}
	for _, observation := range observations {
		byHeight[observation.Height] = append(byHeight[observation.Height], observation)
	}
	var blocks []Block
	for _, height := range slices.Sorted(maps.Keys(byHeight)) {
		var proposals, commits []float64
		metrics := map[string][]float64{}
		for _, observation := range byHeight[height] {
			proposals = append(proposals, float64(observation.ProposedMs))
			commits = append(commits, float64(observation.CommittedMs))
			for name, value := range observation.Metrics {
				metrics[name] = append(metrics[name], value)
			}
		}
		block := Block{height, int64(computeSpread(proposals).P50), int64(computeSpread(commits).P50), map[string]Spread{}}
		for name, values := range metrics {
			if spread := computeSpread(values); spread != (Spread{}) {
				block.Metrics[name] = spread
			}
		}
		blocks = append(blocks, block)
	}
	return blocks
}

// measureBlockInterval covers the blocks committed after the start of the load.
func measureBlockInterval(blocks []Block) Spread {
	var intervals []float64
	for i := 1; i < len(blocks); i++ {
		if previous, block := blocks[i-1], blocks[i]; block.CommittedMs >= 0 {
			intervals = append(intervals, float64(block.CommittedMs-previous.CommittedMs)/float64(block.Height-previous.Height))
		}
	}
	return computeSpread(intervals)
}

// measureStages covers the blocks committed after the start of the load. For a stage that only the
// proposer performs, the median is 0 and the proposer's time is the maximum.
func measureStages(blocks []Block) map[string]Spread {
	times := map[string][]float64{}
	for _, block := range blocks {
		for path, spread := range block.Metrics {
			name, isStage := strings.CutPrefix(path, "replica.stages.")
			if name, isTime := strings.CutSuffix(name, "_ms"); isStage && isTime && block.CommittedMs >= 0 {
				times[name] = append(times[name], cmp.Or(spread.P50, spread.Max))
			}
		}
	}
	stages := map[string]Spread{}
	for name, values := range times {
		stages[name] = computeSpread(values)
	}
	return stages
}

// BuildTimeline returns one Slot for each block interval from the start of the load.
func BuildTimeline(input Input) []Slot {
	resources, slotMs := newResourceTable(input.Samples), input.SlotMs
	endMs := resources.endMs
	if count := len(input.Payments); count > 0 {
		endMs = max(endMs, input.Payments[count-1].OfferedMs+1)
	}
	var slots []Slot
	for startMs := int64(0); startMs < endMs; startMs += slotMs {
		slot := Slot{
			StartMs: startMs,
			Group:   summarizeGroup(selectWindow(input.Payments, startMs, startMs+slotMs), includeAll),
			Usage:   resources.measureWindow(startMs, min(startMs+slotMs, resources.endMs)),
		}
		for _, block := range input.Blocks {
			if block.CommittedMs >= startMs && block.CommittedMs < startMs+slotMs {
				slot.Blocks = append(slot.Blocks, block)
			}
		}
		slots = append(slots, slot)
	}
	return slots
}
