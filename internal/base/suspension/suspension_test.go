package suspension

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAGapBetweenTicksIsASuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector Detector
		runFor := func(duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			_ = detector.Run(ctx)
		}
		if runFor(5 * MinDuration); !detector.GetResumeTime().IsZero() {
			t.Fatal("a caller that was busy while Run ticked is reported as suspended")
		}
		time.Sleep(MinDuration)
		expected := time.Now()
		if resumedAt := detector.GetResumeTime(); !resumedAt.Equal(expected) {
			t.Fatalf("resume time before the first tick is %v, expected %v", resumedAt, expected)
		}
		if runFor(5 * MinDuration); !detector.GetResumeTime().Equal(expected) {
			t.Fatalf("resume time after further ticks is %v, expected %v", detector.GetResumeTime(), expected)
		}
	})
}
