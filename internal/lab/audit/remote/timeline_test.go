package main

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestMeanExposureIsOne(t *testing.T) {
	const slotCount = 400_000
	phone := drawTimeline(rand.New(rand.NewPCG(1, 1)), 50, 2*slotCount)
	for _, waitsOnline := range []bool{false, true} {
		var direct, delayed float64
		for slot := range slotCount {
			direct += phone.computeExposure(float64(slot), waitsOnline) / slotCount
			delayed += phone.computeDelayedExposure(float64(slot), waitsOnline, 30) / slotCount
		}
		if math.Abs(direct-1) > 0.03 || math.Abs(delayed-1) > 0.03 {
			t.Errorf("waitsOnline %v: the mean exposure is %.3f, and %.3f with a delay; expected 1", waitsOnline, direct, delayed)
		}
	}
}
