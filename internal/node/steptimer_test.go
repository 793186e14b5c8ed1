package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBusyTimeIncludesTheRunningStepAndNoWaitForInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var steps stepTimer
		requireState := func(busyTime time.Duration, isBlocked bool) {
			t.Helper()
			if steps.getBusyTime() != busyTime || steps.isBlocked() != isBlocked {
				t.Fatalf("the busy time is %v and isBlocked is %v, expected %v and %v", steps.getBusyTime(),
					steps.isBlocked(), busyTime, isBlocked)
			}
		}
		steps.startStep()
		time.Sleep(time.Second)
		steps.finishStep()
		time.Sleep(time.Minute)
		requireState(time.Second, false)
		steps.startStep()
		time.Sleep(3 * time.Second)
		requireState(4*time.Second, true)
	})
}
