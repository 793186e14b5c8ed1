package replica

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/dissemination"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/longtest"
)

// startWithFaultyMajority starts a network whose members from honestCount on are faulty, and have 1 unit of stake
// where the others have 10,000.
func startWithFaultyMajority(t *testing.T, honestCount, count, rangeCount int) (n *testNetwork, faulty chain.Bitmap) {
	n = startNetwork(t, count, func(n *testNetwork) {
		n.accountsPerRange = testAccountCount / rangeCount
		for index := range honestCount {
			n.genesis.Members[index].Stake = 10_000
		}
	})
	for id := honestCount; id < count; id++ {
		faulty.Set(chain.ValidatorID(id))
	}
	return n, faulty
}

// forgeLane codes data as lane of round, and passes each shard of a relay in faulty to send.
func forgeLane(
	round *roundState, lane int, data []byte, faulty chain.Bitmap, send func(chain.ValidatorID, *protocol.Shard),
) {
	stream := dissemination.NewStream(dissemination.Config{
		Position: round.position, Proposer: round.proposerID, Plan: round.plan, GetLaneLimit: round.getLaneLimit,
	})
	stream.DealLane(lane, data, func(relay chain.ValidatorID, shard *protocol.Shard) {
		if faulty.Has(relay) {
			send(relay, shard)
		}
	})
}

// trickleShards makes one relay in faulty send each other validator a shard of a new stripe every 200 ms.
func (n *testNetwork) trickleShards(faulty chain.Bitmap) {
	for _, node := range n.nodes {
		round := node.current.round
		if faulty.Has(node.id) || round.proposal == nil || round.plan == nil {
			continue
		}
		var senders []chain.ValidatorID
		var shards []*protocol.Shard
		data := binary.BigEndian.AppendUint64(make([]byte, 500), n.random.Uint64())
		forgeLane(round, 0, data, faulty, func(relay chain.ValidatorID, shard *protocol.Shard) {
			senders, shards = append(senders, relay), append(shards, shard)
		})
		if len(shards) > 0 {
			index := n.random.IntN(len(shards))
			n.sendForged(senders[index], node.id, shards[index])
		}
	}
	n.scheduleEvent(n.now.Add(200*time.Millisecond), func() { n.trickleShards(faulty) })
}

// The faulty members hold under 0.1% of the stake and relay nothing, so every block needs repairs.
func TestTrickledShardsDoNotPostponeRepairsForever(t *testing.T) {
	for name, test := range map[string]struct {
		count       int
		isTrickling bool
	}{"control": {12, false}, "trickled shards": {12, true}, "4 honest members of 60": {60, true}} {
		t.Run(name, func(t *testing.T) {
			n, faulty := startWithFaultyMajority(t, 4, test.count, 1)
			n.runBlocks(1)
			n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
				return message.GetKind() != protocol.KindShard || !faulty.Has(from)
			}
			if test.isTrickling {
				n.trickleShards(faulty)
			}
			for range 3 {
				for account := range testAccountCount {
					payment := n.signPayment(account, 1)
					n.nodes[account%4].Submit(n.now, [][]byte{payment})
				}
				n.runToHeight(n.getHeight()+1, 2*time.Minute)
			}
			n.requireExecuted()
		})
	}
}

// The faulty members hold under 0.1% of the stake, and are enough relays to restore a stripe. They give each proposer
// an empty lane in the name of every builder, before the hand-off.
func TestRelaysCannotReplaceTheLaneOfAnHonestBuilder(t *testing.T) {
	for name, isForging := range map[string]bool{"control": false, "forged lanes": true} {
		t.Run(name, func(t *testing.T) {
			n, faulty := startWithFaultyMajority(t, 4, 12, 4)
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				heartbeat, isHeartbeat := message.(*protocol.Heartbeat)
				if !isForging || !isHeartbeat || heartbeat.Plan == nil || to != 11 {
					return true
				}
				n.scheduleEvent(n.now.Add(2*linkDelay), func() {
					round := n.nodes[from].current.round
					for lane := 1; round.plan != nil && lane < len(round.plan.Ranges); lane++ {
						chunk, _ := round.state.NewBodyBuilder(round.height, 0).BuildChunk(round.getRangeLimit())
						forgeLane(round, lane, chunk.GetData(), faulty, func(relay chain.ValidatorID, shard *protocol.Shard) {
							n.sendForged(relay, from, shard)
						})
					}
				})
				return true
			}
			n.requireLastAccountCanPay(faulty)
		})
	}
}

