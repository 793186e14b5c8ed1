package replica

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/longtest"
	"github.com/bilvana/mixledger/internal/ledger"
)

const (
	testRangeCount    = 4
	dividedBlockCount = 6000 // payments
)

// startSlowUplinkNetwork returns a network after its first block, with testRangeCount ranges of accounts and the uplink
// of homeLink divided by uplinkDivisor.
func startSlowUplinkNetwork(t *testing.T, validatorCount, accountCount int, uplinkDivisor int64) *testNetwork {
	t.Helper()
	n := startNetwork(t, validatorCount, useLinks(func(int) linkProfile {
		profile := homeLink
		profile.uplinkBitsPerSecond /= uplinkDivisor
		return profile
	}), func(n *testNetwork) {
		n.addAccounts(accountCount)
		n.accountsPerRange = len(n.keys) / testRangeCount
	})
	n.runBlocks(1)
	return n
}

// startDividedNetwork returns a network whose next block has four ranges, and takes about half a second to upload.
func startDividedNetwork(t *testing.T) *testNetwork {
	t.Helper()
	n := startSlowUplinkNetwork(t, 48, dividedBlockCount/4, 4)
	exits := n.nodes[0].peers.exits
	for _, r := range n.waitForPlan().Ranges {
		exits.Clear(r.Builder) // A test may stop it.
	}
	holders := slices.Collect(exits.All())
	for index := range dividedBlockCount {
		n.nodes[holders[n.random.IntN(len(holders))]].Submit(n.now, [][]byte{n.signRandomPayment(index % len(n.keys))})
	}
	return n
}

// waitForPlan runs until the proposer of the next height has sent its plan.
func (n *testNetwork) waitForPlan() *protocol.Plan {
	proposer := n.getProposer()
	n.runUntil(slotLength, "plan", func() bool { return proposer.current.round.plan != nil })
	return proposer.current.round.plan
}

// stopBuilders stops count builders of the next height just after their hand-offs have left.
func (n *testNetwork) stopBuilders(count int) {
	for _, r := range n.waitForPlan().Ranges[1:][:count] {
		n.scheduleEvent(n.getSlotTime(n.genesis.Parameters.HandoffOffset+70*time.Millisecond), func() { n.nodes[r.Builder].Replica = nil })
	}
}

// forgeShards alters the shards that isForged selects.
func (n *testNetwork) forgeShards(isForged func(from, to chain.ValidatorID) bool) {
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if shard, isShard := message.(*protocol.Shard); isShard && isForged(from, to) {
			shard.Data = slices.Clone(shard.Data)
			shard.Data[len(shard.Data)/2] ^= 1
		}
		return true
	}
}

// measureCommit commits the next block, and returns the median validator's time of that.
func (n *testNetwork) measureCommit() time.Duration {
	n.t.Helper()
	n.runBlocks(1)
	var times []time.Duration
	for _, node := range n.listRunning() {
		times = append(times, node.stages.Commit)
	}
	slices.Sort(times)
	return times[len(times)/2]
}

func TestExitsExecuteWellBeforeTheUploadEnds(t *testing.T) {
	t.Parallel()
	n := startDividedNetwork(t)
	plan, handoffAt := n.waitForPlan(), n.getSlotTime(n.genesis.Parameters.HandoffOffset)
	n.runBlocks(1)
	n.requireExecuted()
	var latest [chain.LayerCount + 1]time.Duration
	for _, node := range n.nodes {
		layer := n.genesis.Members[node.id].Layer
		latest[layer] = max(latest[layer], node.executedAt.Sub(handoffAt))
	}
	if len(plan.Ranges) != testRangeCount || latest[chain.LayerExit]+250*time.Millisecond > latest[chain.LayerMiddle] {
		t.Fatalf("with %d ranges the layers executed by %v, expected %d and the exits 250 ms before the middles", len(plan.Ranges), latest[1:], testRangeCount)
	}
	if count := n.countEvents("shard request") + n.countEvents("range taken over") + n.countEvents("status broadcast"); count > 0 {
		t.Fatalf("%d slow paths were taken, expected none", count)
	}
}

