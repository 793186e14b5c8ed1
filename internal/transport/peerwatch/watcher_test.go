package peerwatch

import (
	"math/rand/v2"
	"sync"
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
	clockError                atomic.Int64
	down, notReady, lossyLink atomic.Bool
	// isDeaf drops what the node receives, and isLying makes it pass its own link test.
	isDeaf, isLying atomic.Bool
	// lossPercent applies to what the node sends, and so do extraDelay and blockLag to its heartbeats and blocks.
	lossPercent, extraDelay, blockLag atomic.Int64
	answeredPings, heardTimes         sync.Map
	nodes                             []*testNode
	// isIdle means that the node spends its blockLag waiting for data, not for its disk.
	isIdle atomic.Bool
	// extraBlockAge is what a faulty node adds to the age of its last block.
	extraBlockAge atomic.Int64
	relaunchCount atomic.Uint64
	// The Watcher's mutex guards these. The node loses a tenth of the datagrams from lossyPeers.
	lossyPeers              chain.Bitmap
	datagramCounts          [chain.MaxValidators]DatagramCounts
	executionTime, busyTime time.Duration
}

// accumulateBusyTime adds one slot's work and returns the total.
func (n *testNode) accumulateBusyTime() time.Duration {
	n.busyTime += n.executionTime
	if !n.isIdle.Load() {
		n.busyTime += max(time.Duration(n.blockLag.Load()), 0)
	}
	return n.busyTime
}

func (n *testNode) GetDatagramCounts(id chain.ValidatorID) DatagramCounts {
	counts := &n.datagramCounts[id]
	counts.Sent += 100
	counts.Received += uint64(100 - selectIf(n.lossyPeers.Has(id), 10))
	return *counts
}

func (n *testNode) GetInstance(id chain.ValidatorID) uint64 {
	return 1 + n.nodes[id].relaunchCount.Load()
}

func (n *testNode) isDelivered(recipient *testNode) bool {
	return !n.down.Load() && !recipient.isDeaf.Load() && rand.Int64N(100) >= n.lossPercent.Load()
}

type pingKey struct {
	to     chain.ValidatorID
	sentAt int64
}

func (n *testNode) Ping(to chain.ValidatorID) {
	if recipient := n.nodes[to]; n.isLying.Load() || n.isDelivered(recipient) && recipient.isDelivered(n) {
		n.answeredPings.Store(pingKey{to, time.Now().UnixNano()}, true)
		n.heardTimes.Store(to, time.Now())
	}
}

func (n *testNode) IsPingAnswered(id chain.ValidatorID, since time.Time) bool {
	_, isAnswered := n.answeredPings.Load(pingKey{id, since.UnixNano()})
	return isAnswered
}

func (n *testNode) GetLastHeard(id chain.ValidatorID) time.Time {
	value, _ := n.heardTimes.Load(id)
	heardAt, _ := value.(time.Time)
	return heardAt
}

// getLastBlock saves each slot's block 2 s and blockLag after its boundary.
func (n *testNode) getLastBlock(genesis *chain.Genesis) SavedBlock {
	offset := 2*time.Second + time.Duration(n.blockLag.Load())
	slot := genesis.GetSlot(time.Now().Add(-offset))
	savedAt := genesis.GetSlotStart(slot).Add(offset - time.Duration(n.extraBlockAge.Load()))
	return SavedBlock{Height: slot, Slot: slot, SavedAt: savedAt}
}

func (n *testNode) listSuspects() chain.Bitmap { return n.GetVerdict().GetSuspects() }

