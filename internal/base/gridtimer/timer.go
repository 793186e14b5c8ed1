// Package gridtimer runs functions at deadlines that are rounded up to a common
// grid, so that timers share their wake-ups. With hundreds of mostly idle
// processes on a machine, waking costs more than the work that follows. See
// journal/transport-wakeups.md.
//
// Timers also work inside a testing/synctest bubble, on the bubble's clock.
package gridtimer

import (
	"slices"
	"time"
)

// Tick is the spacing of the grid, and so the most that rounding adds to a deadline.
const Tick = 4 * time.Millisecond

// simulatedGridOrigin is the time at which every synctest bubble starts.
var simulatedGridOrigin = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// RoundUp returns the first grid point at or after deadline. A deadline without a monotonic reading, as in a synctest
// bubble, is on a fixed grid, so that simulated time does not depend on when the machine booted.
func RoundUp(deadline time.Time) time.Time {
	origin := gridOrigin
	if !hasMonotonicReading(deadline) {
		origin = simulatedGridOrigin
	}
	return deadline.Add((Tick - deadline.Sub(origin)%Tick) % Tick)
}

// Earliest returns the earlier of two deadlines. The zero time means no deadline.
func Earliest(a, b time.Time) time.Time {
	if a.IsZero() || (!b.IsZero() && b.Before(a)) {
		return b
	}
	return a
}

// Latest returns the later of two times.
func Latest(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// Timer calls one function at the earliest requested deadline. Its methods are
// safe for concurrent use.
type Timer struct {
	loop *loop

	// Guarded by the loop's mutex.
	advance  func(now time.Time) time.Time
	deadline time.Time // on the grid, or zero
	stopped  bool
}

// New returns a Timer that has a goroutine of its own.
func New() *Timer { return &Timer{loop: new(loop)} }

var sharedLoop loop

// NewShared returns a Timer that shares one goroutine with all other shared
// timers of the process, so that a tick wakes one thread. Its function must be
// short and must not block.
func NewShared() *Timer {
	if !usesMonotonicClock() {
		return New() // a goroutine cannot serve two synctest bubbles
	}
	return &Timer{loop: &sharedLoop}
}

// usesMonotonicClock is false inside a synctest bubble.
func usesMonotonicClock() bool { return hasMonotonicReading(time.Now()) }

func hasMonotonicReading(instant time.Time) bool {
	return instant != instant.Round(0) //nolint:staticcheck // Equal ignores the monotonic reading
}

// Start has advance called at each deadline until Stop. A call clears all earlier
// requests, so advance returns its next deadline, or the zero time. Start must be
// called at most once.
func (t *Timer) Start(advance func(now time.Time) time.Time) {
	if created := t.register(advance); created != nil {
		go t.loop.run(created)
	}
}

// Run is Start on the calling goroutine, and returns after Stop. It is only for a Timer from New.
func (t *Timer) Run(advance func(now time.Time) time.Time) {
	if created := t.register(advance); created != nil {
		t.loop.run(created)
	}
}

// register adds the timer to its loop. It returns an alarm if the caller must run the loop.
func (t *Timer) register(advance func(now time.Time) time.Time) (created alarm) {
	l := t.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if t.stopped {
		return nil
	}
	t.advance = advance
	l.timers = append(slices.Clip(l.timers), t)
	if l.alarm == nil {
		created = newAlarm()
		l.alarm, l.alarmTime = created, time.Time{}
	}
	l.lowerAlarm(t.deadline)
	return created
}

// Schedule requests a call at the first grid point that is after now and not
// before deadline. It ignores the zero deadline.
func (t *Timer) Schedule(now, deadline time.Time) {
	if deadline.IsZero() {
		return
	}
	if !deadline.After(now) {
		deadline = now.Add(time.Nanosecond)
	}
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	if t.deadline.IsZero() || deadline.Before(t.deadline) {
		t.deadline = RoundUp(deadline)
		if t.advance != nil {
			t.loop.lowerAlarm(t.deadline)
		}
	}
}

// Stop ends the calls. It does not wait for a running one.
func (t *Timer) Stop() {
	l := t.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t.advance, t.stopped = nil, true
	l.timers = slices.DeleteFunc(slices.Clone(l.timers), func(other *Timer) bool { return other == t })
	if len(l.timers) == 0 && l.alarm != nil {
		l.alarm.close()
		l.alarm, l.isDispatching = nil, false
	}
}
