package presence

import (
	"math"
	"math/rand/v2"
)

// maxProbability bounds the arguments of computeBinomial, which must be below 1.
const maxProbability = 1 - 1e-6

func (a attack) getMixShare(mixCount int) float64 {
	return min(float64(mixCount)/float64(a.LayerSize), maxProbability)
}

// guardSample is what malicious exits see of one account.
type guardSample struct {
	seenCount int
	runsGuard bool
}

// drawGuardSamples draws accounts, each of whose checks goes to the first exit in its order that is not down.
func (a attack) drawGuardSamples(mixCount, queriesPerWeek int, random *rand.Rand) []guardSample {
	samples := make([]guardSample, guardSampleCount)
	for index := range samples {
		order := random.Perm(a.LayerSize)
		samples[index].runsGuard = order[0] < mixCount
		for range WeekCount * queriesPerWeek {
			rank := 0
			for rank < len(order)-1 && random.Float64() < ExitFailureShare {
				rank++
			}
			if order[rank] < mixCount {
				samples[index].seenCount++
			}
		}
	}
	return samples
}

// attackQueries is for mixCount malicious exits, each of which learns the account and the time of a check that reaches it.
func (a attack) attackQueries(mixCount, queriesPerWeek int, samples []guardSample) QueryResult {
	result := QueryResult{Phones: a.name, QueriesPerWeek: queriesPerWeek, MixCount: mixCount}
	checkCount, mixShare := WeekCount*queriesPerWeek, a.getMixShare(mixCount)
	for seenCount, probability := range computeBinomial(checkCount, 1-math.Pow(1-mixShare, packetsPerQuery)) {
		result.FreshExits += probability * a.intersectEvents(seenCount)
	}
	result.Guard = a.nameWithGuardCounts(samples, mixShare)
	return result
}

// attackGuard is for an entry that learns the exit of middleShare of a phone's packets, and names the most frequent one.
// It ignores the failures of the guard, which favours the adversary.
func (a attack) attackGuard(queryCount int, middleShare float64) float64 {
	rival := computeBinomial(max(int(a.share*slotCount)-queryCount, 0), middleShare/float64(a.LayerSize))
	return a.findFrequentGuard(rival, queryCount, middleShare)
}

// findFrequentGuard returns the probability that the guard has the highest count. Each exit has one from rival, and the
// guard also seenShare of queryCount.
func (a attack) findFrequentGuard(rival distribution, queryCount int, seenShare float64) float64 {
	var target distribution
	for seenCount, probability := range computeBinomial(queryCount, seenShare) {
		target = target.addWeighted(rival, seenCount, probability)
	}
	return computeTopOne(target, rival, a.LayerSize-1)
}