// startNodes starts one watcher for each clock error.
func startNodes(t *testing.T, clockErrors ...time.Duration) []*testNode {
	network := chaintest.NewNetwork(t, len(clockErrors), chain.GetDefaultParameters(""))
	nodes := make([]*testNode, len(clockErrors))
	for index, clockError := range clockErrors {
		node := &testNode{nodes: nodes}
		node.clockError.Store(int64(clockError))
		node.clock = NewClock(func() time.Time { return time.Now().Add(time.Duration(node.clockError.Load())) })
		node.Watcher = New(Config{
			Genesis: network.Genesis, Clock: node.clock, VoteKey: network.Genesis.Members[index].VoteKey,
			Links: node, IsBlocked: func() bool { return false }, GetBusyTime: node.accumulateBusyTime,
			GetLastBlock: func() SavedBlock { return node.getLastBlock(network.Genesis) },
			IsReady:      func() bool { return !node.notReady.Load() }, OnChange: func() {},
			Send: func(to chain.ValidatorID, reliable bool, message []byte) {
				if node.isDelivered(nodes[to]) && (reliable || !node.lossyLink.Load()) {
					time.AfterFunc(linkDelay+time.Duration(node.extraDelay.Load()),
						func() { _ = nodes[to].HandleMessage(chain.ValidatorID(index), message) })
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
			if offset := time.Until(node.clock.ToNetwork(time.Now())); !node.clock.IsSynchronized() ||
				offset.Abs() > offsetDeadband {
				t.Errorf("node %d: network time is off by %v", index, offset)
			}
		}
	})
}

func TestNetworkTimeFollowsCorrectedWallClocks(t *testing.T) {
	for _, clockError := range []time.Duration{-10 * time.Minute, 72 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startNodes(t, 0, clockError, clockError, clockError)
			expectTrueTime := func(event string) {
				time.Sleep(25 * time.Second)
				for index, node := range nodes {
					if offset := time.Until(node.clock.ToNetwork(time.Now())); offset.Abs() > offsetDeadband {
						t.Errorf("node %d: network time is off by %v after %s", index, offset, event)
					}
					if suspects := node.listSuspects(); suspects.Count() > 0 {
						t.Errorf("node %d suspects %08b after %s", index, suspects[0], event)
					}
				}
			}
			time.Sleep(25*time.Second + linkDelay/2)
			for _, node := range nodes {
				node.clockError.Store(0)
			}
			expectTrueTime("the correction")
			nodes[0].clockError.Store(int64(clockError))
			expectTrueTime("a step of one clock")
		})
	}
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
		if suspects := nodes[0].listSuspects(); suspects != chaintest.NewBitmap(1, 2) {
			t.Fatalf("suspects are %08b, expected validators 1 and 2", suspects[0])
		}
		nodes[1].down.Store(false)
		nodes[2].notReady.Store(false)
		time.Sleep(10 * time.Second)
		if suspects := nodes[0].listSuspects(); suspects.Count() > 0 {
			t.Fatalf("suspects are %08b after recovery", suspects[0])
		}
	})
}

func TestSickPeerIsSuspectedWithinThreeSlotsAndReturns(t *testing.T) {
	const sickID = 5
	for name, test := range map[string]struct {
		setFault func(node *testNode, isSick bool)
		expected Condition
	}{
		"deaf, and says that it is healthy": {func(n *testNode, isSick bool) {
			n.isDeaf.Store(isSick)
			n.isLying.Store(true)
		}, Deaf},
		"delayed, and says that it is healthy": {func(n *testNode, isSick bool) {
			n.extraDelay.Store(selectIf(isSick, int64(time.Second)))
		}, Delayed},
		"40% loss": {func(n *testNode, isSick bool) { n.lossPercent.Store(selectIf(isSick, 40)) }, Lossy},
		"slow disk": {func(n *testNode, isSick bool) {
			n.blockLag.Store(selectIf(isSick, int64(2*time.Second)))
		}, Lagging},
		"hung disk": {func(n *testNode, isSick bool) {
			n.blockLag.Store(selectIf(isSick, int64(30*time.Second)))
		}, Lagging},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := startNodes(t, make([]time.Duration, 24)...)
				time.Sleep(40 * time.Second)
				test.setFault(nodes[sickID], true)
				time.Sleep(30 * time.Second)
				matchCount := 0
				for _, node := range nodes {
					verdict := node.GetVerdict()
					if verdict.Conditions[sickID] == test.expected &&
						verdict.GetSuspects() == chaintest.NewBitmap(sickID) {
						matchCount++
					}
				}
				if matchCount < len(nodes)/3 {
					t.Fatalf("%d of %d validators find that it %v, expected a third", matchCount, len(nodes),
						test.expected)
				}
				test.setFault(nodes[sickID], false)
				time.Sleep(80 * time.Second)
				for index, node := range nodes {
					if suspects := node.listSuspects(); suspects.Count() > 0 {
						t.Fatalf("validator %d suspects %d peers after the recovery", index, suspects.Count())
					}
				}
			})
		})
	}
}

