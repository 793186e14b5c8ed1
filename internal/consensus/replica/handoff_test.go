package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/mempool"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// listOtherExits returns count exits that are neither the next proposer nor its collectors.
func (n *testNetwork) listOtherExits(count int) []chain.ValidatorID {
	exits := n.nodes[0].peers.exits.Subtract(n.nodes[0].current.round.voter.collectors)
	exits.Clear(n.getProposer().id)
	return slices.Collect(exits.All())[:count]
}

func (n *testNetwork) setHandoffOffsets(exits []chain.ValidatorID, offset time.Duration) {
	for _, id := range exits {
		n.nodes[id].SetHandoffOffset(n.now, offset)
	}
}

// withholdHandoffs makes exits announce the longest delay and send nothing.
func (n *testNetwork) withholdHandoffs(exits []chain.ValidatorID) {
	n.setHandoffOffsets(exits, time.Hour)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		return message.GetKind() != protocol.KindHandoff || !slices.Contains(exits, from)
	}
}

// trickleHandoffs makes exits send a fragment every 250 ms at the next height, without ever passing account 0.
func (n *testNetwork) trickleHandoffs(exits []chain.ValidatorID) {
	n.withholdHandoffs(exits)
	proposer, payment := n.getProposer(), n.signPayment(0, 1)
	n.sequences[0]--
	for index := range 40 {
		fragment := &protocol.Handoff{Position: proposer.current.round.position, Offset: index * len(payment), Size: 41 * len(payment), Transactions: payment}
		n.scheduleEvent(n.getSlotTime(n.genesis.Parameters.HandoffOffset+time.Duration(index)*250*time.Millisecond), func() {
			for _, id := range exits {
				n.sendForged(id, proposer.id, fragment)
			}
		})
	}
}

func TestLessThanAThirdOfExitsCannotDelayTheBlockForLong(t *testing.T) {
	stopExits := func(n *testNetwork, exits []chain.ValidatorID) {
		for _, id := range exits {
			n.nodes[id].stop()
		}
	}
	for name, test := range map[string]struct {
		inject func(*testNetwork, []chain.ValidatorID)
		cost   time.Duration
	}{
		"dead before the round": {stopExits, 0},
		"dead in the round": {func(n *testNetwork, exits []chain.ValidatorID) {
			n.scheduleEvent(n.getSlotTime(0), func() { stopExits(n, exits) })
		}, 400 * time.Millisecond},
		"very slow mix":           {func(n *testNetwork, exits []chain.ValidatorID) { n.setHandoffOffsets(exits, time.Hour) }, 400 * time.Millisecond},
		"announces and withholds": {(*testNetwork).withholdHandoffs, 750 * time.Millisecond},
		"trickles":                {(*testNetwork).trickleHandoffs, 750 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			for _, count := range []int{1, 3} {
				n := startNetwork(t, 30)
				n.runBlocks(1)
				test.inject(n, n.listOtherExits(count))
				n.runBlocks(1)
				n.requireLastCommit(0, n.genesis.Parameters.HandoffOffset+450*time.Millisecond+test.cost)
			}
		})
	}
}

func TestFaultyHandoffDelaysABlockByAtMostHalfASecond(t *testing.T) {
	const maxDelay = 500 * time.Millisecond
	for name, inject := range map[string]func(*testNetwork, []chain.ValidatorID){
		"withheld": (*testNetwork).withholdHandoffs, "trickled": (*testNetwork).trickleHandoffs,
	} {
		measureCommitTime := func(faultyCount int) (latest time.Duration) {
			n := startNetwork(t, 30)
			n.runBlocks(1)
			inject(n, n.listOtherExits(faultyCount))
			n.runBlocks(1)
			for _, node := range n.listRunning() {
				latest = max(latest, node.GetStatus().Stages.Commit)
			}
			return latest
		}
		if delay := measureCommitTime(1) - measureCommitTime(0); delay > maxDelay {
			t.Errorf("a %s hand-off delays the commit by %v, expected at most %v", name, delay, maxDelay)
		}
	}
}

func TestPaymentsOfAnExitThatIsAlwaysSlowWaitAtMostOneBlock(t *testing.T) {
	n := startNetwork(t, 15, useLinks(getHomeLink))
	n.runBlocks(1)
	exit := n.nodes[n.listOtherExits(1)[0]]
	exit.SetHandoffOffset(n.now, 4*time.Second)
	for slot := range uint64(8) {
		for account, offset := range []time.Duration{n.genesis.Parameters.HandoffOffset + 250*time.Millisecond, 3900 * time.Millisecond} {
			n.scheduleEvent(n.getSlotTime(offset), func() { exit.Submit(n.now, [][]byte{n.signPayment(account, 1)}) })
		}
		n.runBlocks(1)
		early, _ := exit.store.state.GetAccount(0)
		if late, _ := exit.store.state.GetAccount(1); early.Sent.Count != slot+1 || late.Sent.Count != slot {
			t.Fatalf("%d early and %d late payments have executed, expected %d and %d", early.Sent.Count, late.Sent.Count, slot+1, slot)
		}
	}
}

