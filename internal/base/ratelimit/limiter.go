// Package ratelimit has a token bucket of one word, whose zero value is full.
package ratelimit

import "time"

// Limiter is a token bucket, stored as the time at which it is full again.
type Limiter struct{ fullAt time.Time }

// Allow takes one token from a bucket of burst tokens that gains one per interval.
func (l *Limiter) Allow(now time.Time, interval time.Duration, burst int) bool {
	if l.fullAt.Before(now) {
		l.fullAt = now
	}
	if l.fullAt.Sub(now) > time.Duration(burst-1)*interval {
		return false
	}
	l.fullAt = l.fullAt.Add(interval)
	return true
}

// GetFullTime returns when the bucket is full again.
func (l *Limiter) GetFullTime() time.Time { return l.fullAt }