func selectIf(condition bool, value int64) int64 {
	if condition {
		return value
	}
	return 0
}

func TestPeerThatFailsRepeatedlyStaysSuspectedBetweenItsFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, make([]time.Duration, 6)...)
		nodes[1].isLying.Store(true)
		time.Sleep(20 * time.Second)
		for failureCount := 1; failureCount <= 3; failureCount++ {
			nodes[1].down.Store(true)
			time.Sleep(10 * time.Second)
			nodes[1].down.Store(false)
			time.Sleep(20 * time.Second)
			if suspects := nodes[0].listSuspects(); suspects.Has(1) != (failureCount > 1) {
				t.Fatalf("suspected is %v two slots after failure %d", suspects.Has(1), failureCount)
			}
		}
		time.Sleep(time.Minute)
		if suspects := nodes[0].listSuspects(); suspects.Has(1) {
			t.Fatal("the peer has not returned after eight slots")
		}
	})
}

// The faulty validators answer half of the pings, which spoils most samples, and claim blocks far ahead or behind.
func TestLessThanAThirdCannotMakeAnHonestValidatorSuspect(t *testing.T) {
	const faultyCount = 7
	for _, blockLag := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			nodes := startNodes(t, make([]time.Duration, 3*faultyCount+1)...)
			time.Sleep(20 * time.Second)
			for _, node := range nodes[:faultyCount] {
				node.lossPercent.Store(50)
				node.blockLag.Store(int64(blockLag))
			}
			for range 60 {
				time.Sleep(5 * time.Second)
				for index, node := range nodes[faultyCount:] {
					for id := range node.listSuspects().All() {
						if id >= faultyCount {
							t.Fatalf("validator %d finds that %d %v", faultyCount+index, id,
								node.GetVerdict().Conditions[id])
						}
					}
				}
			}
		})
	}
}

func TestPeerThatKeepsChangingItsClaimCausesFewChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := startNodes(t, 0, 0, 0, 0)
		time.Sleep(18 * time.Second)
		changeCount, previous := 0, nodes[0].listSuspects()
		for index := range 100 {
			if err := nodes[0].HandleMessage(1, heartbeat{ready: index%2 == 1}.encode()); err != nil {
				t.Fatal(err)
			}
			if suspects := nodes[0].listSuspects(); suspects != previous {
				changeCount, previous = changeCount+1, suspects
			}
		}
		if changeCount == 0 || changeCount > maxChangesPerCycle {
			t.Fatalf("the suspects changed %d times, expected 1 to %d", changeCount, maxChangesPerCycle)
		}
	})
}

// answeringLinks counts pings, all of which are answered.
type answeringLinks struct{ pingCount atomic.Int64 }

func (l *answeringLinks) Ping(chain.ValidatorID)                           { l.pingCount.Add(1) }
func (l *answeringLinks) IsPingAnswered(chain.ValidatorID, time.Time) bool { return true }
func (l *answeringLinks) GetLastHeard(chain.ValidatorID) time.Time         { return time.Now() }

func (*answeringLinks) GetInstance(chain.ValidatorID) uint64 { return 0 }

func (l *answeringLinks) GetDatagramCounts(chain.ValidatorID) DatagramCounts { return DatagramCounts{} }

