package phonelink

import "time"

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
