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

// addDeadline registers an item that was created age ago. Only loadWallet passes an age, and it sorts afterwards.
func (w *wallet) addDeadline(age time.Duration, expire func()) {
	w.deadlines = append(w.deadlines, deadline{time.Now().Add(-max(age, 0)), expire})
}

// armDeadline starts the timer for the earliest deadline, unless it is running.
func (w *wallet) armDeadline() {
	if w.deadlineTimer == nil && len(w.deadlines) > 0 {
		delay := time.Until(w.deadlines[0].startedAt.Add(w.readUnconfirmedTimeout()))
		w.deadlineTimer = time.AfterFunc(gridtimer.ClampDelay(delay), w.reportOverdue)
	}
}

func (w *wallet) reportOverdue() {
	w.mutex.Lock()
	defer w.unlock()
	if w.deadlineTimer = nil; errors.Is(w.failure, ErrClosed) {
		return
	}
	for timeout := w.readUnconfirmedTimeout(); len(w.deadlines) > 0 && time.Since(w.deadlines[0].startedAt) >= timeout; w.deadlines = w.deadlines[1:] {
		w.deadlines[0].expire()
		w.deadlines[0] = deadline{}
	}
	w.armDeadline()
}
