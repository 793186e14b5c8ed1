package presence

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTopOneMatchesSampledRankings(t *testing.T) {
	const trialCount, rivalCount, sampleCount, targetShare, rivalShare, candidateShare = 8, 30, 20_000, 0.5, 0.2, 0.7
	random := rand.New(rand.NewPCG(1, 1))
	drawScore := func(share float64) (score float64) {
		for range trialCount {
			if random.Float64() < share {
				score++
			}
		}
		return score + random.Float64() // The fraction breaks ties.
	}
	sampled := 0.0
	for range sampleCount {
		highest := 0.0
		for range rivalCount {
			if random.Float64() < candidateShare {
				highest = max(highest, drawScore(rivalShare))
			}
		}
		if drawScore(targetShare) > highest {
			sampled += 1.0 / sampleCount
		}
	}
	rival := distribution{}.addWeighted(computeBinomial(trialCount, rivalShare), 0, candidateShare)
	if computed := computeTopOne(computeBinomial(trialCount, targetShare), rival, rivalCount); math.Abs(computed-sampled) > 0.015 {
		t.Errorf("the computed success is %.3f, and the sampled one %.3f", computed, sampled)
	}
}

func TestGuardBoundsTheAccountsThatExitsName(t *testing.T) {
	report := Run(Scale{Phones: 60_000, LayerSize: 80, Seed: 1})
	for mixCount, maxShare := range map[int]float64{1: 0.04, 8: 0.25} {
		result := report.Queries[slices.IndexFunc(report.Queries, func(r QueryResult) bool {
			return r.Phones == "online 0.15%" && r.QueriesPerWeek == 7 && r.MixCount == mixCount
		})]
		if result.Guard > maxShare || result.Guard < float64(mixCount)/80 || result.FreshExits < 0.8 {
			t.Errorf("%+v: expected at most %v with the guard, and at least 0.8 without", result, maxShare)
		}
	}
	// The expected values are those of a simulation of every phone's sessions (journal/hidden-senders.md).
	for index, expected := range []float64{0.41, 0.60, 0.70, 0.57, 0.65} {
		if result := report.Payments[index]; math.Abs(result.HiddenSender-expected) > 0.1 {
			t.Errorf("%+v: expected about %v with a hidden sender", result, expected)
		}
	}
}

func TestNormalTopOneMatchesClosedForms(t *testing.T) {
	// Against one rival, the difference of the scores has a variance of 2.
	for _, row := range []struct {
		mean, expected float64
		rivalCount     int
	}{{0, 1.0 / 80, 79}, {1, math.Erfc(-0.5) / 2, 1}, {20, 1, 79}} {
		if topOne := computeNormalTopOne(row.mean, row.rivalCount); math.Abs(topOne-row.expected) > 1e-6 {
			t.Errorf("%+v: the computed success is %v", row, topOne)
		}
	}
}

// An entry with middles or exits sees checks in each cheaper design. Counting the relayed cover gives exits little more.
func TestRelayedCoverHidesChecksAtLittleCost(t *testing.T) {
	var product RouteResult
	for _, result := range Run(Scale{Phones: 60_000, LayerSize: 80, Seed: 1}).Routes {
		switch isExposed := result.Phones == "online 3%" && result.QueriesPerWeek == 7; result.Design {
		case RelayedCover:
			product = result
		case DirectGuard:
			if product.Named < result.Named || product.Named > result.Named+0.01 || isExposed && result.SeenByMiddles < 0.9 {
				t.Errorf("%+v beside the product's %+v", result, product)
			}
		case RelayedQueries, FreshExits:
			if isExposed && result.SeenByExits < 0.9 {
				t.Errorf("%+v: expected the exits to see the checks", result)
			}
		case FixedMiddle, FixedExit:
			if result.Named < product.Named-1e-3 {
				t.Errorf("%+v names fewer phones than the product's %+v", result, product)
			}
		}
	}
}

func TestSmallestNetworkGivesShares(t *testing.T) {
	report := Run(Scale{Phones: 2, LayerSize: 1})
	var shares []float64
	for _, r := range report.Payments {
		shares = append(shares, r.Direct, r.Carried, r.HiddenSender, r.HiddenSenderOnce)
	}
	for _, r := range report.Queries {
		shares = append(shares, r.FreshExits, r.Guard)
	}
	for _, r := range report.Routes {
		shares = append(shares, r.Named, r.SeenByExits)
	}
	if slices.ContainsFunc(shares, func(share float64) bool { return math.IsNaN(share) || share < 0.499 || share > 1.001 }) {
		t.Errorf("the shares are %v, expected 0.5 to 1", shares)
	}
}
