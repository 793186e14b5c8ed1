package presence

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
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
			return r.Phones == "online 0.15%" && r.ChecksPerWeek == 7 && r.MixCount == mixCount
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

// journal/query-routes.md rejects each design for a row that it makes worse.
func TestEachOtherRouteExposesMoreToExits(t *testing.T) {
	report, isWorse := Run(Scale{Phones: 60_000, LayerSize: 80, Seed: 1}), map[RouteDesign]bool{}
	var product RouteResult
	for _, result := range report.Routes {
		if result.Design == GuardExit {
			product = result
		} else {
			isWorse[result.Design] = isWorse[result.Design] || result.Named > product.Named+0.005 || result.SeenByExits > product.SeenByExits+0.005
		}
	}
	for _, design := range []RouteDesign{FreshExits, FixedMiddle, FixedExit, RelayedQueries, RelayedCover} {
		if !isWorse[design] {
			t.Errorf("%q is no worse than the product in any row", design)
		}
	}
}

// A wallet's queries go to its guard and its other packets to fresh exits, which a middle can tell apart.
func TestKnownIssueEntryWithMiddlesSeesBalanceChecks(t *testing.T) {
	report := Run(Scale{Phones: 60_000, LayerSize: 80, Seed: 1})
	var violation error
	for _, result := range report.Sales {
		if result.IdentifiedAfter > 0 {
			violation = fmt.Errorf("an entry with %d middles identifies a seller after %d sales", result.MiddleCount, result.IdentifiedAfter)
		}
	}
	knownissue.ExpectFailure(t, violation)
}

func TestSmallestNetworkGivesShares(t *testing.T) {
	report := Run(Scale{Phones: 2, LayerSize: 1})
	var shares []float64
	for _, r := range report.Payments {
		shares = append(shares, r.Direct, r.Carried, r.HiddenSender, r.HiddenSenderOnce)
	}
	for _, r := range report.Queries {
		shares = append(shares, r.FreshExits, r.Guard, r.GuardFound)
	}
	for _, r := range report.Routes {
		shares = append(shares, r.Named, r.SeenByExits)
	}
	if slices.ContainsFunc(shares, func(share float64) bool { return math.IsNaN(share) || share < 0.499 || share > 1.001 }) {
		t.Errorf("the shares are %v, expected 0.5 to 1", shares)
	}
}
