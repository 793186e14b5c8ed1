package posterior

import (
	"math"
	"slices"
	"testing"
)

func TestEvaluate(t *testing.T) {
	belief := New(4, 2)
	belief.ScaleGroup(1, 1e-30)
	belief.ScalePhone(0, 3) // Phones 0 and 2 now have probabilities 3/4 and 1/4.
	setSize := math.Exp(-0.75*math.Log(0.75) - 0.25*math.Log(0.25))
	for owner, expected := range []Score{{setSize, 1, 1}, {setSize, 0, 3.5}, {setSize, 0, 2}} {
		if score := belief.Evaluate(owner); math.Abs(score.SetSize-setSize) > 1e-6 || score.TopOne != expected.TopOne || score.Rank != expected.Rank {
			t.Errorf("owner %d: %+v, expected %+v", owner, score, expected)
		}
	}
	if group, found := belief.FindDominantGroup(10); !found || group != 0 {
		t.Errorf("dominant group is %d, %v; expected 0", group, found)
	}
	if candidates := belief.FilterCandidates([]int32{0, 1, 2, 3}, 10); !slices.Equal(candidates, []int32{0, 2}) {
		t.Errorf("candidates are %v, expected 0 and 2", candidates)
	}
}

func TestUniformBeliefScoresAsThePopulation(t *testing.T) {
	point := Summarize(1, []Score{New(50, 5).Evaluate(7)})
	if point.SetSize != 50 || point.RankSetSize != 50 || point.TopOne != 1.0/50 {
		t.Errorf("%+v, expected sets of 50", point)
	}
}

func TestListCheckpoints(t *testing.T) {
	if checkpoints := ListCheckpoints(25); !slices.Equal(checkpoints, []int{1, 2, 3, 5, 7, 10, 15, 20, 25}) {
		t.Errorf("checkpoints are %v", checkpoints)
	}
}

func TestComputeErlangCDF(t *testing.T) {
	if value := ComputeErlangCDF(3, 2); math.Abs(value-(1-5*math.Exp(-2))) > 1e-12 {
		t.Errorf("CDF is %v, expected 1 - 5/e^2", value)
	}
}

func TestSetSizeAgreesWithTheFirstGuesses(t *testing.T) {
	belief := New(60_000, 1)
	belief.ScalePhone(0, 20)
	hit, miss := belief.Evaluate(0), belief.Evaluate(1)
	if point := Summarize(1, append(slices.Repeat([]Score{hit}, 47), miss, miss, miss)); point.SetSize > 1.2 {
		t.Errorf("%+v, expected about one phone left when 94%% of the first guesses are right", point)
	}
	if point := Summarize(1, append(slices.Repeat([]Score{miss}, 48), hit, hit)); point.SetSize < 59_000 {
		t.Errorf("%+v, expected two lucky guesses not to shrink the set", point)
	}
}

func TestPopulationScoresLikePosterior(t *testing.T) {
	logs := []float64{0, -1, 2, 2, -40}
	for _, ownerLog := range []float64{-3, 0, 2, 5} {
		belief := New(len(logs)+1, 1)
		for phone, value := range append([]float64{ownerLog}, logs...) {
			belief.AddPhoneLog(phone, value)
		}
		score, expected := NewPopulation(logs).Evaluate(ownerLog), belief.Evaluate(0)
		if math.Abs(score.SetSize-expected.SetSize) > 1e-6 || score.TopOne != expected.TopOne || score.Rank != expected.Rank {
			t.Errorf("owner at %v: %+v, expected %+v", ownerLog, score, expected)
		}
	}
}
