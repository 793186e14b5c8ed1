package peerwatch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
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

// Of 13 validators, the last saves every block 3 s late, and the first four claim that they are never busy.
func TestLateBlocksCountOnlyWithALocalCause(t *testing.T) {
	const faultyCount, lateID = 4, 12
	for name, test := range map[string]struct {
		commonBusyTime, extraBusyTime time.Duration
		lossyPeerCount                chain.ValidatorID
		expected                      Condition
	}{
		"waits for data":             {expected: Healthy},
		"as busy as the others":      {commonBusyTime: 3 * time.Second, extraBusyTime: time.Second, expected: Healthy},
		"faulty peers skip counters": {lossyPeerCount: faultyCount + 2, expected: Healthy},
		"slow disk or CPU":           {commonBusyTime: time.Second, extraBusyTime: 2 * time.Second, expected: Lagging},
		"overflowing downlink":       {lossyPeerCount: 8, expected: Lagging},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := startNodes(t, make([]time.Duration, lateID+1)...)
				requireCondition := func(expected Condition) {
					t.Helper()
					for index, node := range nodes {
						if actual := node.GetVerdict().Conditions[lateID]; actual != expected {
							t.Fatalf("validator %d finds the condition %q, expected %q", index, actual, expected)
						}
					}
				}
				time.Sleep(20 * time.Second)
				for _, node := range nodes[faultyCount:] {
					node.setLocalCauses(test.commonBusyTime, 0)
				}
				nodes[lateID].setLocalCauses(test.commonBusyTime+test.extraBusyTime, test.lossyPeerCount)
				nodes[lateID].isIdle.Store(true)
				nodes[lateID].blockLag.Store(int64(3 * time.Second))
				time.Sleep(20 * time.Second)
				requireCondition(test.expected)
				// Peers that keep its blocks late cannot prevent its return.
				nodes[lateID].setLocalCauses(test.commonBusyTime, 0)
				time.Sleep(20 * time.Second)
				requireCondition(Healthy)
			})
		})
	}
}

func (n *testNode) setLocalCauses(executionTime time.Duration, lossyPeerCount chain.ValidatorID) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.executionTime, n.lossyPeers = executionTime, chain.Bitmap{}
	for id := range lossyPeerCount {
		n.lossyPeers.Set(id)
	}
}