// Repairs make the honest validators ask for pacing, and a paced validator's wait grows with the exits' claimed delay.
func TestFalseHandoffDelaysPostponeRepairsForFewRounds(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	n, faulty := startWithFaultyMajority(t, 4, 16, 1)
	n.runBlocks(1)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		if capacity, isCapacity := message.(*protocol.Capacity); isCapacity && faulty.Has(from) {
			capacity.HandoffDelay = protocol.MaxHandoffDelay
		}
		return message.GetKind() != protocol.KindShard || !faulty.Has(from)
	}
	n.trickleShards(faulty)
	for range 4 {
		for account := range testAccountCount {
			n.nodes[account%4].Submit(n.now, [][]byte{n.signPayment(account, 3000)})
		}
		n.runToHeight(n.getHeight()+1, 90*time.Second)
	}
	n.requireExecuted()
}

// Faulty members that request repairs themselves leave each honest recipient an equal part of a source's uplink. The
// rate is that of 80 recipients at 20 Mbit/s. The faulty members also relay nothing, and trickle shards.
func TestSlowRepairsKeepTheirProgress(t *testing.T) {
	for name, bytesPerSecond := range map[string]time.Duration{"control": 2_500_000, "shared uplink": 31_000} {
		t.Run(name, func(t *testing.T) {
			const maxQueueDelay = 10 * time.Second
			n, faulty := startWithFaultyMajority(t, 4, 16, 1)
			n.runBlocks(1)
			drainedAt := make(map[[2]chain.ValidatorID]time.Time)
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				shard, isShard := message.(*protocol.Shard)
				if !isShard || faulty.Has(from) || !n.nodes[to].current.round.relay.askedPeers.Has(from) {
					return !isShard || !faulty.Has(from)
				}
				pair := [2]chain.ValidatorID{from, to}
				if delay := max(0, drainedAt[pair].Sub(n.now)); delay < maxQueueDelay {
					drainedAt[pair] = n.now.Add(delay + time.Duration(len(shard.Data))*time.Second/bytesPerSecond)
					n.scheduleDelivery(drainedAt[pair], from, to, protocol.Encode(message))
				}
				return false
			}
			n.trickleShards(faulty)
			for account := range 24 {
				payment := n.signPayment(account, 3000)
				for _, node := range n.nodes[:4] {
					node.Submit(n.now, [][]byte{payment})
				}
			}
			height := n.getHeight() + 1
			n.runUntil(10*time.Minute, "next block", func() bool { return n.getHeight() >= height })
		})
	}
}

// An entry's phones wait for its commit. Its sources have committed by the time that it asks, and replies can fill their
// uplinks for seconds.
func TestCommittedPeersRepairAnEntryBeforeTheirReplies(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 12)
	entries := n.nodes[0].store.roster.Layer(chain.LayerEntry)
	entry, sources, repairBytes := entries[0], chain.Bitmap{}, map[Priority]int{}
	if entry == n.getProposer().id {
		entry = entries[1]
	}
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if message.GetKind() == protocol.KindShardRequest && from == entry {
			sources.Set(to)
		}
		shard, isShard := message.(*protocol.Shard)
		if !isShard || to != entry {
			return true
		}
		if sources.Has(from) {
			repairBytes[n.priority] += len(shard.Data)
		}
		return sources.Has(from)
	}
	for account := range 8 {
		n.nodes[0].Submit(n.now, [][]byte{n.signPayment(account, 3000)})
	}
	n.runBlocks(1)
	n.requireExecuted()
	if urgentBytes := repairBytes[PriorityQuorum]; urgentBytes == 0 || urgentBytes > sources.Count()*maxUrgentRepairBytes {
		t.Errorf("%d sources sent repairs of %v bytes by priority, expected 1 to %d from each before the replies",
			sources.Count(), repairBytes, maxUrgentRepairBytes)
	}
}

