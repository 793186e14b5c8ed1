package peerwatch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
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

func TestDistantSuspectIsAwaitedUpToTwiceTheRoundTripLimit(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]bool{880 * time.Millisecond: true, 1380 * time.Millisecond: true, 1680 * time.Millisecond: false} {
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

// expectStandby requires every node that is not in faulty to put expected on standby.
func expectStandby(t *testing.T, nodes []*testNode, expected, faulty chain.Bitmap) {
	t.Helper()
	for id, node := range nodes {
		if verdict := node.GetVerdict(); !faulty.Has(chain.ValidatorID(id)) && verdict.Standby != expected {
			t.Fatalf("validator %d has %v on standby, expected %v", id, slices.Collect(verdict.Standby.All()), slices.Collect(expected.All()))
		}
	}
}

func setExtraDelay(nodes []*testNode, members chain.Bitmap, delay time.Duration) {
	for id := range members.All() {
		nodes[id].extraDelay.Store(int64(delay))
	}
}

func TestRemoteQuarterIsOnStandbyUntilItIsNearAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes, remote := startNodes(t, make([]time.Duration, 12)...), chaintest.NewBitmap(9, 10, 11)
		for _, step := range []struct {
			extraDelay time.Duration
			expected   chain.Bitmap
		}{
			{180 * time.Millisecond, chain.Bitmap{}}, {220 * time.Millisecond, remote}, {480 * time.Millisecond, remote},
			{1080 * time.Millisecond, remote}, {180 * time.Millisecond, remote}, {120 * time.Millisecond, chain.Bitmap{}},
		} {
			setExtraDelay(nodes, remote, step.extraDelay)
			time.Sleep(30 * time.Second)
			expectStandby(t, nodes, step.expected, chain.Bitmap{})
			if verdict := nodes[0].GetVerdict(); verdict.GetSuspects() != step.expected || verdict.GetUnawaited() != (chain.Bitmap{}) {
				t.Errorf("extra delay %v: the suspects are not those on standby, or one is not awaited", step.extraDelay)
			}
			if suspects := nodes[9].listSuspects(); suspects.Subtract(remote) != (chain.Bitmap{}) {
				t.Errorf("extra delay %v: a remote validator suspects near ones", step.extraDelay)
			}
		}
	})
}

func TestStandbyLeavesHalfOfALayerInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, make([]time.Duration, 12)...)
		for id, extraDelayMs := range map[int]time.Duration{2: 500, 5: 300, 8: 400} {
			nodes[id].extraDelay.Store(int64(extraDelayMs * time.Millisecond))
		}
		time.Sleep(40 * time.Second)
		expectStandby(t, nodes, chaintest.NewBitmap(2, 8), chain.Bitmap{})
		nodes[11].down.Store(true)
		time.Sleep(20 * time.Second)
		expectStandby(t, nodes, chaintest.NewBitmap(2), chaintest.NewBitmap(11))
	})
}

// The faulty members delay their heartbeats to the victim, and announce the shortest distance.
func TestFaultyMinorityCannotPutANearMemberOnStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const victim = 0
		nodes, faulty, remote := startNodes(t, make([]time.Duration, 16)...), chaintest.NewBitmap(1, 2, 3, 4, 5), chaintest.NewBitmap(12, 13, 14, 15)
		setExtraDelay(nodes, remote, 480*time.Millisecond)
		for id := range faulty.All() {
			node := nodes[id]
			node.mutex.Lock()
			send := node.config.Send
			node.config.Send = func(to chain.ValidatorID, reliable bool, message []byte) {
				forged, _ := wire.Decode(message, readHeartbeat)
				if forged.distance = time.Millisecond; to == victim {
					forged.held -= 600 * time.Millisecond
				}
				send(to, reliable, forged.encode())
			}
			node.mutex.Unlock()
		}
		time.Sleep(time.Minute)
		expectStandby(t, nodes, remote, faulty)
	})
}

func TestOneDelayedRoundOfHeartbeatsPutsNobodyOnStandby(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, make([]time.Duration, 9)...)
		time.Sleep(35400 * time.Millisecond)
		nodes[5].extraDelay.Store(int64(300 * time.Millisecond))
		time.Sleep(200 * time.Millisecond)
		nodes[5].extraDelay.Store(0)
		for range 4 {
			time.Sleep(10 * time.Second)
			expectStandby(t, nodes, chain.Bitmap{}, chain.Bitmap{})
		}
	})
}

func TestMemberWhoseDistanceKeepsChangingRarelyReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount, phaseSlots = 60, 3
		nodes, returnCount, wasOnStandby := startNodes(t, make([]time.Duration, 6)...), 0, false
		for slot := range slotCount {
			nodes[5].extraDelay.Store(int64(slot / phaseSlots % 2 * int(400*time.Millisecond)))
			time.Sleep(10 * time.Second)
			isOnStandby := nodes[0].GetVerdict().Standby.Has(5)
			if wasOnStandby && !isOnStandby {
				returnCount++
			}
			wasOnStandby = isOnStandby
		}
		if returnCount < 2 || returnCount > 3 {
			t.Errorf("the member returns %d times in %d slots, expected after its first standby and after 12 and 24 slots", returnCount, slotCount)
		}
	})
}
