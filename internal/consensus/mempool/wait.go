package mempool

import (
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
)

const (
	// minGrace covers a retransmission, and maxGrace machines that are overloaded together.
	minGrace = 350 * time.Millisecond
	maxGrace = time.Second
	// maxStragglerDelay bounds how far a minority can lag the other exits, at the start and at the end of its hand-off.
	maxStragglerDelay = 1500 * time.Millisecond
	// majorityTimeout ends the wait for half of the exits to start, and completionTimeout that for half to finish.
	majorityTimeout   = 2 * time.Second
	completionTimeout = 3 * time.Second
)

// Schedule tells a Collector whom to await and when.
type Schedule struct {
	// Expected holds the exits that hand off even if they hold no transaction.
	Expected chain.Bitmap
	// DueAt is when an exit that has announced no delay starts.
	DueAt time.Time
	// BusyUntil is when the proposer will have sent what it has queued. Until then, waiting costs nothing.
	BusyUntil time.Time
	// IsDue reports whether deadline has passed, and otherwise arranges a call of Advance then.
	IsDue func(deadline time.Time) bool
}

// timing holds when half of the expected exits had started and completed. Each is zero until then.
type timing struct {
	halfStartedAt, halfCompletedAt time.Time
	grace                          time.Duration
}

// Advance releases the transactions that precede everything that an awaited sender has yet to send.
func (c *Collector) Advance(now time.Time, schedule Schedule) {
	if c.IsClosed() || now.Before(schedule.DueAt) && !schedule.IsDue(schedule.DueAt) || !c.updateTiming(now, schedule) {
		return
	}
	watermark := endKey
	for id, s := range c.senders {
		if s.isComplete() || !schedule.Expected.Has(id) && s.lastArrival.IsZero() {
			continue
		}
		// A member that is not an exit has started early, and gets only the grace period.
		deadline := c.timing.halfStartedAt.Add(c.timing.grace)
		if c.roster.Members[id].Layer == chain.LayerExit {
			deadline = c.getExitDeadline(s)
		}
		if !schedule.IsDue(gridtimer.Latest(deadline, schedule.BusyUntil)) {
			watermark = min(watermark, s.prefix.key)
		}
	}
	c.raiseWatermark(watermark)
}

// updateTiming reports whether half of the exits have started or have timed out.
func (c *Collector) updateTiming(now time.Time, schedule Schedule) bool {
	t, startedCount, completedCount := &c.timing, 0, 0
	for id := range schedule.Expected.All() {
		s := c.getSender(id)
		if !s.lastArrival.IsZero() {
			startedCount++
		}
		if s.isComplete() {
			completedCount++
		}
	}
	if t.halfStartedAt.IsZero() {
		medianDueAt := c.findMedianDueTime(schedule)
		switch {
		case 2*startedCount >= schedule.Expected.Count():
			// If the first half was slow, the cause probably delays the second half too.
			t.grace = min(max(now.Sub(medianDueAt), minGrace), maxGrace)
		case !schedule.IsDue(medianDueAt.Add(majorityTimeout)):
			return false
		default:
			t.grace = minGrace
		}
		t.halfStartedAt = now
	}
	if t.halfCompletedAt.IsZero() && (2*completedCount >= schedule.Expected.Count() || schedule.IsDue(t.halfStartedAt.Add(completionTimeout))) {
		t.halfCompletedAt = now
	}
	return true
}

func (c *Collector) findMedianDueTime(schedule Schedule) time.Time {
	times := []time.Time{schedule.DueAt}
	for id := range schedule.Expected.All() {
		times = append(times, gridtimer.Latest(schedule.DueAt, c.senders[id].dueAt))
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)/2]
}

// getExitDeadline returns when to stop waiting for s: one grace period after it should have sent its next fragment.
func (c *Collector) getExitDeadline(s *sender) time.Time {
	t, expectedAt := &c.timing, s.lastArrival
	if latest := t.halfStartedAt.Add(maxStragglerDelay); expectedAt.IsZero() {
		expectedAt = slices.MinFunc([]time.Time{s.dueAt, latest}, time.Time.Compare)
	} else if latest = gridtimer.Latest(latest, t.halfCompletedAt.Add(maxStragglerDelay)); !t.halfCompletedAt.IsZero() && expectedAt.After(latest) {
		expectedAt = latest
	}
	return gridtimer.Latest(expectedAt, t.halfStartedAt).Add(t.grace)
}
