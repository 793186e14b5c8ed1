package client

import (
	"errors"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
)

// loadReportDelay lets the caller of Open store the Client before the first callback.
const loadReportDelay = time.Second

// deadline is the time from which StatusUnconfirmed counts, for a payment or a carried code. It expires by whichever
// clock is first: the monotonic one stops while the device is suspended, and the wall clock can be set back.
type deadline struct {
	startedAt     time.Time // monotonic
	wallStartedAt time.Time
	expire        func()
}

type deadlineQueue struct {
	pending []deadline  // oldest first
	timer   *time.Timer // nil while no deadline is pending
}

// addDeadline registers an item that was created age ago. Only load passes an age, and it sorts afterwards.
func (w *wallet) addDeadline(age time.Duration, expire func()) {
	age = max(age, 0)
	w.deadlines.pending = append(w.deadlines.pending, deadline{time.Now().Add(-age), readWallClock(w.config).Add(-age), expire})
}

// expireLoadedDeadlines expires the deadlines that have passed, and repeats that after loadReportDelay, because Open
// discards the callbacks of loading. The repeat reports only an item that is still open.
func (w *wallet) expireLoadedDeadlines() {
	queue := &w.deadlines
	loaded := slices.Clone(queue.pending)
	w.expireDeadlines()
	for _, expired := range loaded[:len(loaded)-len(queue.pending)] {
		w.addDeadline(w.link.GetParameters().UnconfirmedAfter-loadReportDelay, expired.expire)
	}
	queue.sortPending()
}

func (q *deadlineQueue) sortPending() {
	slices.SortStableFunc(q.pending, func(a, b deadline) int { return a.startedAt.Compare(b.startedAt) })
}

// armDeadline starts the timer for the earliest deadline, unless it is running.
func (w *wallet) armDeadline() {
	if queue := &w.deadlines; queue.timer == nil && len(queue.pending) > 0 {
		delay := time.Until(queue.pending[0].startedAt.Add(w.link.GetParameters().UnconfirmedAfter))
		queue.timer = time.AfterFunc(gridtimer.ClampDelay(delay), w.reportOverdue)
	}
}

func (w *wallet) reportOverdue() {
	w.mutex.Lock()
	defer w.unlock()
	w.deadlines.timer = nil
	if w.expireDeadlines(); !errors.Is(w.failure, ErrClosed) {
		w.armDeadline()
	}
}

// expireDeadlines also runs for each packet and before a status is read, since the timer is late after a suspension.
func (w *wallet) expireDeadlines() {
	for queue := &w.deadlines; len(queue.pending) > 0 && !errors.Is(w.failure, ErrClosed); {
		first := queue.pending[0]
		age := max(time.Since(first.startedAt), readWallClock(w.config).Sub(first.wallStartedAt))
		if age < w.link.GetParameters().UnconfirmedAfter {
			return
		}
		queue.pending[0] = deadline{}
		queue.pending = queue.pending[1:]
		first.expire()
	}
}
