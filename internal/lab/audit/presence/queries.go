package presence

import (
	"math"
	"math/rand/v2"
)

// attackQueries is for mixCount malicious exits, each of which learns the account and the time of a check that reaches it.
func (a attack) attackQueries(mixCount, checksPerWeek int, random *rand.Rand) QueryResult {
	result := QueryResult{Phones: a.name, ChecksPerWeek: checksPerWeek, MixCount: mixCount}
	// No probability of computeBinomial may be 1.
	checkCount, mixShare := WeekCount*checksPerWeek, min(float64(mixCount)/float64(a.LayerSize), 1-1e-6)
	for seenCount, probability := range computeBinomial(checkCount, 1-math.Pow(1-mixShare, packetsPerCheck)) {
		result.FreshExits += probability * a.intersectEvents(seenCount)
	}
	for range guardSampleCount {
		order, seenCount := random.Perm(a.LayerSize), 0
		for range checkCount {
			rank := 0
			for rank < len(order)-1 && random.Float64() < ExitFailureShare {
				rank++
			}
			if order[rank] < mixCount {
				seenCount++
			}
		}
		result.Guard += a.intersectEvents(seenCount) / guardSampleCount
	}
	result.GuardFound = a.attackGuard(checkCount*packetsPerCheck, mixShare)
	return result
}

// attackGuard is for an entry that learns the exit of middleShare of a phone's packets, and names the most frequent one.
// It ignores the failures of the guard, which favours the adversary.
func (a attack) attackGuard(queryCount int, middleShare float64) float64 {
	rival := computeBinomial(max(int(a.share*slotCount)-queryCount, 0), middleShare/float64(a.LayerSize))
	var target distribution
	for seenCount, probability := range computeBinomial(queryCount, middleShare) {
		target = target.addWeighted(rival, seenCount, probability)
	}
	return computeTopOne(target, rival, a.LayerSize-1)
}
