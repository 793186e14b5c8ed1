package presence

import "math"

// RouteDesign is a rule for the routes of a wallet's own queries. The product has RelayedCover: see journal/query-routes.md.
type RouteDesign string

// The kinds of RouteDesign.
const (
	DirectGuard RouteDesign = "queries go straight to the guard"
	FreshExits  RouteDesign = "queries go to a fresh exit"
	// FixedMiddle is DirectGuard with one middle for all packets of a phone.
	FixedMiddle RouteDesign = "a fixed middle"
	// FixedExit has the guard pass each payment on to a fresh exit.
	FixedExit RouteDesign = "all packets go to the guard"
	// In RelayedQueries a fresh exit passes an encrypted query on to the guard, over links that are padded. In RelayedCover
	// it does so with cover too, and cannot tell the two apart.
	RelayedQueries RouteDesign = "a fresh exit relays queries"
	RelayedCover   RouteDesign = "a fresh exit relays queries and cover"
)

// RouteResult is for accounts that check their balance and never pay, against a tenth of the middles or of the exits.
type RouteResult struct {
	Design         RouteDesign `json:"design"`
	Phones         string      `json:"phones"`
	QueriesPerWeek int         `json:"checks_per_week"`
	// Named is the share of accounts whose phone the exits name, with the online times.
	Named float64 `json:"named"`
	// SeenByMiddles and SeenByExits are the shares of an entry's phones whose checks it recognises with those mixes.
	SeenByMiddles float64 `json:"seen_by_middles"`
	SeenByExits   float64 `json:"seen_by_exits"`
}

// compareRoutes returns a result for each RouteDesign. product is that of attackQueries, and samples its input.
func (a attack) compareRoutes(product QueryResult, samples []guardSample) (results []RouteResult) {
	mixShare, queryCount := a.getMixShare(product.MixCount), WeekCount*product.QueriesPerWeek*packetsPerQuery
	add := func(design RouteDesign, named, seenByMiddles, seenByExits float64) {
		results = append(results, RouteResult{design, a.name, product.QueriesPerWeek, named, seenByMiddles, seenByExits})
	}
	// An entry whose exits include the guard sees the checks in every design.
	add(RelayedCover, product.Guard, 0, mixShare)
	direct := a.nameWithGuardCounts(samples, 0)
	add(DirectGuard, direct, a.attackGuard(queryCount, mixShare), mixShare)
	add(FreshExits, product.FreshExits, 0, 1-math.Pow(1-mixShare, float64(queryCount)))
	add(FixedMiddle, a.nameWithFixedMiddle(samples), mixShare*a.attackGuard(queryCount, a.getMixShare(a.LayerSize)), mixShare)
	add(FixedExit, a.nameWithGuardCounts(samples, 1), 0, mixShare)
	add(RelayedQueries, direct, 0, mixShare+(1-mixShare)*a.attackRelayedGuard(queryCount, mixShare))
	return results
}

// attackRelayedGuard is for an entry that knows the middle of each of a phone's packets. Its exits see the middle and the
// guard of exitShare of all queries, and it names the guard that occurs most often with the phone's middles.
func (a attack) attackRelayedGuard(queryCount int, exitShare float64) float64 {
	queriesPerSlot := float64(a.Phones*queryCount) / slotCount
	rivalShare := min(queriesPerSlot*exitShare/float64(a.LayerSize*a.LayerSize), maxProbability)
	return a.findFrequentGuard(computeBinomial(int(a.share*slotCount), rivalShare), queryCount, exitShare)
}

// nameWithGuardCounts returns the share of named accounts if the adversary also sees the guard of seenShare of all cover.
// It finds a phone's guard as the one whose count follows the phone's online times, and then has fewer candidates for
// each account whose guard it runs.
func (a attack) nameWithGuardCounts(samples []guardSample, seenShare float64) (named float64) {
	var found float64
	if seenShare > 0 {
		// A slot's count has Poisson noise from the guard's other phones. The phone adds seenShare while it is online.
		noise := math.Sqrt(float64(a.Phones) / float64(a.LayerSize) * a.share * seenShare)
		found = computeNormalTopOne(seenShare*math.Sqrt(slotCount*a.share*(1-a.share))/noise, a.LayerSize-1)
	}
	for _, sample := range samples {
		share := a.intersectEvents(sample.seenCount)
		if sample.runsGuard {
			share += found * (a.intersectLabelledEvents(sample.seenCount) - share)
		}
		named += share / float64(len(samples))
	}
	return named
}

// nameWithFixedMiddle returns the share of named accounts if each check shows its exit the phone's middle. An observer
// knows each phone's middle, from the link of its entry that has one packet less while the phone is offline.
func (a attack) nameWithFixedMiddle(samples []guardSample) (named float64) {
	for _, sample := range samples {
		named += a.intersectLabelledEvents(sample.seenCount) / float64(len(samples))
	}
	return named
}

// intersectLabelledEvents is intersectEvents if each event shows a mix that only one in LayerSize of the phones uses.
func (a attack) intersectLabelledEvents(eventCount int) float64 {
	if eventCount > 0 {
		a.rivalCount /= a.LayerSize
	}
	return a.intersectEvents(eventCount)
}
