package peerwatch

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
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

func TestPingsMoveToMultiplesOfTheIntervalInNetworkTime(t *testing.T) {
	for _, clockError := range []time.Duration{-72*time.Hour - 130*time.Millisecond, 240 * time.Millisecond, 260 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			node := startNodes(t, clockError, clockError, clockError, clockError)[0]
			time.Sleep(15 * time.Second)
			node.Stop()
			synctest.Wait()
			var sentTimes []int64
			for key := range node.answeredPings.Range {
				sentTimes = append(sentTimes, key.(pingKey).sentAt)
			}
			slices.Sort(sentTimes)
			sentTimes = slices.Compact(sentTimes)
			for i := 1; i < len(sentTimes); i++ {
				if gap := time.Duration(sentTimes[i] - sentTimes[i-1]); (gap - pingInterval).Abs() > maxPingShift+gridtimer.Tick {
					t.Errorf("clock error %v: round %d follows the previous one after %v", clockError, i, gap)
				}
			}
			sinceGenesis := node.clock.ToNetwork(node.link.latest.sentAt).Sub(node.config.Genesis.Time)
			if offset := sinceGenesis - sinceGenesis.Round(pingInterval); len(sentTimes) < 28 || offset.Abs() > gridtimer.Tick {
				t.Errorf("clock error %v: the last of %d rounds is %v from a multiple of pingInterval", clockError, len(sentTimes), offset)
			}
		})
	}
}
