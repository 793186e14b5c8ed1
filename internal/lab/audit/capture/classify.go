package capture

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/bench/workload"
)

const (
	// A payment's window starts one slot before it is offered, and covers its first packet, the repeat and their replies.
	windowSlots = 4
	// An idle phone made no payment in its window or in the idleSlots before the slot in question.
	idleSlots = 4
	// loadWindowSlots is the length of a sample of peak or normal load.
	loadWindowSlots = 2
	// settlingSlots are left out of those samples. A new session's lead still moves, which would pass for an effect of load.
	settlingSlots = 6
	// minClassSize is the number of samples, for each class and fold, below which a classifier is not run.
	minClassSize = 20
)

// Result is the performance of one classifier on samples that it was not trained on.
type Result struct {
	Name string  `json:"name"`
	AUC  float64 `json:"auc"`
	// StandardError is that of AUC for independent samples without a signal. It is a lower bound, since samples
	// share phones, and far too low for the classifiers of load, whose samples share a few windows.
	StandardError float64 `json:"standard_error"`
	Positives     int     `json:"positives"`
	Negatives     int     `json:"negatives"`
}

// RunClassifiers trains and scores each classifier for which the capture has enough samples.
func (c *Capture) RunClassifiers() (results []Result) {
	classify := func(name string, samples []sample) {
		var counts [2][2]int // by class and fold
		for _, s := range samples {
			if s.isPositive {
				counts[1][s.fold]++
			} else {
				counts[0][s.fold]++
			}
		}
		if min(counts[0][0], counts[0][1], counts[1][0], counts[1][1]) < minClassSize {
			return
		}
		positives, negatives := counts[1][0]+counts[1][1], counts[0][0]+counts[0][1]
		standardError := math.Sqrt(float64(len(samples)+1) / (12 * float64(positives) * float64(negatives)))
		results = append(results, Result{name, crossValidate(samples), standardError, positives, negatives})
	}
	offers, queries, healthy := c.countOffers(), c.countQueries(), c.listHealthySlots()
	classify("paying or idle", c.sampleActivity(offers, queries, healthy))
	classify("querying or idle", c.sampleActivity(queries, offers, healthy))
	for _, fault := range c.Scenario.Faults {
		name := fmt.Sprintf("paying or idle, %s of %d at %v s", fault.Action, fault.Count, fault.At)
		if fault.Layer != 0 {
			name += fmt.Sprint(" in layer ", fault.Layer)
		}
		first, last := c.getFaultSlots(fault)
		var slots []int
		for slot := max(first-1, 0); slot <= last; slot++ {
			slots = append(slots, slot)
		}
		classify(name, c.sampleActivity(offers, queries, slots))
	}
	classify("busiest or idlest quarter, whole run", c.sampleHistories(offers))
	classify("peak or normal load, counts, sizes and frame times", c.sampleLoad(healthy, frameTimes))
	classify("peak or normal load, downlink times too", c.sampleLoad(healthy, allTimes))
	return results
}

// countOffers returns the number of payments by slot and the phone that sends them.
func (c *Capture) countOffers() [][]int {
	offers := make([][]int, len(c.Datagrams))
	for phone := range offers {
		offers[phone] = make([]int, c.countSlots())
	}
	for _, payment := range c.Payments {
		if slot := int(payment.OfferedMs) / c.getSlotMs(); slot >= 0 && slot < c.countSlots() {
			offers[payment.GetSendingPhone()][slot]++
		}
	}
	return offers
}

// countQueries returns the number of balance checks by phone and slot.
func (c *Capture) countQueries() [][]int {
	queries, interval := make([][]int, len(c.Datagrams)), c.Parameters.BlockInterval
	for phone := range queries {
		queries[phone] = make([]int, c.countSlots())
		for _, at := range workload.DrawQueryTimes(c.Scenario, phone, time.Duration(c.countSlots())*interval) {
			queries[phone][at/interval]++
		}
	}
	return queries
}

