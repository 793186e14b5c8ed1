package peerwatch

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/lab/knownissue"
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

func TestKnownIssueDistantValidatorGetsNoNetworkTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, make([]time.Duration, 7)...)
		nodes[5].extraDelay.Store(int64(1200 * time.Millisecond))
		time.Sleep(3 * time.Minute)
		var violation error
		if !nodes[5].clock.IsSynchronized() {
			violation = errors.New("a validator with a round trip of 1.2 s has no network time after 3 minutes, so it does not mix")
		}
		knownissue.ExpectFailure(t, violation)
	})
}
