package summary

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// tailPerMille is the share of the validators that finish a step before its tail.
const tailPerMille = 900

// stepDefinition names a step of a slot, and the status field that holds its end.
type stepDefinition struct {
	name, metric string
	// layer is the only one that performs the step, or 0.
	layer int
	// previous is the name of the step that it waits for. Without one it starts at the slot boundary.
	previous string
}

var stepDefinitions = []stepDefinition{
	{name: "first shard", metric: "replica.stages.first_shard_ms"},
	{name: "exits have the block", metric: "replica.stages.last_stripe_ms", layer: chain.LayerExit, previous: "first shard"},
	{name: "exits reply", metric: "mix.release_times.exit_ms", layer: chain.LayerExit, previous: "exits have the block"},
	{name: "middles reply", metric: "mix.release_times.middle_ms", layer: chain.LayerMiddle, previous: "exits reply"},
	{name: "executed", metric: "replica.stages.executed_ms", previous: "first shard"},
	{name: "prevote quorum", metric: "replica.stages.prevote_quorum_ms", previous: "first shard"},
	{name: "commit", metric: "replica.stages.commit_ms", previous: "prevote quorum"},
	{name: "entries reply", metric: "mix.release_times.entry_ms", layer: chain.LayerEntry, previous: "middles reply"},
}

// Breakdown shows where the time of the slots with full blocks goes.
type Breakdown struct {
	BlockCount int    `json:"block_count"`
	Steps      []Step `json:"steps"`
	// Slot is each layer's use of the whole slot. It is empty unless the run recorded activity.
	Slot []Utilization `json:"slot,omitempty"`
	// BeforeBoundary is the time from a payment's offer to the boundary of the slot in which it got its outcome, and
	// AfterBoundary the rest. Both cover the outcomes in the slots with full blocks.
	BeforeBoundary Percentiles `json:"before_boundary_ms"`
	AfterBoundary  Percentiles `json:"after_boundary_ms"`
}

// Percentiles summarizes the durations of single payments.
type Percentiles struct {
	P50 float64 `json:"p50"`
	P90 float64 `json:"p90"`
	P99 float64 `json:"p99"`
}

// computePercentiles sorts values.
func computePercentiles(values []float64) Percentiles {
	if len(values) == 0 {
		return Percentiles{}
	}
	slices.Sort(values)
	getValue := func(perMille int) float64 { return values[computeRankIndex(len(values), perMille)] }
	return Percentiles{getValue(500), getValue(900), getValue(990)}
}

// Step is one step of a slot. Its times are from the slot boundary, and medians over the blocks.
type Step struct {
	Name string `json:"name"`
	// HalfMs, MostMs and LastMs are when half, 90% and all of its validators had finished it.
	HalfMs float64 `json:"half_ms"`
	MostMs float64 `json:"most_ms"`
	LastMs float64 `json:"last_ms"`
	// Layers is each layer's use of the time from the previous step's MostMs to this one's.
	Layers []Utilization `json:"layers,omitempty"`
	Tail   Tail          `json:"tail"`
}

// Tail describes the validators that finished a step after its MostMs, over all blocks.
type Tail struct {
	LayerShares [chain.LayerCount]float64 `json:"layer_shares"`
	// RepeatShare is the part of the tail that the tenth of the validators make up which is in it most often.
	RepeatShare float64 `json:"repeat_share"`
	// Own is their use of the time from the start of the step until they finished it.
	Own Utilization `json:"own"`
	// CPURatio is their CPU time in the whole slot over the median of their layer.
	CPURatio float64 `json:"cpu_ratio"`
}

// slotObservation is one validator's part in a slot with a full block.
type slotObservation struct {
	validator, layer int
	startMs          float64
	metrics          map[string]float64
}

// getEndMs returns 0 if the validator did not perform the step.
func (o slotObservation) getEndMs(step stepDefinition) float64 {
	if step.layer != 0 && step.layer != o.layer {
		return 0
	}
	return o.metrics[step.metric]
}

// groupFullBlocks returns the observations of each full block after the start of the load.
func groupFullBlocks(observations []record.Observation) [][]slotObservation {
	largest := countLargestBlock(observations)
	blocks := map[uint64][]slotObservation{}
	for _, o := range observations {
		if o.CommittedMs >= 0 && o.Metrics["layer"] > 0 && countTransactions(o)/largest >= fullBlockShare {
			blocks[o.Height] = append(blocks[o.Height], slotObservation{
				validator: o.Validator, layer: int(o.Metrics["layer"]), startMs: float64(o.CommittedMs) - o.Metrics["replica.stages.commit_ms"],
				metrics: o.Metrics,
			})
		}
	}
	return slices.Collect(maps.Values(blocks))
}

// splitLatencies divides each latency at the last slot boundary before the outcome.
func splitLatencies(payments []record.Payment, blocks [][]slotObservation, slotMs int64) (before, after Percentiles) {
	isFullSlot := map[int64]bool{}
	for _, block := range blocks {
		isFullSlot[(int64(block[0].startMs)+slotMs/2)/slotMs] = true
	}
	var beforeMs, afterMs []float64
	for _, payment := range payments {
		if final := payment.FinalMs; final != nil && isFullSlot[*final/slotMs] {
			beforeMs, afterMs = append(beforeMs, float64(*final-*final%slotMs-payment.OfferedMs)), append(afterMs, float64(*final%slotMs))
		}
	}
	return computePercentiles(beforeMs), computePercentiles(afterMs)
}

