package invariants

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxLagWindows is how many windows after a payment's offer are compared with idle phones' windows.
	maxLagWindows = 3
	// maxWindowScore replaces maxScore for single windows, of which a run has hundreds of tests.
	maxWindowScore = 5.0
)

// checkIndependence tests whether a phone's traffic differs after it is offered a payment: over all windows,
// faults included, and in each one alone, since a failover affects a single slot. It conditions on offers and not
// on pending payments, because a bad link makes a payment stay pending and also causes retransmissions, which
// would pass for a leak.
func checkIndependence(r *evidence, c *capture, phonesByLink map[string][]int, report *Report) {
	var worstScore, worstWindowScore, onionError float64
	for lag := range int64(maxLagWindows + 1) {
		isPaying := markPayingWindows(r, c, lag)
		for counter, name := range counterNames {
			overall, byWindow := estimateEffects(c, phonesByLink, isPaying, counter)
			worstScore = max(worstScore, overall.computeScore())
			if overall.computeScore() > maxScore {
				report.addViolationf(RuleTrafficDependence,
					"%d slots after a payment, %s differ from idle phones' by %+.3f (standard error %.3f)",
					lag, name, overall.computeEffect(), overall.computeStandardError())
			}
			if counter == counterOnions && overall.variance > 0 {
				onionError = max(onionError, overall.computeStandardError()/shardsPerOnion)
			}
			for window, estimate := range byWindow {
				worstWindowScore = max(worstWindowScore, estimate.computeScore())
				if estimate.computeScore() > maxWindowScore {
					report.addViolationf(RuleTrafficDependence,
						"from %d ms, %d slots after a payment, %s differ from idle phones' by %+.3f (standard error %.3f)",
						computeWindowStartMs(window), lag, name, estimate.computeEffect(), estimate.computeStandardError())
				}
			}
		}
	}
	report.addNotef("promise 3: paying and idle phones differ by at most %.1f standard errors, and %.1f in one slot; "+
		"%.4f more onions per slot would fail", worstScore, worstWindowScore, maxScore*onionError)
}

// markPayingWindows returns, indexed like c.counters, whether the phone paid or took a code lag windows earlier.
func markPayingWindows(r *evidence, c *capture, lag int64) []bool {
	isPaying := make([]bool, len(c.counters))
	markWindow := func(phone uint32, timeMs int64) {
		if window := findWindow(timeMs) + lag; window >= 0 && window < int64(c.windowCount) {
			isPaying[int(phone)*c.windowCount+int(window)] = true
		}
	}
	crashes := r.listPhoneCrashes()
	for _, p := range r.Payments {
		markWindow(p.Sender, p.OfferedMs)
		if p.Carrier == nil || r.scenario.Phones.HasChurn() {
			continue
		}
		// A carrier is chosen for being online, so while phones are down its traffic differs without a leak.
		handedMs := *cmp.Or(p.HandedMs, &p.OfferedMs)
		isDuringCrash := slices.ContainsFunc(crashes, func(crash phoneCrash) bool {
			return crash.StartMs-slotMs <= handedMs && handedMs < crash.EndMs+slotMs
		})
		if !isDuringCrash {
			markWindow(*p.Carrier, handedMs)
		}
	}
	return isPaying
}

// regression holds the sums of a regression of a counter on whether the phone pays.
type regression struct {
	covariance, variance float64
	// squaredTerms estimates the variance of covariance from each phone's term.
	squaredTerms float64
	// shuffledVariance is the variance of covariance if the payers are drawn at random, or 0 if it is unknown.
	// It is the larger one where both payments and deviations of the counter are rare.
	shuffledVariance float64
}

func (r *regression) addPhone(term float64) {
	r.covariance += term
	r.squaredTerms += term * term
}

func (r regression) computeEffect() float64 { return r.covariance / r.variance }

func (r regression) computeStandardError() float64 {
	return math.Sqrt(max(r.squaredTerms, r.shuffledVariance)) / r.variance
}

// computeScore returns the size of the effect in standard errors.
func (r regression) computeScore() float64 {
	if r.squaredTerms == 0 {
		return 0
	}
	return math.Abs(r.computeEffect()) / r.computeStandardError()
}

// estimateEffects regresses counter on isPaying within each link and window. The overall standard error is
// clustered by phone, because one phone's windows are correlated.
func estimateEffects(
	c *capture, phonesByLink map[string][]int, isPaying []bool, counter int,
) (overall regression, byWindow []regression) {
	getSample := func(phone, window int) (paying, value float64) {
		index := phone*c.windowCount + window
		if isPaying[index] {
			paying = 1
		}
		return paying, float64(c.counters[index][counter])
	}
	byWindow = make([]regression, c.windowCount)
	for _, phones := range phonesByLink {
		phoneCount := float64(len(phones))
		payingSums, valueSums := make([]float64, c.windowCount), make([]float64, c.windowCount)
		for _, phone := range phones {
			for window := range c.windowCount {
				paying, value := getSample(phone, window)
				payingSums[window] += paying
				valueSums[window] += value
			}
		}
		for _, phone := range phones {
			term := 0.0
			for window := range c.windowCount {
				paying, value := getSample(phone, window)
				payingShare := payingSums[window] / phoneCount
				paying -= payingShare
				value -= valueSums[window] / phoneCount
				term += paying * value
				overall.variance += paying * paying
				byWindow[window].addPhone(paying * value)
				byWindow[window].variance += paying * paying
				byWindow[window].shuffledVariance += payingShare * (1 - payingShare) * value * value
			}
			overall.addPhone(term)
		}
	}
	return overall, byWindow
}
