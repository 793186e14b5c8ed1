// Package carrying simulates the attacks on a phone's presence when a share of an account's payments is
// carried by other phones.
//
// For each payment, an adversary computes every phone's exposure: how much more likely than the average
// phone it was to send in that block, judging by its link. If a share d of the payments is sent by the
// target's phone, the likelihood ratio of a phone is 1 - d + d * exposure. The adversary knows d and
// the distributions, so its ranking is the best possible for what it observes.
package carrying

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
)

const (
	// Each of populationCount draws of the other phones is compared with ownerCount draws of the target.
	populationCount, ownerCount = 10, 200
	// minLikelihood keeps the logarithm of an excluded phone finite.
	minLikelihood = 1e-30
	// ReferencePayments is always among the checkpoints of a longer history.
	ReferencePayments = 40
)

// CarriedShares are the shares of carried payments that Run simulates.
var CarriedShares = []float64{0, 0.5, 0.9, 1}

// Scale is the size of a simulation.
type Scale struct {
	Phones, PhonesPerEntry, Payments int
	Seed                             uint64
}

// Curve is one adversary's result at one carried share.
type Curve struct {
	Adversary string `json:"adversary"`
	// IsSeller is set if the target is the phone that carries the payments to its own account, and not the payer's.
	IsSeller     bool              `json:"is_seller"`
	CarriedShare float64           `json:"carried_share"`
	Points       []posterior.Point `json:"points"`
}

// Run simulates every adversary at every share of CarriedShares, on workerCount goroutines.
func Run(ctx context.Context, scale Scale, workerCount int) ([]Curve, error) {
	adversaries := listAdversaries()
	curves := make([]Curve, len(adversaries)*len(CarriedShares))
	var group errgroup.Group
	group.SetLimit(max(workerCount, 1))
	for index := range curves {
		a, share := adversaries[index/len(CarriedShares)], CarriedShares[index%len(CarriedShares)]
		group.Go(func() (err error) {
			curves[index] = Curve{Adversary: a.name, IsSeller: a.isSeller, CarriedShare: share}
			curves[index].Points, err = a.searchStrategies(ctx, scale, share, rand.New(rand.NewPCG(scale.Seed, uint64(index))))
			return err
		})
	}
	return curves, group.Wait()
}

// searchStrategies returns the result of the strategy that is best for a.
func (a adversary) searchStrategies(ctx context.Context, scale Scale, carriedShare float64, random *rand.Rand) ([]posterior.Point, error) {
	results := make([][]posterior.Point, len(a.strategies))
	for index, observeBlock := range a.strategies {
		var err error
		if results[index], err = a.runAttack(ctx, scale, observeBlock, carriedShare, random); err != nil {
			return nil, err
		}
	}
	return slices.MaxFunc(results, posterior.CompareAttacks), nil
}

func (a adversary) runAttack(ctx context.Context, scale Scale, observeBlock strategy, carriedShare float64, random *rand.Rand) (points []posterior.Point, err error) {
	sentShare, candidateCount := 1-carriedShare, scale.Phones
	if a.isSeller {
		sentShare = carriedShare
	}
	if a.isEntry {
		candidateCount = scale.PhonesPerEntry
	}
	computeLog := func(exposure float64) float64 { return math.Log(max(1-sentShare+sentShare*exposure, minLikelihood)) }
	checkpoints := posterior.ListCheckpoints(scale.Payments, ReferencePayments)
	scores := make([][]posterior.Score, len(checkpoints))
	for range populationCount {
		others, owners, paymentCount := make([]float64, max(candidateCount-1, 1)), make([]float64, ownerCount), 0
		for index, checkpoint := range checkpoints {
			for ; paymentCount < checkpoint && ctx.Err() == nil; paymentCount++ {
				draw := observeBlock(random)
				for phone := range others {
					others[phone] += computeLog(draw(false))
				}
				for owner := range owners {
					owners[owner] += computeLog(draw(random.Float64() < sentShare))
				}
			}
			population := posterior.NewPopulation(others)
			for _, ownerLog := range owners {
				scores[index] = append(scores[index], population.Evaluate(ownerLog))
			}
		}
	}
	for index, checkpoint := range checkpoints {
		points = append(points, posterior.Summarize(checkpoint, scores[index]))
	}
	return points, ctx.Err()
}
