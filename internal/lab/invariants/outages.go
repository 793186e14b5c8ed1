package invariants

import (
	"cmp"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

// neverMs is the end of a fault that is not undone. It leaves room to add a duration.
const neverMs = math.MaxInt64 / 2

// outage is an interval with a validator fault, and one line of outages.jsonl.
type outage struct {
	StartMs int64 `json:"start_ms"`
	EndMs   int64 `json:"end_ms"`
	// Halts is set if no quorum can exist, and MayHalt if that depends on which validators were hit.
	Halts   bool `json:"halts"`
	MayHalt bool `json:"may_halt"`
	// EntriesReachable is set if every phone could still exchange datagrams with its entry.
	EntriesReachable bool `json:"entries_reachable"`
}

type phoneCrash struct {
	outage
	phoneCount int
}

// listPhoneCrashes returns the scenario's crash_phones faults in order of their start.
func (r *evidence) listPhoneCrashes() (crashes []phoneCrash) {
	for _, fault := range r.scenario.Faults {
		if fault.Action == scenario.ActionCrashPhones {
			_, endMs := computeTargetInterval(fault, max(fault.Count-1, 0))
			crashes = append(crashes, phoneCrash{outage{StartMs: fault.At.Duration().Milliseconds(), EndMs: endMs}, fault.Count})
		}
	}
	slices.SortFunc(crashes, func(a, b phoneCrash) int { return cmp.Compare(a.StartMs, b.StartMs) })
	return crashes
}

func deriveOfflinePeriods(s *scenario.Scenario) (map[uint32][]outage, error) {
	periods := make(map[uint32][]outage)
	if !s.Phones.HasChurn() {
		return periods, nil
	}
	load, err := workload.Build(s, func(uint32) bool { return false })
	if err != nil {
		return nil, err
	}
	for phone := range uint32(s.Phones.Count) {
		for start, end := range workload.DrawOfflinePeriods(s, int(phone), load.Duration) {
			periods[phone] = append(periods[phone], outage{StartMs: start.Milliseconds(), EndMs: end.Milliseconds()})
		}
	}
	return periods, nil
}

// mayBeOffline reports whether churn may have left phone without a session at some time from startMs to endMs.
func (r *evidence) mayBeOffline(phone uint32, startMs, endMs int64) bool {
	return slices.ContainsFunc(r.offlinePeriods[phone], func(o outage) bool { return o.StartMs < endMs && startMs < o.EndMs+reconnectMs })
}

// computeTargetInterval returns when a fault holds for its target of the given rank.
func computeTargetInterval(fault scenario.Fault, rank int) (startMs, endMs int64) {
	startMs = fault.ComputeStart(rank).Milliseconds()
	if fault.Duration == 0 {
		return startMs, neverMs
	}
	return startMs, startMs + fault.Duration.Duration().Milliseconds()
}

// deriveOutages splits the run wherever a target fails or returns, and describes each part that has a fault.
func deriveOutages(s *scenario.Scenario) []outage {
	faults := slices.DeleteFunc(slices.Clone(s.Faults), func(f scenario.Fault) bool { return f.Action == scenario.ActionCrashPhones })
	var boundaries []int64
	for _, fault := range faults {
		for rank := range max(fault.Count, 1) {
			startMs, endMs := computeTargetInterval(fault, rank)
			boundaries = append(boundaries, startMs, endMs)
		}
	}
	slices.Sort(boundaries)
	boundaries = slices.Compact(boundaries)
	var outages []outage
	for i := 1; i < len(boundaries); i++ {
		o := outage{StartMs: boundaries[i-1], EndMs: boundaries[i], EntriesReachable: true}
		// The record does not name the targets, so the stake that they hold is bounded from both sides.
		totalCount := 0
		for _, fault := range faults {
			count := countActiveTargets(fault, o.StartMs)
			if count == 0 {
				continue
			}
			least, most := boundStakeShare(s.Validators, count)
			isPartition := fault.Action == scenario.ActionPartition
			o.Halts = o.Halts || fault.Action != scenario.ActionDegrade && least >= 1.0/3 && (!isPartition || most <= 2.0/3)
			o.EntriesReachable = o.EntriesReachable && (isPartition || fault.Layer > 1 && !fault.Proposer)
			if totalCount += count; fault.Proposer && fault.Layer != 0 {
				totalCount++ // a proposer outside the layer is an additional target
			}
		}
		if totalCount > 0 {
			_, most := boundStakeShare(s.Validators, totalCount)
			o.MayHalt = most >= 1.0/3
			outages = append(outages, o)
		}
	}
	return outages
}

func countActiveTargets(fault scenario.Fault, timeMs int64) (count int) {
	for rank := range max(fault.Count, 1) {
		if startMs, endMs := computeTargetInterval(fault, rank); startMs <= timeMs && timeMs < endMs {
			count++
		}
	}
	return count
}

// boundStakeShare returns the least and the most stake that count validators can hold, as shares of the total.
func boundStakeShare(validators scenario.Validators, count int) (least, most float64) {
	total := 0.0
	for rank := 1; rank <= validators.Count; rank++ {
		stake := math.Pow(float64(rank), -validators.StakeZipf)
		if total += stake; rank <= count {
			most += stake
		}
		if rank > validators.Count-count {
			least += stake
		}
	}
	return least / total, most / total
}
