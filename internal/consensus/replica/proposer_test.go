package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/lab/longtest"
)

// startLoadedNetwork returns a network on modelled links whose next block takes about half a second to upload.
func startLoadedNetwork(t *testing.T, getLink func(int) linkProfile) *testNetwork {
	t.Helper()
	n := startNetwork(t, 15, useLinks(func(id int) linkProfile {
		profile := getLink(id)
		profile.uplinkBitsPerSecond /= 20
		return profile
	}), func(n *testNetwork) { n.addAccounts(1000) })
	n.runBlocks(1)
	n.submitToExits(1000)
	return n
}

// getSlotTime returns the instant that is offset after the boundary of the next height's slot.
func (n *testNetwork) getSlotTime(offset time.Duration) time.Time {
	return n.listRunning()[0].current.schedule.getSlotStart().Add(offset)
}

// requireExecutedBy checks when each running validator except omitted executed the last block.
func (n *testNetwork) requireExecutedBy(deadline time.Time, omitted *testNode) {
	n.t.Helper()
	for _, node := range n.listRunning() {
		if node != omitted && node.executedAt.After(deadline) {
			n.t.Fatalf("validator %d executed the block %v after the deadline", node.id, node.executedAt.Sub(deadline))
		}
	}
}

func TestProposerFailureAtAnyInstantCostsLessThanASlot(t *testing.T) {
	offsetStep := longtest.Choose(600*time.Millisecond, 150*time.Millisecond)
	faults := map[string]func(*testNetwork, *testNode){
		"killed": func(_ *testNetwork, proposer *testNode) { proposer.stop() },
		"paused": func(n *testNetwork, proposer *testNode) { proposer.busyUntil = n.now.Add(3 * time.Second) },
		"cut off": func(n *testNetwork, proposer *testNode) {
			clear(proposer.link.queues[:])
			n.filter = func(from, to chain.ValidatorID, _ protocol.Message) bool {
				return from != proposer.id && to != proposer.id
			}
		},
	}
	for name, inject := range faults {
		for offset := -500 * time.Millisecond; offset < 2500*time.Millisecond; offset += offsetStep {
			t.Run(fmt.Sprint(name, offset), func(t *testing.T) {
				t.Parallel()
				n := startLoadedNetwork(t, getHomeLink)
				proposer, deadline := n.getProposer(), n.getSlotTime(7*time.Second)
				n.scheduleEvent(n.getSlotTime(offset), func() { inject(n, proposer) })
				n.runFor(deadline.Add(time.Second).Sub(n.now))
				witness := n.nodes[(proposer.id+1)%15]
				if witness.getHeight() != 2 || witness.stages.TransactionCount < 700 {
					t.Fatalf("height is %d with %d transactions, expected 2 with those of at least four exits", witness.getHeight(), witness.stages.TransactionCount)
				}
				n.requireExecutedBy(deadline, proposer)
			})
		}
	}
}

func TestTwentyProposersDieInConsecutiveSlots(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 70, useLinks(getHomeLink))
	n.runBlocks(1)
	var dead []chain.ValidatorID
	for range 20 {
		proposer, deadline := n.getProposer(), n.getSlotTime(7*time.Second)
		n.scheduleEvent(n.getSlotTime(n.genesis.Parameters.HandoffOffset+50*time.Millisecond), proposer.stop)
		n.runBlocks(1)
		n.requireExecutedBy(deadline, nil)
		dead = append(dead, proposer.id)
		n.setSuspects(n.listRunning(), dead...)
	}
}

func TestTwentySuspectedProposersOfOneHeightAreSkipped(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 70)
	n.runBlocks(1)
	deadline := n.getSlotTime(slotLength)
	var dead []chain.ValidatorID
	for round := range tendermint.Round(20) {
		dead = append(dead, SelectProposer(n.listRunning()[0].store.directory, 2, round))
		n.nodes[dead[round]].stop()
	}
	n.setSuspects(n.listRunning(), dead...)
	n.runToHeight(2, 3*slotLength)
	n.requireExecutedBy(deadline, nil)
}

func TestSlowProposerDeclinesAndSlowValidatorsRelayNothing(t *testing.T) {
	probe := startNetwork(t, 15)
	probe.runBlocks(1)
	slowID := probe.getProposer().id
	n := startLoadedNetwork(t, func(id int) linkProfile {
		if id == int(slowID) {
			return slowLink
		}
		return homeLink
	})
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if message.GetKind() == protocol.KindShard && from == slowID {
			t.Errorf("validator %d sent a shard to %d, expected the slow validator %d to upload none", from, to, slowID)
		}
		return true
	}
	n.runBlocks(1)
	n.requireExecuted()
	n.requireLastCommit(1, n.genesis.Parameters.HandoffOffset+2*time.Second)
}

