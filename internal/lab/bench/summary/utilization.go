package summary

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// Utilization holds shares of some time. A validator can compute, send and sync at once, so they may add up to more than 1.
type Utilization struct {
	// Computing is the process's CPU time, and MachineBusy the mean of all cores of its machine.
	Computing   float64 `json:"computing"`
	MachineBusy float64 `json:"machine_busy"`
	// Sending is the time that the sent bytes take at the uplink's rate.
	Sending float64 `json:"sending"`
	Disk    float64 `json:"disk"`
	// Waiting is what the largest of Computing, Sending and Disk leaves of each interval between two samples.
	Waiting float64 `json:"waiting"`
}

func (u Utilization) String() string {
	return fmt.Sprintf("computing %3.0f%%, sending %3.0f%%, disk %2.0f%%, waiting %3.0f%%; machine busy %3.0f%%",
		100*u.Computing, 100*u.Sending, 100*u.Disk, 100*u.Waiting, 100*u.MachineBusy)
}

// utilizationSum holds milliseconds in the fields of Utilization.
type utilizationSum struct {
	Utilization
	durationMs float64
}

func (s *utilizationSum) add(other utilizationSum) {
	s.addScaled(other.Utilization, other.durationMs, 1)
}

func (s *utilizationSum) addScaled(u Utilization, durationMs, factor float64) {
	s.Computing += factor * u.Computing
	s.MachineBusy += factor * u.MachineBusy
	s.Sending += factor * u.Sending
	s.Disk += factor * u.Disk
	s.Waiting += factor * u.Waiting
	s.durationMs += factor * durationMs
}

func (s *utilizationSum) computeMean() Utilization {
	var mean utilizationSum
	if s.durationMs > 0 {
		mean.addScaled(s.Utilization, 0, 1/s.durationMs)
	}
	return mean.Utilization
}

// activityTable holds each validator's samples.
type activityTable map[int][]record.ActivitySample

func newActivityTable(activities []record.Activity) activityTable {
	table := activityTable{}
	for _, activity := range activities {
		table[activity.Validator] = activity.Samples
	}
	return table
}

// measureWindow counts the intervals at the window's ends in proportion.
func (t activityTable) measureWindow(validator int, startMs, endMs float64) (sum utilizationSum) {
	samples := t[validator]
	index, _ := slices.BinarySearchFunc(samples, startMs, func(s record.ActivitySample, ms float64) int { return cmp.Compare(s.TimeMs, ms) })
	for index = max(index, 1); startMs < endMs && index < len(samples) && samples[index-1].TimeMs < endMs; index++ {
		previous, sample := samples[index-1], samples[index]
		durationMs := sample.TimeMs - previous.TimeMs
		if durationMs <= 0 {
			continue
		}
		interval := Utilization{
			Computing: sample.CPUMs - previous.CPUMs, MachineBusy: durationMs - (sample.IdleMs - previous.IdleMs),
			Sending: sample.SendingMs - previous.SendingMs, Disk: sample.SyncMs - previous.SyncMs,
		}
		interval.Waiting = max(0, durationMs-max(interval.Computing, interval.Sending, interval.Disk))
		sum.addScaled(interval, durationMs, (min(sample.TimeMs, endMs)-max(previous.TimeMs, startMs))/durationMs)
	}
	return sum
}

// addLayers adds the window from startMs to endMs after the block's slot boundary.
func (t activityTable) addLayers(layers *[chain.LayerCount]utilizationSum, block []slotObservation, startMs, endMs float64) {
	for _, o := range block {
		layers[o.layer-1].add(t.measureWindow(o.validator, o.startMs+startMs, o.startMs+endMs))
	}
}

// computeMeans returns nil if no activity was recorded.
func (t activityTable) computeMeans(layers [chain.LayerCount]utilizationSum) (means []Utilization) {
	if len(t) == 0 {
		return nil
	}
	for _, layer := range layers {
		means = append(means, layer.computeMean())
	}
	return means
}
