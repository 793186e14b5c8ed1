package gridtimer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestRoundUpAddsLessThanOneTick(t *testing.T) {
	for offset := -3 * Tick; offset <= 3*Tick; offset += Tick / 4 {
		deadline := gridOrigin.Add(offset)
		rounded := RoundUp(deadline)
		if added := rounded.Sub(deadline); added < 0 || added >= Tick || rounded.Sub(gridOrigin)%Tick != 0 {
			t.Errorf("offset %v was rounded to %v", offset, rounded.Sub(gridOrigin))
		}
	}
}

func TestGridOfSimulatedTimeDoesNotDependOnTheMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		if offset := RoundUp(start.Add(time.Nanosecond)).Sub(start); offset != Tick {
			t.Errorf("the first grid point after the bubble's start has the offset %v, expected %v", offset, Tick)
		}
	})
}

func TestEarliestRequestWinsAndCallClearsOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timer, start := NewShared(), time.Now()
		timer.Schedule(start, start.Add(time.Minute))
		var calls []time.Time
		finished := make(chan struct{})
		go func() {
			defer close(finished)
			timer.Run(func(now time.Time) time.Time {
				switch calls = append(calls, now); len(calls) {
				case 1:
					return start // in the past
				case 2:
					return start.Add(time.Hour)
				}
				timer.Stop()
				return now
			})
		}()
		timer.Schedule(start, start.Add(time.Second))
		timer.Schedule(start, start.Add(2*time.Second))
		timer.Schedule(start, time.Time{})
		<-finished
		first := RoundUp(start.Add(time.Second))
		if expected := []time.Time{first, first.Add(Tick), RoundUp(start.Add(time.Hour))}; !slices.EqualFunc(calls, expected, time.Time.Equal) {
			t.Errorf("calls at %v, expected %v", calls, expected)
		}
	})
}

func TestSharedTimersOnSystemClockAreNeverEarly(t *testing.T) {
	for range 3 { // the shared goroutine ends and starts again
		const timerCount = 4
		finished := make(chan struct{})
		for index := range timerCount {
			timer, callCount := NewShared(), 0
			deadline := time.Now().Add(time.Duration(index) * time.Millisecond)
			timer.Schedule(time.Now(), deadline)
			timer.Start(func(now time.Time) time.Time {
				if now.Before(deadline) {
					t.Errorf("call is %v early", deadline.Sub(now))
				}
				if callCount++; callCount == 5 {
					timer.Stop()
					go func() { finished <- struct{}{} }()
				}
				deadline = now.Add(time.Duration(index) * 3 * time.Millisecond)
				return deadline
			})
		}
		for range timerCount {
			<-finished
		}
	}
}