// measureBreakdown covers the full blocks that were committed after the start of the load.
func (input Input) measureBreakdown() Breakdown {
	blocks, table, slotMs := groupFullBlocks(input.Observations), newActivityTable(input.Activities), input.SlotMs
	breakdown := Breakdown{BlockCount: len(blocks)}
	breakdown.BeforeBoundary, breakdown.AfterBoundary = splitLatencies(input.Payments, blocks, slotMs)
	// mostMs holds, for each step and block, when 90% had finished.
	mostMs := map[string][]float64{"": make([]float64, len(blocks))}
	for _, definition := range stepDefinitions {
		var halves, mosts, lasts []float64
		var layers [chain.LayerCount]utilizationSum
		tail := tailSum{counts: map[int]float64{}}
		mostMs[definition.name] = make([]float64, len(blocks))
		for index, block := range blocks {
			ends := listEndsMs(block, definition)
			if len(ends) == 0 {
				continue
			}
			startMs, most := mostMs[definition.previous][index], ends[computeRankIndex(len(ends), tailPerMille)]
			mostMs[definition.name][index] = most
			halves, mosts, lasts = append(halves, ends[computeRankIndex(len(ends), 500)]), append(mosts, most), append(lasts, ends[len(ends)-1])
			table.addLayers(&layers, block, startMs, most)
			tail.addBlock(table, block, definition, startMs, most, float64(slotMs))
		}
		breakdown.Steps = append(breakdown.Steps, Step{
			Name: definition.name, HalfMs: computeSpread(halves).P50, MostMs: computeSpread(mosts).P50, LastMs: computeSpread(lasts).P50,
			Layers: table.computeMeans(layers), Tail: tail.computeTail(),
		})
	}
	var layers [chain.LayerCount]utilizationSum
	for _, block := range blocks {
		table.addLayers(&layers, block, 0, float64(slotMs))
	}
	breakdown.Slot = table.computeMeans(layers)
	return breakdown
}

// listEndsMs returns the sorted times at which the validators finished the step.
func listEndsMs(block []slotObservation, step stepDefinition) (ends []float64) {
	for _, observation := range block {
		if end := observation.getEndMs(step); end > 0 {
			ends = append(ends, end)
		}
	}
	slices.Sort(ends)
	return ends
}

// tailSum accumulates the tail of one step.
type tailSum struct {
	counts      map[int]float64 // by validator, for all that performed the step
	layerCounts [chain.LayerCount]float64
	own         utilizationSum
	cpuRatios   []float64
}

func (t *tailSum) addBlock(table activityTable, block []slotObservation, step stepDefinition, startMs, mostMs, slotMs float64) {
	measureCPU := func(o slotObservation) float64 {
		return table.measureWindow(o.validator, o.startMs, o.startMs+slotMs).Computing
	}
	var layerCPU [chain.LayerCount][]float64
	for _, o := range block {
		layerCPU[o.layer-1] = append(layerCPU[o.layer-1], measureCPU(o))
	}
	for _, o := range block {
		endMs := o.getEndMs(step)
		if endMs <= 0 {
			continue
		}
		if endMs <= mostMs {
			t.counts[o.validator] += 0
			continue
		}
		t.counts[o.validator]++
		t.layerCounts[o.layer-1]++
		t.own.add(table.measureWindow(o.validator, o.startMs+startMs, o.startMs+endMs))
		if median := computeSpread(layerCPU[o.layer-1]).P50; median > 0 {
			t.cpuRatios = append(t.cpuRatios, measureCPU(o)/median)
		}
	}
}

func (t *tailSum) computeTail() Tail {
	tail := Tail{Own: t.own.computeMean(), CPURatio: computeSpread(t.cpuRatios).P50}
	var total float64
	for _, count := range t.layerCounts {
		total += count
	}
	total = max(total, 1)
	for index, count := range t.layerCounts {
		tail.LayerShares[index] = count / total
	}
	counts := slices.SortedFunc(maps.Values(t.counts), func(a, b float64) int { return cmp.Compare(b, a) })
	for _, count := range counts[:len(counts)/10] {
		tail.RepeatShare += count / total
	}
	return tail
}

// String formats the breakdown for a terminal. Only a run that recorded activity has the percentages.
func (b Breakdown) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "steps of %d full blocks, from the slot boundary:\n", b.BlockCount)
	for _, step := range b.Steps {
		fmt.Fprintf(&text, "step %-20s half %5.0f ms, 90%% %5.0f ms, last %5.0f ms\n", step.Name, step.HalfMs, step.MostMs, step.LastMs)
		if len(step.Layers) == 0 {
			continue
		}
		text.WriteString(formatLayers(step.Layers))
		fmt.Fprintf(&text, "  tail:    %v; by layer %.2f; %.0f%% from a tenth of the validators; %.2f times the layer's CPU time\n",
			step.Tail.Own, step.Tail.LayerShares, 100*step.Tail.RepeatShare, step.Tail.CPURatio)
	}
	fmt.Fprintf(&text, "payments, p50, p90 and p99: %.0f ms before the boundary, %.0f ms after it\n", b.BeforeBoundary, b.AfterBoundary)
	if len(b.Slot) > 0 {
		text.WriteString("whole slot\n" + formatLayers(b.Slot))
	}
	return text.String()
}

func formatLayers(layers []Utilization) string {
	var text strings.Builder
	for index, layer := range layers {
		fmt.Fprintf(&text, "  layer %d: %v\n", index+1, layer)
	}
	return text.String()
}
