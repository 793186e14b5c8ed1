package peerwatch

import (
	"testing"
	"testing/synctest"
	"time"
)

// An exit's hand-off misses the builders at a round trip of 0.87 s.
func TestDistantMemberIsSuspectedBeforeItMissesBlocks(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]Condition{750 * time.Millisecond: Healthy, 850 * time.Millisecond: Delayed} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startNodes(t, make([]time.Duration, 7)...)
			nodes[5].extraDelay.Store(int64(roundTrip - 2*linkDelay))
			time.Sleep(time.Minute)
			if condition := nodes[0].GetVerdict().Conditions[5]; condition != expected || !nodes[5].clock.IsSynchronized() {
				t.Errorf("round trip %v: the condition is %q, expected %q; synchronized is %v",
					roundTrip, condition, expected, nodes[5].clock.IsSynchronized())
			}
		})
	}
}

func TestDistantSuspectIsAwaitedUpToOneSecond(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]bool{880 * time.Millisecond: true, 1080 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startNodes(t, make([]time.Duration, 7)...)
			nodes[5].extraDelay.Store(int64(roundTrip - 2*linkDelay))
			time.Sleep(time.Minute)
			unawaited, suspects := nodes[0].GetVerdict().GetUnawaited(), nodes[0].listSuspects()
			if isAwaited := !unawaited.Has(5); isAwaited != expected || !suspects.Has(5) {
				t.Errorf("round trip %v: awaited is %v, expected %v; suspected is %v", roundTrip, isAwaited, expected, suspects.Has(5))
			}
		})
	}
}

// The harness adds a delay to one direction, which moves the middle of a round trip by half of it.
func TestDistantValidatorsGetNetworkTime(t *testing.T) {
	const extraDelay = 1200 * time.Millisecond
	for name, testCase := range map[string]struct {
		distantCount         int
		clockError, maxError time.Duration
	}{
		"one":                    {1, 0, 10 * time.Millisecond},
		"half":                   {4, 0, 10 * time.Millisecond},
		"all":                    {8, 0, 10 * time.Millisecond},
		"one with a wrong clock": {1, time.Hour, extraDelay/2 + 10*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := startNodes(t, append(make([]time.Duration, 7), testCase.clockError)...)
				for _, node := range nodes[len(nodes)-testCase.distantCount:] {
					node.extraDelay.Store(int64(extraDelay))
				}
				for _, elapsed := range []time.Duration{30 * time.Second, 3 * time.Minute} {
					time.Sleep(elapsed)
					for id, node := range nodes {
						clockError := time.Until(node.clock.ToNetwork(time.Now()))
						if !node.clock.IsSynchronized() || clockError.Abs() > testCase.maxError {
							t.Errorf("validator %d: synchronized is %v, and network time is wrong by %v", id, node.clock.IsSynchronized(), clockError)
						}
					}
				}
			})
		})
	}
}

func TestSlowRoundTripsDoNotReplacePreciseSamples(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, 0, 0, 0, -400*time.Millisecond, 400*time.Millisecond)
		time.Sleep(time.Minute)
		for _, node := range nodes {
			node.extraDelay.Store(int64(time.Second))
		}
		time.Sleep(time.Minute)
		for id, node := range nodes {
			if clockError := time.Until(node.clock.ToNetwork(time.Now())); clockError.Abs() > 10*time.Millisecond {
				t.Errorf("the network time of validator %d is wrong by %v", id, clockError)
			}
		}
	})
}