// getFaultSlots returns the first and the last slot of the load that fault overlaps.
func (c *Capture) getFaultSlots(fault scenario.Fault) (first, last int) {
	first, last = int(fault.At.Duration()/c.Parameters.BlockInterval), c.countSlots()-1
	if fault.Duration > 0 {
		last = min(last, int(fault.ComputeEnd()/c.Parameters.BlockInterval))
	}
	return first, last
}

// listHealthySlots returns the slots of the load that are not in a fault, just before it, or in the recovery from it.
func (c *Capture) listHealthySlots() (slots []int) {
	for slot := range c.countSlots() {
		if !slices.ContainsFunc(c.Scenario.Faults, func(fault scenario.Fault) bool {
			first, last := c.getFaultSlots(fault)
			return slot >= first-1 && slot <= last+2
		}) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// sampleActivity takes equally many phones with one of events and idle phones from each slot, so that the time does not
// give the class away. An idle phone has none of otherEvents either. No phone is in both folds.
func (c *Capture) sampleActivity(events, otherEvents [][]int, slots []int) (samples []sample) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, slot := range slots {
		isIdle := func(counts []int) bool {
			return slices.Max(counts[max(slot-idleSlots, 0):min(slot+windowSlots-1, len(counts))]) == 0
		}
		var active, idle [2][]int // by fold
		for _, phone := range random.Perm(len(events)) {
			if events[phone][slot] > 0 {
				active[phone%2] = append(active[phone%2], phone)
			} else if isIdle(events[phone]) && isIdle(otherEvents[phone]) {
				idle[phone%2] = append(idle[phone%2], phone)
			}
		}
		first := len(samples)
		for fold := range active {
			for index := range min(len(active[fold]), len(idle[fold])) {
				samples = append(samples,
					sample{c.describeWindow(active[fold][index], slot-1, windowSlots, allTimes), true, fold},
					sample{c.describeWindow(idle[fold][index], slot-1, windowSlots, allTimes), false, fold})
			}
		}
		if len(samples) > first {
			centerFeatures(samples[first:])
		}
	}
	return samples
}

// sampleHistories finds a leak that is too small for one payment and adds up over many.
func (c *Capture) sampleHistories(offers [][]int) (samples []sample) {
	if c.countSlots() == 0 {
		return nil
	}
	totals, phones := make([]int, len(offers)), rand.New(rand.NewPCG(2, 2)).Perm(len(offers))
	for phone, counts := range offers {
		for _, count := range counts {
			totals[phone] += min(count, 1)
		}
	}
	slices.SortStableFunc(phones, func(a, b int) int { return cmp.Compare(totals[a], totals[b]) })
	for index := range len(phones) / 4 {
		samples = append(samples,
			sample{c.describeHistory(phones[len(phones)-1-index]), true, index % 2},
			sample{c.describeHistory(phones[index]), false, index % 2})
	}
	return samples
}

// sampleLoad compares the phases of the highest and the lowest rate. No window is in both folds, so that a stall of the
// machine in one window is not learned as an effect of load.
func (c *Capture) sampleLoad(healthy []int, set featureSet) (samples []sample) {
	var rates []float64 // by slot
	for _, phase := range c.Scenario.Phases {
		rates = append(rates, slices.Repeat([]float64{phase.PaymentsPerSecond}, int(phase.Duration.Duration()/c.Parameters.BlockInterval))...)
	}
	if len(rates) == 0 || slices.Min(rates) == slices.Max(rates) {
		return nil
	}
	for _, rate := range []float64{slices.Min(rates), slices.Max(rates)} {
		windowCount := 0
		// A payment's packets and replies come one slot after it is offered.
		for slot := settlingSlots; slot+loadWindowSlots <= len(rates); slot++ {
			last := slot + loadWindowSlots - 1
			if rates[slot] != rate || rates[last] != rate || !slices.Contains(healthy, slot) || !slices.Contains(healthy, last) {
				continue
			}
			for phone := range c.Datagrams {
				samples = append(samples, sample{c.describeWindow(phone, slot+1, loadWindowSlots, set), rate == slices.Max(rates), windowCount % 2})
			}
			slot, windowCount = last, windowCount+1
		}
	}
	return samples
}
