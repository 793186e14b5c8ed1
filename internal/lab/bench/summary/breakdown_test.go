package summary

import (
	"math"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// buildBreakdownInput has 30 validators and three full blocks. All see the first shard at 1 s. Validator i has executed
// at 2 s + 10i ms. The last three compute all the time, and the others for a tenth of it. All send from 1 to 1.5 s.
func buildBreakdownInput() Input {
	const validatorCount, slotMs = 30, 10_000
	input := Input{SlotMs: slotMs}
	for validator := range validatorCount {
		for height, transactionCount := range []float64{1, 100, 100, 100} {
			input.Observations = append(input.Observations, record.Observation{
				Validator: validator, Height: uint64(height), CommittedMs: int64(height*slotMs + 3000),
				Metrics: map[string]float64{
					"layer": float64(validator%3 + 1), "replica.stages.transaction_count": transactionCount, "replica.stages.commit_ms": 3000,
					"replica.stages.first_shard_ms": 1000, "replica.stages.executed_ms": float64(2000 + 10*validator),
				},
			})
		}
		cpuShare, activity := 0.1, record.Activity{Validator: validator}
		if validator >= validatorCount-3 {
			cpuShare = 1
		}
		for timeMs := 0.0; timeMs <= 4*slotMs; timeMs += 50 {
			sendingMs := 500*math.Floor(timeMs/slotMs) + min(max(math.Mod(timeMs, slotMs)-1000, 0), 500)
			activity.Samples = append(activity.Samples, record.ActivitySample{TimeMs: timeMs, CPUMs: cpuShare * timeMs, SendingMs: sendingMs})
		}
		input.Activities = append(input.Activities, activity)
	}
	input.Payments = []record.Payment{{OfferedMs: 4000, FinalMs: new(int64(13_500))}, {OfferedMs: 0, FinalMs: new(int64(3500))}}
	return input
}

func TestBreakdownFindsTheTailAndWhatItDid(t *testing.T) {
	breakdown := buildBreakdownInput().measureBreakdown()
	step := breakdown.Steps[slices.IndexFunc(breakdown.Steps, func(s Step) bool { return s.Name == "executed" })]
	// The step's window is from 1,000 to 2,260 ms. Nine validators of a layer wait for 90% of its last 760 ms.
	for name, values := range map[string][2]float64{
		"block count": {float64(breakdown.BlockCount), 3}, "half": {step.HalfMs, 2140}, "90%": {step.MostMs, 2260}, "last": {step.LastMs, 2290},
		"computing": {step.Layers[0].Computing, 0.19}, "sending": {step.Layers[0].Sending, 500.0 / 1260},
		"waiting":        {step.Layers[0].Waiting, 0.9 * 0.9 * 760 / 1260},
		"tail computing": {step.Tail.Own.Computing, 1}, "tail waiting": {step.Tail.Own.Waiting, 0},
		"repeat share": {step.Tail.RepeatShare, 1}, "CPU ratio": {step.Tail.CPURatio, 10}, "slot sending": {breakdown.Slot[2].Sending, 0.05},
		"before the boundary": {breakdown.BeforeBoundary.P50, 6000}, "after it": {breakdown.AfterBoundary.P99, 3500},
	} {
		if math.Abs(values[0]-values[1]) > 1e-6 {
			t.Errorf("%s is %v, expected %v", name, values[0], values[1])
		}
	}
}

func TestBreakdownWithoutActivityHasOnlyTimes(t *testing.T) {
	input := buildBreakdownInput()
	input.Activities = nil
	if breakdown := input.measureBreakdown(); breakdown.Steps[0].LastMs != 1000 || breakdown.Steps[0].Layers != nil || breakdown.Slot != nil {
		t.Fatalf("the breakdown is %+v, expected the first shard at 1000 ms and no utilization", breakdown)
	}
}
