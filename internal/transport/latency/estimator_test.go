package latency

import (
	"testing"
	"time"
)

func TestEstimateIgnoresStallsAndFollowsAPathChange(t *testing.T) {
	const fast, slow = 120 * time.Millisecond, 900 * time.Millisecond
	var estimator Estimator
	var now time.Time
	for index, step := range []struct {
		rtt, expected time.Duration
		overlaps      bool
	}{
		{slow, slow, false}, {fast, fast, false},
		{slow, fast, false}, {slow, fast, true}, {slow, fast, true}, {fast, fast, false},
		{slow, fast, false}, {slow, fast, false}, {slow, slow, false},
	} {
		if !step.overlaps {
			now = now.Add(time.Minute)
		}
		if estimator.AddRTT(RoundTrip{now, now.Add(step.rtt), true}); estimator.Mean != step.expected {
			t.Fatalf("mean is %v after sample %d, expected %v", estimator.Mean, index, step.expected)
		}
	}
}