// A slow CPU in the second wave needs the whole transfer of a large block to check it.
func TestExitsPrecedeTheSecondWaveOnlyInTheLastRanges(t *testing.T) {
	for name, test := range map[string]struct {
		uplinkBitsPerSecond int64
		expectsSharedLanes  bool
	}{"short upload": {20e6, false}, "long upload": {1e6, true}} {
		t.Run(name, func(t *testing.T) {
			link := linkProfile{test.uplinkBitsPerSecond, 100e6, 30 * time.Millisecond, 0}
			n := startNetwork(t, 12, useLinks(func(int) linkProfile { return link }), func(n *testNetwork) {
				n.addAccounts(3000)
				n.accountsPerRange = len(n.keys) / 2
			})
			n.runBlocks(1)
			n.submitToExits(3000)
			proposer, priorities := n.getProposer().id, make(map[int]Priority)
			n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
				shard, isShard := message.(*protocol.Shard)
				if isShard && to != proposer && n.genesis.Members[to].Layer == chain.LayerEntry && n.priority != PriorityBulk {
					priorities[shard.Stripe.Lane] = n.priority
				}
				return true
			}
			n.runToHeight(2, 3*slotLength)
			if isShared := priorities[0] == PriorityExits; isShared != test.expectsSharedLanes || priorities[1] != PriorityQuorum {
				t.Fatalf("the entries got the lanes with the priorities %v", priorities)
			}
		})
	}
}

func TestShardsThatOvertakeTheNamingOfFailedRelaysAreKept(t *testing.T) {
	n := startNetwork(t, 48)
	plan, proposer := n.waitForPlan(), n.getProposer()
	receiver := n.nodes[(int(proposer.id)+1)%len(n.nodes)]
	n.runUntil(time.Second, "the plan arrives", func() bool { return receiver.current.round.plan != nil })
	round := receiver.current.round
	var failed chain.Bitmap
	for id := range plan.Relays.All() {
		if id != receiver.id && id != proposer.id && 2*(failed.Count()+1) <= plan.Relays.Count() {
			failed.Set(id)
		}
	}
	dealer := dissemination.NewStream(dissemination.Config{
		Position: round.position, Self: proposer.id, Proposer: proposer.id, Plan: plan, GetLaneLimit: round.getLaneLimit,
	})
	deliverShard := func(relay chain.ValidatorID, shard *protocol.Shard) {
		if !failed.Has(relay) {
			round.handleMessage(relay, shard)
		}
	}
	part := dealer.DealLane(0, make([]byte, 60_000), deliverShard)
	dealer.SetFailedRelays(failed)
	dealer.DealToSubstitutes(deliverShard)
	if round.shards.HasData(part) {
		t.Fatal("the lane is restored without the substitutes' shards")
	}
	round.handleMessage(proposer.id, &protocol.Heartbeat{Position: round.position, FailedRelays: failed})
	if n.requireNoError(receiver.Advance(n.now)); !round.shards.HasData(part) {
		t.Fatalf("the lane is not restored, and the drops are %v", receiver.drops)
	}
}

// The quorum needs two validators whose earlier processes were sent every shard as a repair.
func TestNewProcessGetsTheRepairsOfItsPredecessorAgain(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(1)
	proposer := n.getProposer()
	recipients := []*testNode{n.nodes[(proposer.id+1)%4], n.nodes[(proposer.id+2)%4]}
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		return message.GetKind() != protocol.KindShard || to != recipients[0].id && to != recipients[1].id
	}
	proposer.Submit(n.now, [][]byte{n.signPayment(0, 500)}) // A lane below 32 KiB has proofs.
	n.runUntil(2*slotLength, "proposal", func() bool { return proposer.current.round.proposal != nil })
	n.runFor(3 * time.Second)
	if n.getHeight() != 1 || n.countEvents("shard request") == 0 {
		t.Fatalf("height is %d after %d requests, expected 1 and at least one request", n.getHeight(), n.countEvents("shard request"))
	}
	n.filter = nil
	for _, node := range recipients {
		node.stop()
		node.start()
	}
	n.runUntil(repairTimeout, "block 2", func() bool { return n.getHeight() == 2 })
}
