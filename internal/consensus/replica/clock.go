package replica

import "time"

const (
	// maxSleep bounds the time between calls of Advance.
	maxSleep = time.Minute

	lagWindow = 10 * time.Second
	// usualLag is the lag in one lagWindow that the timeouts allow for.
	usualLag = 500 * time.Millisecond
	// maxLagPerCall bounds one measurement, so that a single stall of the disk adds at most half of maxSlowdown.
	maxLagPerCall = 2 * time.Second
	maxSlowdown   = 6 * time.Second
)

// clock holds the time of the current call, and collects the deadlines that the tasks request.
type clock struct {
	now      time.Time
	deadline time.Time
	// offset and handoffOffset are the arguments of SetClockOffset and SetHandoffOffset.
	offset, handoffOffset time.Duration
	// advancing is true inside Advance.
	advancing bool
	starting  []*timer

	// lags holds the time spent in calls in the current lagWindow and in the one before it.
	lags           [2]time.Duration
	lagWindowStart time.Time
	// isIdle means that the deadline was moved to an out-of-date now, so the time until the next call is not lag.
	isIdle bool
	// getResumeTime is Config.GetResumeTime.
	getResumeTime func() time.Time
}

// timer starts at the entry point after the one that set it, because now is out
// of date once a call has executed a block or waited for the disk.
type timer struct {
	isSet    bool
	duration time.Duration
	expiry   time.Time // zero until started
}

func (c *clock) setTime(now time.Time) {
	if now.After(c.now) {
		c.recordLag(now)
		c.now, c.isIdle = now, false
	}
	for _, t := range c.starting {
		if t.isSet {
			t.expiry = c.now.Add(t.duration)
		}
	}
	c.starting = c.starting[:0]
}

// recordLag measures calls that compute or write for long: each of them makes the next call due at once. An
// interval with a suspension is not measured, since a suspended process is not a slow one.
func (c *clock) recordLag(now time.Time) {
	if elapsed := now.Sub(c.lagWindowStart); elapsed >= 2*lagWindow {
		c.lags, c.lagWindowStart = [2]time.Duration{}, now
	} else if elapsed >= lagWindow {
		c.lags, c.lagWindowStart = [2]time.Duration{0, c.lags[0]}, now
	}
	if c.isIdle || c.deadline.After(c.now) || c.getResumeTime != nil && c.getResumeTime().After(c.now) {
		return
	}
	if lag := now.Sub(c.now); lag < lagWindow {
		c.lags[0] += min(lag, maxLagPerCall)
	}
}

// getSlowdown returns what to add to timeouts because this machine is slow, and so probably others too. It ignores how
// long heights take, since a partition would then slow down the recovery from it.
func (c *clock) getSlowdown() time.Duration {
	return min(2*max(c.lags[0]-usualLag, c.lags[1]-usualLag, 0), maxSlowdown)
}

// setOffset requests a call at once, since every scheduled time has moved.
func (c *clock) setOffset(offset time.Duration) {
	c.offset, c.isIdle = offset, c.isIdle || c.deadline.After(c.now)
	c.wakeAt(c.now)
}

func (c *clock) setHandoffOffset(offset time.Duration) {
	c.handoffOffset = offset
	c.wakeAt(c.now)
}

func (c *clock) getNetworkTime() time.Time { return c.now.Add(c.offset) }

// collectDeadline returns the earliest deadline that run requests.
func (c *clock) collectDeadline(run func()) time.Time {
	c.deadline = c.now.Add(maxSleep)
	run()
	return c.deadline
}

// endCall requests the next call at deadline, or at once if a timer waits to start.
func (c *clock) endCall(deadline time.Time) {
	if c.deadline, c.advancing = deadline, false; len(c.starting) > 0 {
		c.wakeAt(c.now)
	}
}

func (c *clock) wakeAt(deadline time.Time) {
	if deadline.Before(c.deadline) {
		c.deadline = deadline
	}
}

// isDue reports whether Advance has reached deadline, and otherwise requests a call at deadline.
func (c *clock) isDue(deadline time.Time) bool {
	if c.advancing && !deadline.After(c.now) {
		return true
	}
	c.wakeAt(deadline)
	return false
}

// hasReached is like isDue, but also holds outside Advance. It is for schedules, not timeouts.
func (c *clock) hasReached(instant time.Time) bool {
	return !instant.After(c.now) || c.isDue(instant)
}

func (c *clock) setTimer(t *timer, duration time.Duration) {
	*t = timer{isSet: true, duration: duration}
	c.starting = append(c.starting, t)
	c.wakeAt(c.now)
}

// hasExpired is isDue for a timer that is set. One that has not started requests a call at once.
func (c *clock) hasExpired(t *timer) bool {
	if t.expiry.IsZero() {
		c.wakeAt(c.now)
		return false
	}
	return c.isDue(t.expiry)
}

// startComputation reports whether a long computation may run now. One runs in each call of Advance, so that the
// caller can pass in the shards to relay between two of them. No timeout expires after it, since now is out of date.
func (c *clock) startComputation() bool {
	mayStart := c.advancing
	c.advancing = false
	c.wakeAt(c.now)
	return mayStart
}
