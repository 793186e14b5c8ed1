package egress

import (
	"math"
	"slices"
	"time"
)

// histogramBoundsMs holds the inclusive upper bound of each bucket. The last
// bucket also counts all longer durations.
var histogramBoundsMs = [...]int64{
	1, 2, 3, 4, 5, 6, 8, 10, 12, 15, 20, 25, 30, 35, 40, 45, 50, 60, 70, 80, 90, 100, 125, 150, 200, 300, 500, 1000, 2000, 5000,
}

// Histogram counts durations in fixed buckets from 1 ms to 5 s.
type Histogram struct {
	Counts [len(histogramBoundsMs)]uint64
}

// Add counts one duration.
func (h *Histogram) Add(duration time.Duration) {
	index, _ := slices.BinarySearch(histogramBoundsMs[:], (duration + time.Millisecond - 1).Milliseconds())
	h.Counts[min(index, len(h.Counts)-1)]++
}

// Count returns the number of durations.
func (h Histogram) Count() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// Quantile returns the upper bound of the bucket that holds the quantile, which
// is from 0 to 1. It returns 0 for an empty histogram.
func (h Histogram) Quantile(quantile float64) time.Duration {
	rank := max(1, uint64(math.Ceil(quantile*float64(h.Count()))))
	for index, count := range h.Counts {
		if rank <= count {
			return time.Duration(histogramBoundsMs[index]) * time.Millisecond
		}
		rank -= count
	}
	return 0
}

// Subtract returns the durations that were added after the copy earlier was taken.
func (h Histogram) Subtract(earlier Histogram) Histogram {
	for index, count := range earlier.Counts {
		h.Counts[index] -= min(count, h.Counts[index])
	}
	return h
}
