package client

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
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

// deadlineQueue expires the deadlines of payments and carried codes.
type deadlineQueue struct {
	wallClock wallClock
	link      interface{ GetParameters() chain.Parameters }
	isClosed  func() bool
	// handleTimer runs on the timer's goroutine. It takes the wallet's mutex and calls expireAndRearm.
	handleTimer func()

	pending []deadline  // oldest first
	timer   *time.Timer // nil while no deadline is pending
}

// addDeadline registers an item that was created age ago. Only load passes an age, and it sorts afterwards.
func (q *deadlineQueue) addDeadline(age time.Duration, expire func()) {
	age = max(age, 0)
	q.pending = append(q.pending, deadline{time.Now().Add(-age), q.wallClock.readTime().Add(-age), expire})
}

// expireLoadedDeadlines expires the deadlines that have passed, and repeats that after loadReportDelay, because Open
// discards the callbacks of loading. The repeat reports only an item that is still open.
func (q *deadlineQueue) expireLoadedDeadlines() {
	loaded := slices.Clone(q.pending)
	q.expireDeadlines()
	for _, expired := range loaded[:len(loaded)-len(q.pending)] {
		q.addDeadline(q.link.GetParameters().UnconfirmedAfter-loadReportDelay, expired.expire)
	}
	q.sortPending()
}

func (q *deadlineQueue) sortPending() {
	slices.SortStableFunc(q.pending, func(a, b deadline) int { return a.startedAt.Compare(b.startedAt) })
}

// armDeadline starts the timer for the earliest deadline, unless it is running.
func (q *deadlineQueue) armDeadline() {
	if q.timer == nil && len(q.pending) > 0 {
		delay := time.Until(q.pending[0].startedAt.Add(q.link.GetParameters().UnconfirmedAfter))
		q.timer = time.AfterFunc(gridtimer.ClampDelay(delay), q.handleTimer)
	}
}

func (q *deadlineQueue) expireAndRearm() {
	q.timer = nil
	if q.expireDeadlines(); !q.isClosed() {
		q.armDeadline()
	}
}

// expireDeadlines also runs for each packet and before a status is read, since the timer is late after a suspension.
func (q *deadlineQueue) expireDeadlines() {
	for len(q.pending) > 0 && !q.isClosed() {
		first := q.pending[0]
		age := max(time.Since(first.startedAt), q.wallClock.readTime().Sub(first.wallStartedAt))
		if age < q.link.GetParameters().UnconfirmedAfter {
			return
		}
		q.pending[0] = deadline{}
		q.pending = q.pending[1:]
		first.expire()
	}
}

func (q *deadlineQueue) stopTimer() {
	if q.timer != nil {
		q.timer.Stop()
	}
}