func TestFaultyBuilderCostsNoTransactionAndNoRound(t *testing.T) {
	fromBuilder := func(alter func(n *testNetwork, to chain.ValidatorID, shard *protocol.Shard) bool) func(*testNetwork) {
		return func(n *testNetwork) {
			builder := n.waitForPlan().Ranges[2].Builder
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				shard, isShard := message.(*protocol.Shard)
				return !isShard || from != builder || shard.Stripe.Lane != 2 || alter(n, to, shard)
			}
		}
	}
	dealInstead := func(getData func(*testNetwork) []byte) func(*testNetwork) {
		return func(n *testNetwork) {
			builder := n.nodes[n.waitForPlan().Ranges[2].Builder]
			dealAt := n.getSlotTime(n.genesis.Parameters.HandoffOffset - 150*time.Millisecond)
			n.scheduleEvent(dealAt, func() { builder.current.round.builder.dealLane(2, getData(n)) })
		}
	}
	for name, inject := range map[string]func(*testNetwork){
		"one dies":  func(n *testNetwork) { n.stopBuilders(1) },
		"all die":   func(n *testNetwork) { n.stopBuilders(testRangeCount - 1) },
		"withholds": fromBuilder(func(*testNetwork, chain.ValidatorID, *protocol.Shard) bool { return false }),
		"equivocates": fromBuilder(func(_ *testNetwork, to chain.ValidatorID, shard *protocol.Shard) bool {
			shard.Stripe.Hash[0] ^= byte(to % 2)
			return true
		}),
		"deals garbage": dealInstead(func(*testNetwork) []byte { return make([]byte, 5000) }),
		"deals another range": dealInstead(func(n *testNetwork) []byte {
			defer func() { n.sequences[0]-- }()
			return n.signPayment(0, 1)
		}),
	} {
		t.Run(name, func(t *testing.T) {
			if name != "one dies" && name != "equivocates" {
				longtest.SkipUnlessEnabled(t)
			}
			t.Parallel()
			n := startDividedNetwork(t)
			inject(n)
			n.runBlocks(1)
			n.requireExecuted()
			n.requireLastCommit(0, n.genesis.Parameters.HandoffOffset+3*time.Second)
		})
	}
}

func TestForgedShardsOfOneRelayCostNoTime(t *testing.T) {
	t.Parallel()
	control := startDividedNetwork(t).measureCommit()
	n := startDividedNetwork(t)
	plan := n.waitForPlan()
	for forger := range plan.Relays.All() {
		if !slices.ContainsFunc(plan.Ranges, func(r protocol.Range) bool { return r.Builder == forger }) {
			n.forgeShards(func(from, _ chain.ValidatorID) bool { return from == forger })
		}
	}
	if commit := n.measureCommit(); commit > control+100*time.Millisecond || n.countEvents("shard request") > 0 {
		t.Fatalf("commit at %v after %d repairs, and at %v without the forger", commit, n.countEvents("shard request"), control)
	}
	n.requireExecuted()
}

func TestForgedShardsOfManyRelaysDelayOnlyOneBlock(t *testing.T) {
	t.Parallel()
	const validatorCount = 16
	for name, hasOneVictim := range map[string]bool{"all receivers": false, "one receiver": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, validatorCount)
			victim := chain.ValidatorID(9)
			if n.getProposer().id == victim {
				victim++
			}
			for blockIndex := range 4 {
				proposer, requestsBefore := n.getProposer().id, n.sentCounts[protocol.KindShardRequest]
				// A proposer that forges the shards that it deals has no block, so another relay replaces it.
				forgers := slices.DeleteFunc([]chain.ValidatorID{0, 1, 2, 3, 4, 5}, func(id chain.ValidatorID) bool {
					return id == proposer
				})[:5]
				n.forgeShards(func(from, to chain.ValidatorID) bool {
					return slices.Contains(forgers, from) && (to == victim || !hasOneVictim)
				})
				for account := range 10 {
					n.nodes[account%validatorCount].Submit(n.now, [][]byte{n.signPayment(account, ledger.MaxRows)})
				}
				plan := n.waitForPlan()
				n.runBlocks(1)
				n.requireExecuted()
				hasRepaired := n.sentCounts[protocol.KindShardRequest] > requestsBefore
				if isFirst := blockIndex == 0; plan.HasProofs == isFirst || hasRepaired && !isFirst {
					t.Fatalf("block %d: HasProofs is %v and repair is %v, expected proofs and no repair after block 0", blockIndex, plan.HasProofs, hasRepaired)
				}
			}
		})
	}
}

