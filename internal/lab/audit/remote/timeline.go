package main

import (
	"math"
	"math/rand/v2"
	"sort"
)

// delayHorizon, in mean delays, bounds how far back an observation can have been sent.
const delayHorizon = 12

// session is an online period, with the length of the offline period before it.
type session struct{ start, end, gap float64 }

// timeline is one phone's online periods.
type timeline []session

func drawTimeline(random *rand.Rand, meanOfflineSlots, limit float64) (t timeline) {
	for end := 0.0; end < limit; end = t[len(t)-1].end {
		gap := meanOfflineSlots * random.ExpFloat64()
		t = append(t, session{end + gap, end + gap + 1 + meanOfflineSlots*onlineShare/(1-onlineShare)*random.ExpFloat64(), gap})
	}
	return t
}

// findSession returns the index of the first session that ends after at, or of the last one.
func (t timeline) findSession(at float64) int {
	return sort.Search(len(t)-1, func(index int) bool { return t[index].end > at })
}

// findConnection returns the first online time from at.
func (t timeline) findConnection(at float64) float64 { return max(at, t[t.findSession(at)].start) }

// drawOnlineTime returns the time at which the phone has been online for an exponential time since from.
func (t timeline) drawOnlineTime(random *rand.Rand, from, meanDelay float64) float64 {
	remaining := meanDelay * random.ExpFloat64()
	for _, s := range t[t.findSession(from):] {
		start := max(from, s.start)
		if start+remaining < s.end {
			return start + remaining
		}
		remaining -= s.end - start
	}
	return t[len(t)-1].start
}

// computeExposure returns the rate at which the phone sends payments at a time, relative to the mean phone.
// Unless it waits online, its first slot holds everything from the gap before it.
func (t timeline) computeExposure(at float64, waitsOnline bool) float64 {
	switch s := t[t.findSession(at)]; {
	case at < s.start:
		return 0
	case waitsOnline:
		return 1 / onlineShare
	case at < s.start+1:
		return 1 + s.gap
	}
	return 1
}

// computeDelayedExposure is computeExposure convolved with an exponential delay.
func (t timeline) computeDelayedExposure(at float64, waitsOnline bool, meanDelay float64) (exposure float64) {
	for index := t.findSession(at); index >= 0 && t[index].end > at-delayHorizon*meanDelay; index-- {
		s := t[index]
		if s.start > at {
			continue
		}
		sinceStart := math.Exp((s.start - at) / meanDelay)
		online := math.Exp((min(s.end, at)-at)/meanDelay) - sinceStart
		if waitsOnline {
			exposure += online / onlineShare
		} else {
			exposure += online + s.gap/meanDelay*sinceStart
		}
	}
	return exposure
}
