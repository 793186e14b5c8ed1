package client

import (
	"errors"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
)

// deadline is the time from which StatusUnconfirmed counts, for a payment or a carried code.
type deadline struct {
	startedAt time.Time // monotonic
	expire    func()
}

type deadlineQueue struct {
	pending []deadline  // oldest first
	timer   *time.Timer // nil while no deadline is pending
}

// addDeadline registers an item that was created age ago. Only load passes an age, and it sorts afterwards.
func (w *wallet) addDeadline(age time.Duration, expire func()) {
	w.deadlines.pending = append(w.deadlines.pending, deadline{time.Now().Add(-max(age, 0)), expire})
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
	queue, timeout := &w.deadlines, w.link.GetParameters().UnconfirmedAfter
	queue.timer = nil
	if errors.Is(w.failure, ErrClosed) {
		return
	}
	for len(queue.pending) > 0 && time.Since(queue.pending[0].startedAt) >= timeout {
		queue.pending[0].expire()
		queue.pending[0] = deadline{}
		queue.pending = queue.pending[1:]
	}
	w.armDeadline()
}