// One faulty exit hands each builder as many payments with invalid signatures as the links deliver.
func TestInvalidSignaturesInAHandoffDoNotDelayEveryBlock(t *testing.T) {
	const invalidBytes, maxCheckedCount = 3 << 20, 500
	n := startNetwork(t, 10)
	n.runBlocks(1)
	faultyID := n.listOtherExits(1)[0]
	template := n.signPayment(0, 1)
	n.sequences[0]--
	n.waitForPlan()
	proposer := n.getProposer()
	for offset := 0; offset < invalidBytes-3000*len(template); {
		handoff := &protocol.Handoff{Position: proposer.current.round.position, Offset: offset + 1, Size: 1 << 27}
		for range 3000 {
			binary.BigEndian.PutUint64(template[len(template)-32:], uint64(offset))
			handoff.Transactions, offset = append(handoff.Transactions, template...), offset+len(template)
		}
		n.sendForged(faultyID, proposer.id, handoff)
	}
	proposer.Submit(n.now, [][]byte{n.signPayment(5, 1)})
	n.runBlocks(1)
	n.requireExecuted()
	if count := proposer.drops["invalid transaction"]; count == 0 || count > maxCheckedCount {
		t.Fatalf("the builder checked %d invalid signatures, expected 1 to %d", count, maxCheckedCount)
	}
}

// The faulty proposer of round 1 sends its plan and shards just before the hand-off of round 0.
func TestProposerOfTheNextRoundCannotOccupyTheRelays(t *testing.T) {
	t.Parallel()
	control := startDividedNetwork(t).measureCommit()
	n := startDividedNetwork(t)
	plan, store := *n.waitForPlan(), n.nodes[0].store
	faulty, position := n.nodes[SelectProposer(store.directory, store.height, 1)], protocol.Position{Height: store.height, Round: 1}
	plan.Ranges = []protocol.Range{{Builder: faulty.id}}
	heartbeat := &protocol.Heartbeat{Position: position, Plan: &plan}
	for _, node := range n.nodes {
		n.sendForged(faulty.id, node.id, heartbeat)
	}
	round := faulty.current.getRound(1)
	round.recordHeartbeat(heartbeat)
	round.shards.DealLane(0, make([]byte, 1000*erasure.MaxShardSize), func(relay chain.ValidatorID, shard *protocol.Shard) {
		n.sendForged(faulty.id, relay, shard)
	})
	n.requireNoError(faulty.Advance(n.now))
	if commit := n.measureCommit(); commit > control+200*time.Millisecond {
		t.Fatalf("commit at %v, and at %v without the shards", commit, control)
	}
}

func TestBudgetFollowsTheFasterOfTwoLargeBlocks(t *testing.T) {
	parameters := chain.GetDefaultParameters(chain.ScheduleSlotted)
	plan := &protocol.Plan{RelayBitsPerSecond: 20e6}
	for id := range chain.ValidatorID(240) {
		plan.Relays.Set(id)
	}
	history := streamHistory{tip: &tip{parameters: &parameters}}
	full := history.getBlockBudget(plan)
	for _, step := range []struct {
		name           string
		size, expected int
		duration       time.Duration
	}{
		{"one slow block", 8 << 20, full, 12 * time.Second},
		{"two slow blocks", 8 << 20, 6 << 20, 8 * time.Second},
		{"one stalled block", 8 << 20, 6 << 20, time.Hour},
		{"two stalled blocks", 8 << 20, full / 4, time.Hour},
		{"a small block", 1 << 20, full, time.Hour},
	} {
		history.recordBlock(step.size, 2*time.Second, 2*time.Second, 2*time.Second+step.duration)
		if budget := history.getBlockBudget(plan); budget != step.expected {
			t.Errorf("budget after %s is %d, expected %d", step.name, budget, step.expected)
		}
	}
}
