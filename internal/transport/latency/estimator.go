// Package latency estimates a path's delay from few samples, of which some include a stall of either host.
package latency

import "time"

const (
	// MaxRTT caps every round-trip sample.
	MaxRTT = 3 * time.Second
	// MinOutlierLimit is the least distance from the mean at which a sample is an outlier.
	MinOutlierLimit = 50 * time.Millisecond
	// ShiftSampleCount is the number of consecutive, independent outliers that show a slower path and not a stall.
	ShiftSampleCount = 3
	// averagingWindow is the inverse gain of the moving averages. A link gives a few samples
	// per slot, so a low variance matters more than a fast response.
	averagingWindow = 10
)

// RoundTrip is one datagram and its acknowledgement.
type RoundTrip struct {
	SentAt, AnsweredAt time.Time
	// IsTypical is false for a datagram whose serialization delay differs from the usual one.
	IsTypical bool
}

// GetRTT returns the duration of the round trip.
func (r RoundTrip) GetRTT() time.Duration { return r.AnsweredAt.Sub(r.SentAt) }

// Estimator tracks the mean and the mean absolute deviation of a delay. The first typical
// sample replaces any initial values of Mean and Deviation.
//
// A stall of either host can only raise a sample. So a sample far below the mean replaces
// the estimate at once, and samples far above it do so only when they persist.
// See journal/phone-stalls.md.
type Estimator struct {
	Mean, Deviation time.Duration
	sampleCount     int

	outlierCount  int
	lowestOutlier time.Duration
	lastOutlierAt time.Time
}

// HasSamples reports whether Mean was measured.
func (e *Estimator) HasSamples() bool { return e.sampleCount > 0 }

// Reset replaces the estimate with one sample from a path whose round-trip time is rtt.
func (e *Estimator) Reset(sample, rtt time.Duration) {
	*e = Estimator{Mean: sample, Deviation: min(rtt, MaxRTT) / 12, sampleCount: 1}
}

// AddRTT records the round-trip time of source.
func (e *Estimator) AddRTT(source RoundTrip) { e.Add(min(source.GetRTT(), MaxRTT), source) }

// Add records the delay sample that source yielded.
func (e *Estimator) Add(sample time.Duration, source RoundTrip) {
	difference, limit := sample-e.Mean, max(5*e.Deviation, MinOutlierLimit)
	if !source.IsTypical {
		limit = max(limit, min(source.GetRTT(), MaxRTT)/3)
	}
	switch {
	case e.sampleCount == 0 && !source.IsTypical:
	case e.sampleCount == 0 || difference < -limit:
		e.Reset(sample, source.GetRTT())
	case difference > limit:
		e.addOutlier(sample, source)
	case source.IsTypical:
		e.sampleCount, e.outlierCount = min(e.sampleCount+1, averagingWindow), 0
		e.Mean += difference / time.Duration(e.sampleCount)
		e.Deviation += (difference.Abs() - e.Deviation) / time.Duration(min(e.sampleCount+3, averagingWindow))
	}
}

func (e *Estimator) addOutlier(sample time.Duration, source RoundTrip) {
	if e.outlierCount == 0 || sample < e.lowestOutlier {
		e.lowestOutlier = sample
	}
	// Round trips that overlap can share one stall.
	if e.outlierCount > 0 && source.SentAt.Before(e.lastOutlierAt) {
		return
	}
	e.outlierCount, e.lastOutlierAt = e.outlierCount+1, source.AnsweredAt
	if e.outlierCount == ShiftSampleCount {
		e.Reset(e.lowestOutlier, source.GetRTT())
	}
}
