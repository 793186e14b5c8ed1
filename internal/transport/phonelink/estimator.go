package phonelink

import "time"

const (
	// estimatorWindow is the inverse gain of the moving averages. A link gives about one
	// sample per slot and the lead follows the estimate, so a low variance matters more
	// than a fast response.
	estimatorWindow = 10
	// shiftSampleCount is the number of consecutive, independent outliers that show a slower path and not a stall.
	shiftSampleCount = 3
	minOutlierLimit  = 50 * time.Millisecond
	minTimeoutSlack  = 100 * time.Millisecond
	maxRTT           = 3 * time.Second
	maxTimeout       = 5 * time.Second
)

// measurement is one round trip.
type measurement struct {
	sentAt, answeredAt time.Time
	// isTypical is false for a datagram whose serialization delay differs from a frame's.
	isTypical bool
}

func (m measurement) getRTT() time.Duration { return m.answeredAt.Sub(m.sentAt) }

// estimator tracks the mean and the mean absolute deviation of a delay.
//
// A stall of either host can only raise a sample. So a sample far below the mean replaces
// the estimate at once, and samples far above it do so only when they persist.
// See journal/phone-stalls.md.
type estimator struct {
	mean, deviation time.Duration
	sampleCount     int

	outlierCount  int
	lowestOutlier time.Duration
	lastOutlierAt time.Time
}

func (e *estimator) reset(sample, rtt time.Duration) {
	*e = estimator{mean: sample, deviation: min(rtt, maxRTT) / 12, sampleCount: 1}
}

// add records the delay sample that source yielded.
func (e *estimator) add(sample time.Duration, source measurement) {
	difference, limit := sample-e.mean, max(5*e.deviation, minOutlierLimit)
	if !source.isTypical {
		limit = max(limit, min(source.getRTT(), maxRTT)/3)
	}
	switch {
	case e.sampleCount == 0 && !source.isTypical:
	case e.sampleCount == 0 || difference < -limit:
		e.reset(sample, source.getRTT())
	case difference > limit:
		e.addOutlier(sample, source)
	case source.isTypical:
		e.sampleCount, e.outlierCount = min(e.sampleCount+1, estimatorWindow), 0
		e.mean += difference / time.Duration(e.sampleCount)
		e.deviation += (difference.Abs() - e.deviation) / time.Duration(min(e.sampleCount+3, estimatorWindow))
	}
}

func (e *estimator) addOutlier(sample time.Duration, source measurement) {
	if e.outlierCount == 0 || sample < e.lowestOutlier {
		e.lowestOutlier = sample
	}
	// Round trips that overlap can share one stall.
	if e.outlierCount > 0 && source.sentAt.Before(e.lastOutlierAt) {
		return
	}
	e.outlierCount, e.lastOutlierAt = e.outlierCount+1, source.answeredAt
	if e.outlierCount == shiftSampleCount {
		e.reset(e.lowestOutlier, source.getRTT())
	}
}

// addRTT records the round-trip time of source.
func (e *estimator) addRTT(source measurement) { e.add(min(source.getRTT(), maxRTT), source) }

// replayWindow accepts each of the 64 highest counters once. The zero value is empty.
type replayWindow struct {
	highest uint32
	seen    uint64 // bit i stands for counter highest-i
}

// accept records counter and reports whether it is new.
func (w *replayWindow) accept(counter uint32) bool {
	if counter > w.highest {
		w.seen <<= counter - w.highest
		w.highest = counter
	}
	age := w.highest - counter
	if age >= 64 || w.seen&(1<<age) != 0 {
		return false
	}
	w.seen |= 1 << age
	return true
}

// rateLimiter is a token bucket, stored as the time at which it is full again.
type rateLimiter struct{ fullAt time.Time }

// allow takes one token from a bucket of burst tokens that gains one per interval.
func (l *rateLimiter) allow(now time.Time, interval time.Duration, burst int) bool {
	if l.fullAt.Before(now) {
		l.fullAt = now
	}
	if l.fullAt.Sub(now) > time.Duration(burst-1)*interval {
		return false
	}
	l.fullAt = l.fullAt.Add(interval)
	return true
}
