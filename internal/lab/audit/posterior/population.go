package posterior

import (
	"math"
	"slices"
)

// Population holds the log-likelihoods of all phones but the owner. Many independent owners can be
// scored against one Population in logarithmic time each.
type Population struct {
	sortedLogs []float64
	// total is the sum of the weights and weightedLogs that of weight times logarithm, relative to the highest.
	total, weightedLogs float64
}

// NewPopulation copies logs, which must be finite and not empty.
func NewPopulation(logs []float64) Population {
	p := Population{sortedLogs: slices.Sorted(slices.Values(logs))}
	for _, value := range logs {
		value -= p.sortedLogs[len(logs)-1]
		p.total, p.weightedLogs = p.total+math.Exp(value), p.weightedLogs+math.Exp(value)*value
	}
	return p
}

// Evaluate scores the belief that consists of p and an owner with log-likelihood ownerLog.
func (p Population) Evaluate(ownerLog float64) Score {
	highest := p.sortedLogs[len(p.sortedLogs)-1]
	best := max(highest, ownerLog)
	scale, ownerWeight := math.Exp(highest-best), math.Exp(ownerLog-best)
	// Sums of the same terms in another order must tie.
	const tolerance = 1e-9
	firstTied, _ := slices.BinarySearch(p.sortedLogs, ownerLog-tolerance)
	firstAbove, _ := slices.BinarySearch(p.sortedLogs, ownerLog+tolerance)
	return buildScore(scale*p.total+ownerWeight, scale*(p.weightedLogs+(highest-best)*p.total)+ownerWeight*(ownerLog-best),
		float64(len(p.sortedLogs)-firstAbove), float64(firstAbove-firstTied+1))
}
