package summary

import (
	"maps"
	"slices"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

const (
	busiestWindowMs = 60_000
	egressWindowMs  = 10_000
	bytesPerMB      = 1e6
)

// resourceTable holds each validator's samples in time order.
type resourceTable struct {
	validators map[int][]record.Sample
	endMs      int64
}

func newResourceTable(samples []record.Sample) resourceTable {
	table := resourceTable{validators: map[int][]record.Sample{}}
	for _, sample := range samples {
		table.validators[sample.Validator] = append(table.validators[sample.Validator], sample)
		table.endMs = max(table.endMs, sample.TimeMs)
	}
	return table
}

// Usage is the validators' resource use over a window.
type Usage struct {
	CPUCores               float64 `json:"validator_cpu_cores"`
	ResidentMBMax          float64 `json:"validator_rss_mb_max"`
	EgressMbitPerSecondMax float64 `json:"validator_egress_mbit_s_max"`
	LedgerIngressPerSecond float64 `json:"validator_ledger_ingress_bytes_s"`
}

func (t resourceTable) measureWindow(startMs, endMs int64) Usage {
	var usage Usage
	if endMs <= startMs {
		return usage
	}
	seconds := float64(endMs-startMs) / 1000
	for _, validator := range slices.Sorted(maps.Keys(t.validators)) {
		samples := t.validators[validator]
		window := samples[findSample(samples, startMs) : findSample(samples, endMs)+1]
		first, last := window[0], window[len(window)-1]
		usage.CPUCores += float64(last.CPUMs-first.CPUMs) / 1000 / seconds
		usage.EgressMbitPerSecondMax = max(usage.EgressMbitPerSecondMax, float64(last.EgressBytes-first.EgressBytes)*8/1e6/seconds)
		usage.LedgerIngressPerSecond += float64(last.LedgerIngressBytes-first.LedgerIngressBytes) / seconds / float64(len(t.validators))
		for _, sample := range window {
			usage.ResidentMBMax = max(usage.ResidentMBMax, float64(sample.ResidentBytes)/bytesPerMB)
		}
	}
	return usage
}

// findSample returns the index of the last sample at or before timeMs, or 0 if there is none.
func findSample(samples []record.Sample, timeMs int64) int {
	index, _ := slices.BinarySearchFunc(samples, timeMs+1, func(s record.Sample, t int64) int { return int(s.TimeMs - t) })
	return max(index-1, 0)
}

// measureRun returns CPU and ingress over the 60 s after the start of the load with the most CPU
// time, the highest egress of one validator over any 10 s, and the highest peak resident size.
func (t resourceTable) measureRun() Usage {
	var busiest Usage
	windowMs := min(busiestWindowMs, t.endMs)
	egressMax := 0.0
	for startMs := int64(0); startMs < t.endMs; startMs += record.SampleIntervalMs {
		if startMs+windowMs <= t.endMs {
			if usage := t.measureWindow(startMs, startMs+windowMs); usage.CPUCores >= busiest.CPUCores {
				busiest = usage
			}
		}
		egressMax = max(egressMax, t.measureWindow(startMs, startMs+egressWindowMs).EgressMbitPerSecondMax)
	}
	busiest.EgressMbitPerSecondMax = egressMax
	for _, samples := range t.validators {
		for _, sample := range samples {
			busiest.ResidentMBMax = max(busiest.ResidentMBMax, float64(sample.PeakResidentBytes)/bytesPerMB)
		}
	}
	return busiest
}
