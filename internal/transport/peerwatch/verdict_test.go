package peerwatch

import (
	"fmt"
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
				time.Sleep(20 * time.Second)
				for _, node := range nodes[faultyCount:] {
					node.setLocalCauses(test.commonBusyTime, 0)
				}
				nodes[lateID].setLocalCauses(test.commonBusyTime+test.extraBusyTime, test.lossyPeerCount)
				nodes[lateID].isIdle.Store(true)
				nodes[lateID].blockLag.Store(int64(3 * time.Second))
				time.Sleep(20 * time.Second)
				requireCondition(t, nodes, lateID, test.expected)
				// Peers that keep its blocks late cannot prevent its return.
				nodes[lateID].setLocalCauses(test.commonBusyTime, 0)
				time.Sleep(20 * time.Second)
				requireCondition(t, nodes, lateID, Healthy)
			})
		})
	}
}

// The other validators save each block 2 s and commonLag after the boundary. Heartbeats leave at 5.5 s.
func TestSlowDiskIsSuspectedAtAnyCommitTime(t *testing.T) {
	const slowID = 6
	for commonLag := time.Duration(0); commonLag < 8*time.Second; commonLag += time.Second {
		for diskLag, expected := range map[time.Duration]Condition{
			1600 * time.Millisecond: Healthy, 5 * time.Second: Lagging, 30 * time.Second: Lagging,
		} {
			t.Run(fmt.Sprintf("commonLag=%v/diskLag=%v", commonLag, diskLag), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					nodes := startNodes(t, make([]time.Duration, slowID+1)...)
					setNetworkLag(nodes, commonLag)
					time.Sleep(40 * time.Second)
					nodes[slowID].blockLag.Add(int64(diskLag))
					nodes[slowID].setLocalCauses(diskLag, 0)
					time.Sleep(30 * time.Second)
					requireCondition(t, nodes, slowID, expected)
					nodes[slowID].blockLag.Store(int64(commonLag))
					time.Sleep(30 * time.Second)
					requireCondition(t, nodes, slowID, Healthy)
				})
			})
		}
	}
}

// A busy validator lacks one block at its heartbeat, and reports that block in the next one, just before it saves
// another in time.
func TestOneLateBlockCountsOnce(t *testing.T) {
	const lateID = 6
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, make([]time.Duration, lateID+1)...)
		nodes[lateID].setLocalCauses(5*time.Second, 0)
		time.Sleep(40 * time.Second)
		setNetworkLag(nodes[lateID:], 4*time.Second)
		time.Sleep(10 * time.Second)
		setNetworkLag(nodes[:lateID], 3*time.Second)
		time.Sleep(10 * time.Second)
		requireCondition(t, nodes, lateID, Healthy)
	})
}

// Of 13 validators, four honest ones save each block 0.1 s before their heartbeats, and the others 0.1 s after. The last
// is busier by half of the tolerance. The first four claim that they saved the previous block at its slot's boundary.
func TestFalseBlockAgesCannotMakeAPunctualValidatorLate(t *testing.T) {
	const faultyCount, busyID = 4, 12
	for name, extraBlockAge := range map[string]time.Duration{"control": 0, "false ages": 5600 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := startNodes(t, make([]time.Duration, busyID+1)...)
				setNetworkLag(nodes, 3600*time.Millisecond)
				setNetworkLag(nodes[faultyCount:2*faultyCount], 3400*time.Millisecond)
				nodes[busyID].setLocalCauses(1400*time.Millisecond, 0)
				for _, node := range nodes[:faultyCount] {
					node.extraBlockAge.Store(int64(extraBlockAge))
				}
				time.Sleep(60 * time.Second)
				requireCondition(t, nodes[faultyCount:], busyID, Healthy)
			})
		})
	}
}

func requireCondition(t *testing.T, observers []*testNode, id chain.ValidatorID, expected Condition) {
	t.Helper()
	for _, node := range observers {
		if actual := node.GetVerdict().Conditions[id]; actual != expected {
			t.Errorf("validator %d finds the condition %q for validator %d, expected %q", node.self, actual, id, expected)
		}
	}
}

// setNetworkLag delays the blocks of nodes by lag, which adds no busy time.
func setNetworkLag(nodes []*testNode, lag time.Duration) {
	for _, node := range nodes {
		node.isIdle.Store(true)
		node.blockLag.Store(int64(lag))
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

func TestOnlyFailuresOfOneProcessProlongASuspicion(t *testing.T) {
	const failingID = 6
	for relaunchCount, expected := range []Condition{Intermittent, Healthy} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startNodes(t, make([]time.Duration, failingID+1)...)
			nodes[failingID].isLying.Store(true) // A new process has a new link test.
			for range 2 {
				time.Sleep(30 * time.Second)
				nodes[failingID].down.Store(true)
				time.Sleep(12 * time.Second)
				nodes[failingID].relaunchCount.Add(uint64(relaunchCount))
				nodes[failingID].down.Store(false)
			}
			time.Sleep(15 * time.Second)
			requireCondition(t, nodes[:failingID], failingID, expected)
		})
	}
}
