package gridtimer

import (
	"sync"
	"time"
)

// alarm wakes one goroutine at a deadline. It may also wake it early.
type alarm interface {
	set(deadline time.Time)
	// wait reports false after close.
	wait() bool
	close()
}

// loop runs timers on one goroutine, which exists while any of them is started.
type loop struct {
	mutex         sync.Mutex
	timers        []*Timer // replaced, never modified
	alarm         alarm
	alarmTime     time.Time // zero if the alarm is not set
	isDispatching bool      // the alarm is set once, when the tick ends
}

// lowerAlarm makes the loop wake by deadline. The caller holds the mutex.
func (l *loop) lowerAlarm(deadline time.Time) {
	if !l.isDispatching && !deadline.IsZero() && (l.alarmTime.IsZero() || deadline.Before(l.alarmTime)) {
		l.alarmTime = deadline
		l.alarm.set(deadline)
	}
}

func (l *loop) run(ownAlarm alarm) {
	for ownAlarm.wait() {
		l.dispatchTick(ownAlarm)
	}
}

// dispatchTick calls the timers that are due. If the last timer stops meanwhile,
// the loop's state belongs to a later goroutine, with a different alarm.
func (l *loop) dispatchTick(ownAlarm alarm) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.alarm != ownAlarm {
		return
	}
	l.isDispatching = true
	for _, t := range l.timers {
		now, advance := time.Now(), t.advance
		if advance == nil || t.deadline.IsZero() || t.deadline.After(now) {
			continue
		}
		t.deadline = time.Time{}
		l.mutex.Unlock()
		t.Schedule(now, advance(now))
		l.mutex.Lock()
	}
	if l.alarm != ownAlarm {
		return
	}
	var earliest time.Time
	for _, t := range l.timers {
		earliest = Earliest(earliest, t.deadline)
	}
	l.isDispatching, l.alarmTime = false, time.Time{}
	l.lowerAlarm(earliest)
}

// runtimeAlarm is the portable alarm.
type runtimeAlarm struct {
	timer  *time.Timer
	closed chan struct{}
}

func newRuntimeAlarm() *runtimeAlarm {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &runtimeAlarm{timer, make(chan struct{})}
}

func (a *runtimeAlarm) set(deadline time.Time) { a.timer.Reset(ClampDelay(time.Until(deadline))) }

// ClampDelay returns a positive delay for a timer. In a synctest bubble, an expired timer runs on the goroutine that
// sets it, and all of a bubble's timers share one context of Go 1.26's race detector, which crashes on concurrent use.
func ClampDelay(delay time.Duration) time.Duration { return max(delay, time.Nanosecond) }

func (a *runtimeAlarm) wait() bool {
	select {
	case <-a.timer.C:
		return true
	case <-a.closed:
		return false
	}
}

func (a *runtimeAlarm) close() { close(a.closed) }