func TestExitsThatFinishEarlyDoNotCutOffTheOthers(t *testing.T) {
	n := startNetwork(t, 30, useLinks(getHomeLink), func(n *testNetwork) { n.addAccounts(1000) })
	n.runBlocks(1)
	faulty := n.listOtherExits(4)
	honest := slices.DeleteFunc(slices.Collect(n.nodes[0].peers.exits.All()), func(id chain.ValidatorID) bool { return slices.Contains(faulty, id) })
	// The faulty exits send an empty hand-off first. With them, the fastest honest exit is the median.
	for index, id := range honest {
		n.nodes[id].SetHandoffOffset(n.now, 2*time.Second+time.Duration(index)*400*time.Millisecond)
	}
	for account := range 1000 {
		n.nodes[honest[account%len(honest)]].Submit(n.now, [][]byte{n.signPayment(account, 1)})
	}
	n.runBlocks(1)
	n.requireExecuted()
}

// Every heartbeat to one exit states a delay of 0, ends its hold and takes over all ranges.
func TestProposerCannotRequestAHandoffBeforeTheOffset(t *testing.T) {
	for drainTime, minDelay := range map[time.Duration]time.Duration{0: 0, 3 * time.Second: mempool.MaxStragglerDelay} {
		n := startNetwork(t, 15)
		n.runBlocks(1)
		exits, earliest := n.listOtherExits(1), n.getSlotTime(n.genesis.Parameters.HandoffOffset+minDelay)
		n.setHandoffOffsets(exits, drainTime)
		var sentAt time.Time
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			switch message := message.(type) {
			case *protocol.Heartbeat:
				if to == exits[0] {
					forged := *message
					forged.HandoffDelay, forged.TakenOver = 0, ^protocol.RangeSet(0)
					n.sendForged(from, to, &forged)
					return false
				}
			case *protocol.Handoff:
				if from == exits[0] && sentAt.IsZero() {
					sentAt = n.now
				}
			}
			return true
		}
		n.runBlocks(1)
		if delay := sentAt.Sub(earliest); delay < 0 || delay > 200*time.Millisecond {
			t.Errorf("drain time %v: the hand-off came %v after the offset plus %v, expected 0 to 200 ms",
				drainTime, delay, minDelay)
		}
	}
}

// excludeExits has every validator report exits as degraded until they have left the live set, and delays their hand-offs.
func (n *testNetwork) excludeExits(exits chain.Bitmap) {
	for _, node := range n.nodes {
		node.SetSuspects(n.now, chain.Bitmap{})
		node.SetDegraded(n.now, exits)
	}
	n.runBlocks(3)
	if live := n.nodes[0].store.directory.Live.Intersect(exits); live.Count() > 0 {
		n.t.Fatalf("%d of the exits are live, expected none", live.Count())
	}
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		kind := message.GetKind()
		isDelayed := exits.Has(from) && (kind == protocol.KindHandoff || kind == protocol.KindActions)
		if isDelayed {
			n.scheduleDelivery(n.now.Add(100*time.Millisecond), from, to, protocol.Encode(message))
		}
		return !isDelayed
	}
}

// requirePaymentInNextBlock submits a payment to node at offset into the next slot.
func (n *testNetwork) requirePaymentInNextBlock(node *testNode, offset time.Duration) {
	n.t.Helper()
	before, _ := node.store.state.GetAccount(0)
	n.scheduleEvent(n.getSlotTime(offset), func() { node.Submit(n.now, [][]byte{n.signPayment(0, 1)}) })
	n.runBlocks(1)
	if after, _ := node.store.state.GetAccount(0); after.Sent.Count != before.Sent.Count+1 {
		n.t.Fatalf("block %d lacks the payment that validator %d held", node.getHeight(), node.id)
	}
}

func TestExitThatIsNotInUseHandsOffInTime(t *testing.T) {
	n := startNetwork(t, 9)
	n.runBlocks(1)
	var excluded chain.Bitmap
	id := slices.Collect(n.nodes[0].peers.exits.All())[0]
	excluded.Set(id)
	n.excludeExits(excluded)
	for range 4 {
		n.requirePaymentInNextBlock(n.nodes[id], 0)
	}
}

func TestBlocksAwaitEveryExitIfNoneIsLive(t *testing.T) {
	n := startNetwork(t, 9)
	n.runBlocks(1)
	exits := n.nodes[0].peers.exits
	n.excludeExits(exits)
	for id := range exits.All() {
		n.requirePaymentInNextBlock(n.nodes[id], n.genesis.Parameters.HandoffOffset*9/10)
	}
}

func TestExitWhoseLinksAreAllCutIsNotAwaited(t *testing.T) {
	directory := startNetwork(t, 12).genesis.Directory()
	exits, middles := directory.Roster.GetLayerSet(chain.LayerExit), directory.Roster.Layer(chain.LayerMiddle)
	exit := directory.Roster.Layer(chain.LayerExit)[0]
	var group chain.Bitmap
	group.Set(exit)
	for index, middle := range middles {
		group.Set(middle)
		directory.CutLinks = chain.CutLinks(group.Append(nil))
		if index == len(middles)-1 {
			exits.Clear(exit)
		}
		if linked := (&tip{roster: directory.Roster, directory: directory}).listLinkedExits(); linked != exits {
			t.Errorf("with %d cut links, %d exits are awaited, expected %d", index+1, linked.Count(), exits.Count())
		}
	}
}
