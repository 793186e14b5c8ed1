package workload

import (
	"iter"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

// largestStake is the stake of rank 1 when stakes differ.
const largestStake = 1_000_000

// DrawStakes returns each validator's stake. Equal stakes are 1 each.
func DrawStakes(s *scenario.Scenario) []uint64 {
	stakes := slices.Repeat([]uint64{1}, s.Validators.Count)
	if s.Validators.StakeZipf == 0 {
		return stakes
	}
	for rank, validator := range newStream(s.Seed, "stake ranks", 0).Perm(len(stakes)) {
		stakes[validator] = max(1, uint64(math.Round(largestStake*math.Pow(float64(rank+1), -s.Validators.StakeZipf))))
	}
	return stakes
}

// DrawLinks returns each phone's link profile.
func DrawLinks(s *scenario.Scenario) []string {
	return drawProfiles(s.Phones.Links, s.Phones.Count, newStream(s.Seed, "links", 0))
}

// DrawValidatorLinks returns each validator's link profile.
func DrawValidatorLinks(s *scenario.Scenario) []string {
	if len(s.Validators.Links) == 0 {
		return slices.Repeat([]string{s.Validators.Link}, s.Validators.Count)
	}
	return drawProfiles(s.Validators.Links, s.Validators.Count, newStream(s.Seed, "validator links", 0))
}

// drawProfiles returns hostCount shuffled profile names whose counts match shares, rounded.
func drawProfiles(shares map[string]float64, hostCount int, random *rand.Rand) []string {
	names := slices.Sorted(maps.Keys(shares))
	total := 0.0
	for _, name := range names {
		total += shares[name]
	}
	links := make([]string, 0, hostCount)
	cumulative := 0.0
	for _, name := range names {
		cumulative += shares[name]
		for len(links) < int(math.Round(cumulative/total*float64(hostCount))) {
			links = append(links, name)
		}
	}
	random.Shuffle(len(links), func(i, j int) { links[i], links[j] = links[j], links[i] })
	return links
}

// DrawLinkSeed returns the seed of the emulated link of one phone or validator.
func DrawLinkSeed(s *scenario.Scenario, hostKind string, index int) uint64 {
	return newStream(s.Seed, "link of "+hostKind, index).Uint64() >> 1 // TOML integers have 63 bits
}

// NewCarrierStream returns the generator from which a phone worker draws carriers.
func NewCarrierStream(s *scenario.Scenario, worker int) *rand.Rand {
	return newStream(s.Seed, "carriers", worker)
}

// DrawClockSkew returns the error of a phone's wall clock.
func DrawClockSkew(s *scenario.Scenario, phone int) time.Duration {
	return (s.Phones.ClockSkew * scenario.Seconds(2*newStream(s.Seed, "clock skew", phone).Float64()-1)).Duration()
}

// DrawOfflinePeriods yields the start and end of each offline period of a phone, from the start of the load.
// Every period ends by limit. Until then the process is stationary: a phone may be offline at time 0.
func DrawOfflinePeriods(s *scenario.Scenario, phone int, limit time.Duration) iter.Seq2[time.Duration, time.Duration] {
	return func(yield func(start, end time.Duration) bool) {
		if !s.Phones.HasChurn() {
			return
		}
		random := newStream(s.Seed, "churn", phone)
		drawPeriod := func(mean scenario.Seconds) time.Duration {
			return max(time.Millisecond, (mean * scenario.Seconds(random.ExpFloat64())).Duration())
		}
		var start time.Duration
		if online, offline := s.Phones.MeanOnline, s.Phones.MeanOffline; random.Float64() < float64(online/(online+offline)) {
			start = drawPeriod(online)
		}
		for start < limit {
			end := start + drawPeriod(s.Phones.MeanOffline)
			if !yield(start, min(end, limit)) {
				return
			}
			start = end + drawPeriod(s.Phones.MeanOnline)
		}
	}
}

// DrawQueryTimes returns the times of a phone's balance checks, from the start of the load up to limit.
func DrawQueryTimes(s *scenario.Scenario, phone int, limit time.Duration) (times []time.Duration) {
	if s.Phones.MeanQueryInterval == 0 {
		return nil
	}
	random := newStream(s.Seed, "queries", phone)
	for at := time.Duration(0); ; {
		if at += (s.Phones.MeanQueryInterval * scenario.Seconds(random.ExpFloat64())).Duration(); at >= limit {
			return times
		}
		times = append(times, at)
	}
}

// DrawReadingTime returns when a phone of the scenario's readers asks for its incoming payments.
func DrawReadingTime(s *scenario.Scenario, phone int) time.Duration {
	return (s.Readers.At + s.Readers.Duration*scenario.Seconds(newStream(s.Seed, "reading", phone).Float64())).Duration()
}

// NoProposer is the proposer argument of DrawFaultTargets when the next proposer is unknown.
const NoProposer = -1

// DrawFaultTargets returns the validators or phones that fault number faultIndex applies to.
// If the fault targets the proposer, it comes first. It counts toward the fault's count unless it
// is outside the fault's layer.
func DrawFaultTargets(s *scenario.Scenario, faultIndex, proposer int) []int {
	fault := s.Faults[faultIndex]
	random := newStream(s.Seed, "fault", faultIndex)
	if fault.Action == scenario.ActionCrashPhones {
		return random.Perm(s.Phones.Count)[:fault.Count]
	}
	candidates := slices.DeleteFunc(random.Perm(s.Validators.Count), func(validator int) bool {
		return fault.Layer != 0 && scenario.ComputeLayer(validator) != fault.Layer
	})
	if !fault.Proposer || proposer == NoProposer {
		return candidates[:fault.Count]
	}
	index := slices.Index(candidates, proposer)
	if index < 0 {
		return append([]int{proposer}, candidates[:fault.Count]...)
	}
	return append([]int{proposer}, slices.Delete(candidates, index, index+1)[:fault.Count-1]...)
}