// The last slowCount of five exits drain at slowOffset, and one of them receives a payment just before.
func TestProposerFollowsTheExitsDrainTime(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		offset, slowOffset time.Duration
		slowCount          int
		isPaymentDeferred  bool
	}{
		{0, 4500 * time.Millisecond, 5, false},
		{0, 2300 * time.Millisecond, 3, false},
		{3 * time.Second, 4 * time.Second, 3, false},
		{0, chain.GetDefaultParameters("").HandoffOffset + 350*time.Millisecond, 1, false},
		{3 * time.Second, 3350 * time.Millisecond, 1, false},
		{0, 2300 * time.Millisecond, 1, true},
		{3 * time.Second, 4 * time.Second, 1, true},
	} {
		n := startLoadedNetwork(t, getHomeLink)
		exits := slices.Collect(n.nodes[0].peers.exits.All())
		n.setHandoffOffsets(exits, test.offset)
		n.setHandoffOffsets(exits[5-test.slowCount:], test.slowOffset)
		submitAt := n.getSlotTime(test.slowOffset - time.Millisecond)
		n.scheduleEvent(submitAt, func() { n.nodes[exits[4]].Submit(n.now, [][]byte{n.signPayment(0, 1)}) })
		n.runBlocks(1)
		n.requireLastCommit(0, test.slowOffset+2*time.Second)
		if count := n.nodes[0].stages.TransactionCount; count < 1000 {
			t.Errorf("%+v: the block has %d payments, expected the 1000 that arrived in time", test, count)
		}
		if test.isPaymentDeferred {
			n.runBlocks(1)
		}
		n.requireExecuted()
		if count := n.countEvents("status broadcast") + n.countEvents("propose timeout"); count > 0 {
			t.Errorf("%+v: %d timeouts expired, expected none", test, count)
		}
	}
}

// Phones resend to different exits, so the pools overlap, and each holds sequence numbers with gaps.
func TestBacklogDrainsInFullBlocks(t *testing.T) {
	const blockBytes, accountCount, paymentCount = 1 << 16, 3000, 12_000
	for _, halt := range []time.Duration{0, time.Minute, 5 * time.Minute, 15 * time.Minute} {
		t.Run(halt.String(), func(t *testing.T) {
			t.Parallel()
			n := startNetwork(t, 9, func(n *testNetwork) {
				n.genesis.Parameters.MaxBlockBytes = blockBytes
				n.addAccounts(accountCount)
			})
			n.runBlocks(1)
			exits := slices.Collect(n.nodes[0].peers.exits.All())
			payments := make([][]byte, paymentCount)
			for index := range payments {
				payments[index] = n.signRandomPayment(index % accountCount)
			}
			resend := func() {
				for _, index := range n.random.Perm(paymentCount) {
					n.nodes[exits[n.random.IntN(len(exits))]].Submit(n.now, payments[index:index+1])
				}
			}
			n.filter = func(from, to chain.ValidatorID, _ protocol.Message) bool { return (from < 5) == (to < 5) }
			resend()
			n.runFor(halt)
			n.filter = nil
			for remainingCount, blockCount := paymentCount, 0; remainingCount > 0; blockCount++ {
				resend()
				n.runBlocks(1)
				node := n.nodes[0]
				size := len(node.store.latestRecord.Load().Body)
				if remainingCount -= node.stages.TransactionCount; size < blockBytes*9/10 && remainingCount > paymentCount/100 || blockCount > 8 {
					t.Fatalf("block %d of the backlog has %d bytes while %d payments wait", blockCount, size, remainingCount)
				}
			}
			n.requireExecuted()
		})
	}
}

func TestLateHeightHasTheFullBudget(t *testing.T) {
	n := startNetwork(t, 6)
	n.runBlocks(1)
	plan := &protocol.Plan{Relays: n.genesis.Directory().Live, RelayBitsPerSecond: defaultUplinkBitsPerSecond}
	expected := n.nodes[0].streams.getBlockBudget(plan)
	n.filter = func(from, to chain.ValidatorID, _ protocol.Message) bool { return (from < 3) == (to < 3) }
	if n.runFor(150 * time.Second); n.nodes[0].streams.getBlockBudget(plan) != expected || expected < 150_000*38 {
		t.Fatalf("budget is %d after a halt and %d before, expected room for 150,000 payments in both", n.nodes[0].streams.getBlockBudget(plan), expected)
	}
}

// The validators that are on time have prevoted nil, and are short of a quorum.
func TestLateProposerDoesNotUploadABlockThatCannotCommit(t *testing.T) {
	n := startLoadedNetwork(t, getHomeLink)
	proposer := n.getProposer()
	for step := range chain.ValidatorID(6) {
		n.nodes[(proposer.id+step)%15].busyUntil = n.getSlotTime(6 * time.Second)
	}
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		if shard, isShard := message.(*protocol.Shard); isShard && shard.Round == 0 {
			t.Fatal("the late proposer streamed its block")
		}
		return true
	}
	n.runBlocks(1)
	n.requireExecuted()
	n.requireLastCommit(1, 8*time.Second)
}

func TestSuspectedProposerIsSkippedWhenItsLastMessageStopsCounting(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(1)
	proposer := n.getProposer()
	observer := n.nodes[(proposer.id+1)%4]
	n.runFor(n.getSlotTime(-1200 * time.Millisecond).Sub(n.now))
	proposer.stop()
	n.setSuspects([]*testNode{observer}, proposer.id)
	n.requireNoError(observer.HandleMessage(n.now, proposer.id, protocol.Encode(&protocol.Status{Position: protocol.Position{Height: 2}, Reply: true})))
	if n.runFor(recentContact - time.Millisecond); observer.highestVoteHeight == 2 {
		t.Fatal("the validator voted while the proposer's message overrode the suspicion")
	}
	if n.runFor(time.Millisecond); observer.highestVoteHeight != 2 {
		t.Fatalf("the validator has not voted %v after the suspect's last message", recentContact)
	}
}
