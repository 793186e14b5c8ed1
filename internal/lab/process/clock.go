package process

import (
	"context"
	"time"
)

// SleepUntil waits until deadline, and reports whether ctx is still active then.
func SleepUntil(ctx context.Context, deadline time.Time) bool {
	if remaining := time.Until(deadline); remaining > 0 {
		timer := time.NewTimer(remaining)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// ConvertToMonotonic attaches a monotonic reading to a time that another process sent, so that a
// later step of the wall clock does not move it.
func ConvertToMonotonic(wallTime time.Time) time.Time {
	now := time.Now()
	return now.Add(wallTime.Sub(now))
}
