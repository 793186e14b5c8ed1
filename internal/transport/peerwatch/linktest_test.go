package peerwatch

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestDeadPeersAreNoOutageOfTheOwnLink(t *testing.T) {
	for nodeCount, liveCount := range map[int]int{4: 2, 24: 6} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startNodes(t, make([]time.Duration, nodeCount)...)
			time.Sleep(20 * time.Second)
			for _, node := range nodes[liveCount:] {
				node.down.Store(true)
			}
			time.Sleep(3 * time.Minute) // All peers of one round may die together.
			for range 600 {
				time.Sleep(time.Second)
				if verdict := nodes[0].GetVerdict(); verdict.HasFaultyLink {
					t.Fatalf("with %d of %d nodes alive, node 0 finds that it %v", liveCount, nodeCount,
						verdict.Conditions[0])
				}
			}
		})
	}
}
