package sim

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Summary aggregates the results of many seeds.
type Summary struct {
	RunCount int
	// Failures holds the results with a violation, by ascending seed.
	Failures      []Result
	Counters      map[string]uint64
	SimulatedTime time.Duration
	// RecoveryDelays holds the sorted delays of the passed runs, keyed by Result.HasLastingFault.
	RecoveryDelays map[bool][]time.Duration
}

// RunSeeds simulates seedCount seeds from firstSeed on workerCount goroutines, until ctx ends.
func RunSeeds(ctx context.Context, firstSeed, seedCount uint64, workerCount int, options Options) *Summary {
	summary := &Summary{Counters: make(map[string]uint64), RecoveryDelays: make(map[bool][]time.Duration)}
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for number := startedCount.Add(1); number <= seedCount && ctx.Err() == nil; number = startedCount.Add(1) {
				result := Run(firstSeed+number-1, options)
				mutex.Lock()
				summary.addResult(result)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	for _, delays := range summary.RecoveryDelays {
		slices.Sort(delays)
	}
	return summary
}

func (s *Summary) addResult(result Result) {
	s.RunCount++
	s.SimulatedTime += result.SimulatedTime
	for name, count := range result.Counters {
		s.Counters[name] += count
	}
	if result.Violation != nil {
		s.Failures = append(s.Failures, result)
		s.Counters["violation: "+string(result.Violation.Kind)]++
	} else if result.RecoveryDelay > 0 {
		s.RecoveryDelays[result.HasLastingFault] = append(s.RecoveryDelays[result.HasLastingFault], result.RecoveryDelay)
	}
}

// WriteReport writes the counters, the recovery delays and the first failed seeds of each kind.
func (s *Summary) WriteReport(output io.Writer) error {
	var report []byte
	for _, name := range slices.Sorted(maps.Keys(s.Counters)) {
		report = fmt.Appendf(report, "%12d  %s\n", s.Counters[name], name)
	}
	for _, hasLastingFault := range []bool{false, true} {
		if delays := s.RecoveryDelays[hasLastingFault]; len(delays) > 0 {
			report = fmt.Appendf(report, "first block after healing, lasting fault %v: %d runs, p50 %.1f s, p99 %.1f s, max %.1f s\n", hasLastingFault,
				len(delays), delays[len(delays)/2].Seconds(), delays[len(delays)*99/100].Seconds(), delays[len(delays)-1].Seconds())
		}
	}
	const maxListedSeeds = 20
	listedCounts := make(map[ViolationKind]int)
	for _, failure := range s.Failures {
		if listedCounts[failure.Violation.Kind]++; listedCounts[failure.Violation.Kind] <= maxListedSeeds {
			report = fmt.Appendf(report, "seed %d: %v\n", failure.Seed, failure.Violation)
		}
	}
	report = fmt.Appendf(report, "%d seeds, %d failed, %.1f simulated hours\n", s.RunCount, len(s.Failures), s.SimulatedTime.Hours())
	_, err := output.Write(report)
	return err
}
