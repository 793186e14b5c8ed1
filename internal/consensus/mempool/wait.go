package mempool

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

const (
	// minGrace covers a retransmission, and maxGrace machines that are overloaded together.
	minGrace = 350 * time.Millisecond
	maxGrace = time.Second
	// maxStragglerDelay and the grace period bound how far a minority can lag the median exit, at any account. A faulty
	// exit cannot be distinguished from a slow one, so it can add both to every slot (journal/slow-exits.md).
	maxStragglerDelay = 350 * time.Millisecond
	// majorityTimeout ends the wait for half of the exits to start, and completionTimeout that for half to finish.
	majorityTimeout   = 2 * time.Second
	completionTimeout = 3 * time.Second
)

// Schedule tells a Collector whom to await and when.
type Schedule struct {
	// Expected holds the exits that hand off even if they hold no transaction.
	Expected chain.Bitmap
	// An exit starts at its announced delay after EarliestAt, but not before DueAt, which is later in a late round.
	EarliestAt, DueAt time.Time
	// BusyUntil is when the proposer will have sent what it has queued. Until then, waiting costs nothing.
	BusyUntil time.Time
	// IsDue reports whether deadline has passed, and otherwise arranges a call of Advance then.
	IsDue func(deadline time.Time) bool
}

func (s *Schedule) getDueTime(delay time.Duration) time.Time {
	return gridtimer.Latest(s.EarliestAt.Add(delay), s.DueAt)
}

// timing holds the progress of the median exit, which a minority cannot delay beyond that of an honest one.
type timing struct {
	// halfStartedAt is zero until half of the expected exits have started.
	medianDueAt, halfStartedAt time.Time
	grace                      time.Duration
	medianKeys                 []keyTime // ascending
}

// keyTime is when half of the expected exits had sent everything below key.
type keyTime struct {
	key       sortKey
	reachedAt time.Time
}

// HandleDelay notes that the hand-off of exit from will start delay after Schedule.EarliestAt.
func (c *Collector) HandleDelay(from chain.ValidatorID, delay time.Duration) {
	s := c.getSender(from)
	s.delay, s.hasAnnounced = delay, true
}

// GetDelayLimit returns the delay after which one of exits should hand off what it holds, although its mix has not
// drained. The limit is no constraint until half of them have announced their delay.
func (c *Collector) GetDelayLimit(exits chain.Bitmap) time.Duration {
	median := findMedian(c, exits, func(s *sender) time.Duration {
		if !s.hasAnnounced {
			return protocol.MaxHandoffDelay
		}
		return s.delay
	})
	return min(median+maxStragglerDelay, protocol.MaxHandoffDelay)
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
			deadline = c.getExitDeadline(s, schedule)
		}
		if !schedule.IsDue(gridtimer.Latest(deadline, schedule.BusyUntil)) {
			watermark = min(watermark, s.prefix.key)
		}
	}
	c.raiseWatermark(watermark)
}

// updateTiming reports whether half of the exits have started or have timed out.
func (c *Collector) updateTiming(now time.Time, schedule Schedule) bool {
	t, startedCount := &c.timing, 0
	for id := range schedule.Expected.All() {
		if !c.getSender(id).lastArrival.IsZero() {
			startedCount++
		}
	}
	if t.halfStartedAt.IsZero() {
		t.medianDueAt = schedule.getDueTime(findMedian(c, schedule.Expected, func(s *sender) time.Duration { return s.delay }))
		switch {
		case 2*startedCount >= schedule.Expected.Count():
			// If the first half was slow, the cause probably delays the second half too.
			t.grace = min(max(now.Sub(t.medianDueAt), minGrace), maxGrace)
		case !schedule.IsDue(t.medianDueAt.Add(majorityTimeout)):
			return false
		default:
			t.grace = minGrace
		}
		t.halfStartedAt = now
	}
	key := endKey
	if !schedule.IsDue(t.halfStartedAt.Add(completionTimeout)) {
		// The complement selects the higher of two middle keys.
		key = ^findMedian(c, schedule.Expected, func(s *sender) sortKey { return ^s.prefix.key })
	}
	if len(t.medianKeys) == 0 || key > t.medianKeys[len(t.medianKeys)-1].key {
		t.medianKeys = append(t.medianKeys, keyTime{key, now})
	}
	return true
}

// findMedian returns the lower median over exits, or 0 without any.
func findMedian[T cmp.Ordered](c *Collector, exits chain.Bitmap, getValue func(*sender) T) (median T) {
	values := make([]T, 0, exits.Count())
	for id := range exits.All() {
		values = append(values, getValue(c.getSender(id)))
	}
	if len(values) == 0 {
		return median
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// getExitDeadline returns when to stop waiting for s: one grace period after it should have sent its next fragment,
// which is at most maxStragglerDelay after half of the exits have passed it.
func (c *Collector) getExitDeadline(s *sender, schedule Schedule) time.Time {
	t, expectedAt := &c.timing, s.lastArrival
	if expectedAt.IsZero() {
		expectedAt = t.halfStartedAt.Add(min(schedule.getDueTime(s.delay).Sub(t.medianDueAt), maxStragglerDelay))
	}
	if index := sort.Search(len(t.medianKeys), func(index int) bool { return t.medianKeys[index].key > s.prefix.key }); index < len(t.medianKeys) {
		expectedAt = gridtimer.Earliest(expectedAt, t.medianKeys[index].reachedAt.Add(maxStragglerDelay))
	}
	return gridtimer.Latest(expectedAt, t.halfStartedAt).Add(t.grace)
}
