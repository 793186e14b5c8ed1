package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

func TestIdleTimeBeforeOffsetChangeIsNotLag(t *testing.T) {
	start := time.Unix(1000, 0)
	c := &clock{now: start, deadline: start.Add(time.Minute)}
	c.setOffset(time.Millisecond)
	c.setTime(start.Add(5 * time.Second))
	if slowdown := c.getSlowdown(); slowdown != 0 {
		t.Fatalf("slowdown is %v after an idle period, expected 0", slowdown)
	}
	c.setTime(start.Add(7 * time.Second))
	if slowdown := c.getSlowdown(); slowdown != 3*time.Second {
		t.Fatalf("slowdown is %v after a call that was 2 s late, expected 3s", slowdown)
	}
}

func TestMaxSlowdownRequiresRepeatedLag(t *testing.T) {
	c := &clock{now: time.Unix(1000, 0)}
	for index, expected := range []time.Duration{3 * time.Second, maxSlowdown} {
		c.setTimer(new(timer), time.Second)
		if c.setTime(c.now.Add(4700 * time.Millisecond)); c.getSlowdown() != expected {
			t.Fatalf("slowdown after %d calls of 4.7 s is %v, expected %v", index+1, c.getSlowdown(), expected)
		}
	}
}

func TestDiskStallAfterVoteDoesNotDelayRoundChangePast15Seconds(t *testing.T) {
	n := runRoundChange(t, func(n *testNetwork, node *testNode) { node.busyUntil = n.now.Add(4700 * time.Millisecond) })
	n.requireLastCommit(1, 15*time.Second)
}

func TestPausesDoNotLengthenTimeouts(t *testing.T) {
	const linkJitterAllowance = 200 * time.Millisecond
	baseline := runRoundChange(t, func(*testNetwork, *testNode) {}).listRunning()[0].GetStatus().Stages.Commit
	for pauseCount := 1; pauseCount <= 3; pauseCount++ {
		n := runRoundChange(t, func(n *testNetwork, node *testNode) {
			for range pauseCount {
				node.SetSuspects(n.now, chain.Bitmap{}) // A call is due when the pause starts.
				node.pause(2100 * time.Millisecond)
				n.runFor(2100 * time.Millisecond)
			}
		})
		n.requireLastCommit(1, baseline+linkJitterAllowance)
	}
}

// runRoundChange calls delay after a validator's vote at height 2, and fails round 0 of height 3.
func runRoundChange(t *testing.T, delay func(*testNetwork, *testNode)) *testNetwork {
	t.Helper()
	n := startNetwork(t, 4)
	n.runBlocks(1)
	directory := n.nodes[0].store.directory
	var nonProposers []*testNode
	for _, node := range n.nodes {
		if node.id != SelectProposer(directory, 3, 0) && node.id != SelectProposer(directory, 3, 1) {
			nonProposers = append(nonProposers, node)
		}
	}
	delayed, stopped := nonProposers[0], nonProposers[1]
	n.runUntil(2*slotLength, "vote at height 2", func() bool { return delayed.highestVoteHeight == 2 })
	delay(n, delayed)
	n.runToHeight(2, slotLength)
	// Every quorum of height 3 includes the delayed validator, which misses the block of round 0.
	stopped.stop()
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		switch message.(type) {
		case *protocol.Heartbeat, *protocol.Proposal, *protocol.Shard:
			return to != delayed.id || message.(protocol.RoundMessage).GetPosition().Round > 0
		}
		return true
	}
	n.runToHeight(3, 3*slotLength)
	return n
}
