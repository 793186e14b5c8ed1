package carrying

import (
	"math"
	"math/rand/v2"
	"testing"
)

// The ranking is the best possible only if the exposure is the likelihood ratio of sender to other phone.
// Then its mean over other phones is 1, and any function's mean over senders equals its mean over other
// phones weighted by the exposure.
func TestExposureIsALikelihoodRatio(t *testing.T) {
	const drawCount = 1_000_000
	random := rand.New(rand.NewPCG(1, 1))
	for _, a := range listAdversaries() {
		if a.isSeller {
			continue // Its strategies are those against a payer.
		}
		for _, observeBlock := range a.strategies {
			var mean, weightedLog, senderLog float64
			for range drawCount {
				draw := observeBlock(random)
				other := draw(false)
				mean, weightedLog, senderLog = mean+other/drawCount, weightedLog+other*math.Log1p(other)/drawCount, senderLog+math.Log1p(draw(true))/drawCount
			}
			if math.Abs(mean-1) > 0.06 || math.Abs(weightedLog/senderLog-1) > 0.12 {
				t.Errorf("%s: the mean exposure is %.3f, expected 1; its mean logarithm is %.3f for senders, expected %.3f", a.name, mean, senderLog, weightedLog)
			}
		}
	}
}

func TestCarryingMovesTheExposureFromPayerToSeller(t *testing.T) {
	scale := Scale{Phones: 200, PhonesPerEntry: 200, Payments: 60, Seed: 1}
	curves, err := Run(t.Context(), scale, 2)
	if err != nil {
		t.Fatal(err)
	}
	for _, curve := range curves {
		last, sendsNothing := curve.Points[len(curve.Points)-1], curve.IsSeller == (curve.CarriedShare == 0)
		switch {
		case curve.CarriedShare != 0 && curve.CarriedShare != 1:
		case sendsNothing && math.Abs(last.TopOne*200-1) > 1e-6:
			t.Errorf("%s, seller %v, %v carried: %+v, expected a guess at random", curve.Adversary, curve.IsSeller, curve.CarriedShare, last)
		case !sendsNothing && last.TopOne < 0.8:
			t.Errorf("%s, seller %v, %v carried: %+v, expected the phone to be identified", curve.Adversary, curve.IsSeller, curve.CarriedShare, last)
		}
	}
}
