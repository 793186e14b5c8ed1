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
