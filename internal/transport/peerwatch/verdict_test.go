package peerwatch

import (
	"testing"
	"testing/synctest"
	"time"
)

// Under load all validators save a block late, and a quarter of them 1.8 s after the others.
func TestToleranceGrowsWithABlockThatIsSavedInTheNextSlot(t *testing.T) {
	for _, lag := range []time.Duration{6 * time.Second, 8500 * time.Millisecond} {
		t.Run(lag.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := startNodes(t, make([]time.Duration, 12)...)
				for index, node := range nodes {
					node.blockLag.Store(int64(lag) + selectIf(index%4 == 3, int64(1800*time.Millisecond)))
				}
				time.Sleep(80 * time.Second)
				if verdict := nodes[0].GetVerdict(); verdict.GetSuspects().Count() > 0 {
					t.Fatalf("validator 3 %v", verdict.Conditions[3])
				}
			})
		})
	}
}
