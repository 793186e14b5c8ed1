package peerwatch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

// sleepUntilOffset returns at offset from the start of a slot, after at least two slots.
func sleepUntilOffset(node *testNode, offset time.Duration) {
	time.Sleep(3*node.getInterval() - node.getSlotOffset(time.Now()) + offset)
}

// countSuspecting returns the number of nodes that suspect exactly expected.
func countSuspecting(nodes []*testNode, expected chain.Bitmap) (count int) {
	for _, node := range nodes {
		if node.listSuspects() == expected {
			count++
		}
	}
	return count
}

func TestSweepFindsAFailedQuarterBeforeTheHeartbeatsAndReleasesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, make([]time.Duration, 24)...)
		failed, running := nodes[:6], nodes[6:]
		sleepUntilOffset(nodes[0], 300*time.Millisecond)
		for _, node := range failed {
			node.down.Store(true)
		}
		time.Sleep(2800 * time.Millisecond)
		// A validator whose lanes hold too few of them starts its sweep later.
		if count := countSuspecting(running, chaintest.NewBitmap(0, 1, 2, 3, 4, 5)); count < len(nodes)/3 {
			t.Fatalf("%d validators suspect the failed ones, expected a third of %d", count, len(nodes))
		}
		for _, node := range failed {
			node.down.Store(false)
		}
		time.Sleep(1500 * time.Millisecond)
		if count := countSuspecting(running, chain.Bitmap{}); count != len(running) {
			t.Fatalf("%d of %d validators suspect nobody after the recovery", count, len(running))
		}
	})
}

func TestSweepSuspectsNobodyForAShortStallOrAnOwnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		downCount int
		duration  time.Duration
	}{
		"short stall of a quarter": {6, 1400 * time.Millisecond},
		"own outage":               {23, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := startNodes(t, make([]time.Duration, 24)...)
				observer := nodes[23]
				sleepUntilOffset(observer, 300*time.Millisecond)
				for startedAt := time.Now(); time.Since(startedAt) < 4500*time.Millisecond; time.Sleep(50 * time.Millisecond) {
					for _, node := range nodes[:test.downCount] {
						node.down.Store(time.Since(startedAt) < test.duration)
					}
					if suspects := observer.listSuspects(); suspects.Count() > 0 {
						t.Fatalf("%d suspects after %v", suspects.Count(), time.Since(startedAt))
					}
				}
			})
		})
	}
}
