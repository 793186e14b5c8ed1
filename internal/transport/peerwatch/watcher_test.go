package peerwatch

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
)

const linkDelay = 60 * time.Millisecond

type testNode struct {
	*Watcher
	clock                     *Clock
	down, notReady, lossyLink atomic.Bool
}

// startNodes starts one watcher for each clock error.
func startNodes(t *testing.T, clockErrors ...time.Duration) []*testNode {
	network := chaintest.NewNetwork(t, len(clockErrors), chain.GetDefaultParameters(""))
	nodes := make([]*testNode, len(clockErrors))
	for index, clockError := range clockErrors {
		node := &testNode{clock: NewClock(time.Now().Add(clockError))}
		node.Watcher = New(Config{
			Genesis: network.Genesis, Clock: node.clock, VoteKey: network.Genesis.Members[index].VoteKey,
			IsReady: func() bool { return !node.notReady.Load() }, OnChange: func() {},
			Send: func(to chain.ValidatorID, reliable bool, message []byte) {
				if !node.down.Load() && (reliable || !node.lossyLink.Load()) {
					time.AfterFunc(linkDelay, func() { _ = nodes[to].HandleMessage(chain.ValidatorID(index), message) })
				}
			},
		})
		node.SetRoster(network.Directory.Roster)
		nodes[index] = node
	}
	for _, node := range nodes {
		go node.Run()
		t.Cleanup(node.Stop)
	}
	return nodes
}

func TestNetworkTimeIgnoresAMinorityOfWrongClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, 72*time.Hour, 0, -time.Hour, 0, 0)
		time.Sleep(25 * time.Second)
		for index, node := range nodes {
			if offset := time.Until(node.clock.ToNetwork(time.Now())); !node.clock.IsSynchronized() || offset.Abs() > offsetDeadband {
				t.Errorf("node %d: network time is off by %v", index, offset)
			}
		}
	})
}

// The 4 faulty validators are less than a third of all 13, and a majority of the 7 that answer.
func TestFaultyMinorityCannotSetNetworkTimeWhileOthersAreSilent(t *testing.T) {
	for _, faultyError := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			clockErrors := make([]time.Duration, 13)
			for index := 1; index <= 4; index++ {
				clockErrors[index] = faultyError
			}
			nodes := startNodes(t, clockErrors...)
			for _, node := range nodes[7:] {
				node.down.Store(true)
			}
			time.Sleep(25 * time.Second)
			clock := nodes[0].clock
			if offset := clock.GetOffset(); !clock.IsSynchronized() || offset.Abs() > offsetDeadband {
				t.Errorf("network time is off by %v", offset)
			}
		})
	}
}

func TestSilentAndUnreadyPeersAreSuspectedBeforePhonesRoute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, 0, 0, 0, 0)
		time.Sleep(14 * time.Second)
		nodes[1].down.Store(true)
		nodes[2].notReady.Store(true)
		nodes[3].lossyLink.Store(true) // A probe reaches it.
		time.Sleep(3100 * time.Millisecond)
		if suspects := nodes[0].GetSuspects(); suspects != chaintest.NewBitmap(1, 2) {
			t.Fatalf("suspects are %08b, expected validators 1 and 2", suspects[0])
		}
		nodes[1].down.Store(false)
		nodes[2].notReady.Store(false)
		time.Sleep(10 * time.Second)
		if suspects := nodes[0].GetSuspects(); suspects.Count() > 0 {
			t.Fatalf("suspects are %08b after recovery", suspects[0])
		}
	})
}

func FuzzHeartbeat(f *testing.F) {
	f.Add(heartbeat{sentAt: 5, echo: 1, held: 2}.encode(), int64(9))
	f.Fuzz(func(t *testing.T, data []byte, arrivedAt int64) {
		received, err := wire.Decode(data, readHeartbeat)
		if _, ok := received.measureOffset(arrivedAt); err == nil && (string(received.encode()) != string(data) || ok && received.echo == 0) {
			t.Fatalf("%+v is not canonical, or yields an offset without an echo", received)
		}
	})
}
