package overview

import (
	"math"
	"math/rand/v2"
)

// A series of exact counts shows when one phone connects or leaves, which a reader of the ledger can compare with an
// account's payments. Rounding alone still shows it at each boundary, and noise that is drawn for each summary averages
// out. So an entry publishes one noisy mean for each window. See journal/network-page.md.

const (
	phoneWindowSlots = 360
	// firstPhoneWindowSlots gives an estimate soon after a start.
	firstPhoneWindowSlots = 30
	phoneNoiseDeviation   = 50
	phoneEstimateStep     = 100
	// minPhoneEstimate keeps the noise of an entry without phones off the page. Any lower estimate is 0.
	minPhoneEstimate = 200
)

// PhoneEstimator turns an entry's phone counts into the figure that it may publish. The zero value has no estimate.
type PhoneEstimator struct {
	sum, sampleCount int
	estimate         uint64
	hasEstimate      bool
}

// AddSample must be called once per slot. random must be unpredictable.
func (e *PhoneEstimator) AddSample(phoneCount int, random *rand.Rand) {
	e.sum, e.sampleCount = e.sum+phoneCount, e.sampleCount+1
	if e.sampleCount < firstPhoneWindowSlots || e.hasEstimate && e.sampleCount < phoneWindowSlots {
		return
	}
	noisyMean := float64(e.sum)/float64(e.sampleCount) + phoneNoiseDeviation*random.NormFloat64()
	*e = PhoneEstimator{hasEstimate: true}
	if rounded := phoneEstimateStep * math.Round(noisyMean/phoneEstimateStep); rounded >= minPhoneEstimate {
		e.estimate = uint64(rounded)
	}
}

// GetEstimate returns the estimate of the last complete window, if there is one.
func (e *PhoneEstimator) GetEstimate() (estimate uint64, hasEstimate bool) {
	return e.estimate, e.hasEstimate
}