func TestTrafficAt960ValidatorsIsOneHeartbeatPerPeerAndAConstantNumberOfPings(t *testing.T) {
	const validatorCount, slotCount = 960, 100
	synctest.Test(t, func(t *testing.T) {
		network, links := chaintest.NewNetwork(t, validatorCount, chain.GetDefaultParameters("")), new(answeringLinks)
		var watcher *Watcher
		var heartbeatCount atomic.Int64
		watcher = New(Config{
			Genesis: network.Genesis, Clock: NewClock(time.Now), VoteKey: network.Genesis.Members[0].VoteKey, Links: links,
			IsReady: func() bool { return true }, IsBlocked: func() bool { return false }, OnChange: func() {},
			GetBusyTime:  func() time.Duration { return 0 },
			GetLastBlock: func() SavedBlock { return SavedBlock{SavedAt: time.Now()} },
			Send: func(to chain.ValidatorID, _ bool, message []byte) {
				heartbeatCount.Add(1)
				sent, _ := wire.Decode(message, readHeartbeat)
				answer := heartbeat{ready: true, sentAt: sent.sentAt + int64(linkDelay), echo: sent.sentAt}
				time.AfterFunc(2*linkDelay, func() { _ = watcher.HandleMessage(to, answer.encode()) })
			},
		})
		watcher.SetRoster(network.Directory.Roster)
		go watcher.Run()
		defer watcher.Stop()
		time.Sleep(20 * time.Second)
		heartbeatCount.Store(0)
		links.pingCount.Store(0)
		time.Sleep(slotCount * 10 * time.Second)
		heartbeats, pings := heartbeatCount.Load()/slotCount, links.pingCount.Load()/slotCount
		if suspects := watcher.GetVerdict().GetSuspects(); heartbeats != validatorCount-1 || pings > 240 ||
			suspects.Count() > 0 {
			t.Fatalf("%d heartbeats and %d pings per slot, with %d suspects", heartbeats, pings, suspects.Count())
		}
	})
}

func FuzzHeartbeat(f *testing.F) {
	f.Add(heartbeat{sentAt: 5, echo: 1, held: 2}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		received, err := wire.Decode(data, readHeartbeat)
		if err == nil && string(received.encode()) != string(data) {
			t.Fatalf("%+v is not canonical", received)
		}
	})
}

func TestRequestsTo960SlowPeersHaveABoundedRate(t *testing.T) {
	const validatorCount, duration = 960, 100 * time.Second
	synctest.Test(t, func(t *testing.T) {
		network := chaintest.NewNetwork(t, validatorCount, chain.GetDefaultParameters(""))
		var watcher *Watcher
		var requestCount, roundTrip atomic.Int64
		roundTrip.Store(int64(2 * maxSampleRoundTrip))
		clock := NewClock(time.Now)
		watcher = New(Config{
			Genesis: network.Genesis, Clock: clock, VoteKey: network.Genesis.Members[0].VoteKey, Links: new(answeringLinks),
			IsReady: func() bool { return false }, IsBlocked: func() bool { return false }, OnChange: func() {},
			GetBusyTime:  func() time.Duration { return 0 },
			GetLastBlock: func() SavedBlock { return SavedBlock{SavedAt: time.Now()} },
			Send: func(to chain.ValidatorID, _ bool, message []byte) {
				if sent, _ := wire.Decode(message, readHeartbeat); sent.request {
					requestCount.Add(1)
					answer := heartbeat{sentAt: sent.sentAt + int64(linkDelay), echo: sent.sentAt}
					time.AfterFunc(time.Duration(roundTrip.Load()), func() { _ = watcher.HandleMessage(to, answer.encode()) })
				}
			},
		})
		watcher.SetRoster(network.Directory.Roster)
		go watcher.Run()
		defer watcher.Stop()
		time.Sleep(requestBatchInterval / 2)
		if count := requestCount.Load(); count != requestBatchSize {
			t.Errorf("%d requests at once, expected %d", count, requestBatchSize)
		}
		time.Sleep(duration)
		if rate := requestCount.Load() / int64(duration.Seconds()); rate > 110 || clock.IsSynchronized() {
			t.Errorf("%d requests a second, expected at most 110; synchronized is %v", rate, clock.IsSynchronized())
		}
		roundTrip.Store(int64(2 * linkDelay))
		time.Sleep(12 * time.Second)
		if !clock.IsSynchronized() {
			t.Error("no network time 12 s after the round trips became short")
		}
	})
}
