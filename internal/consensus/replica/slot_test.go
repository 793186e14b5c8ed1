package replica

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// runCheckingSlots commits count blocks, and requires the slot of each to start between earliest and latest, which
// count from the true time of its commit.
func (n *testNetwork) runCheckingSlots(count int, timeout, earliest, latest time.Duration) {
	n.t.Helper()
	for range count {
		n.runToHeight(n.getHeight()+1, timeout)
		header := n.listRunning()[0].store.proof.Header
		if offset := n.genesis.GetSlotStart(header.Slot).Sub(n.now); offset < earliest || offset > latest {
			n.t.Fatalf("slot of block %d starts %v after its commit, expected %v to %v", header.Height, offset, earliest, latest)
		}
	}
}

// A seller's page shows an incoming payment if the slot of its block is after the sale's creation.
func TestOldIncomingPaymentIsNotDatedAfterALaterSale(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, clockError := range []time.Duration{year, 200 * year, 2 * slotLength, -3 * slotLength, -year} {
		t.Run(fmt.Sprint(clockError), func(t *testing.T) {
			n := startNetwork(t, 4)
			n.runBlocks(5)
			n.getProposer().SetClockOffset(clockError)
			n.runCheckingSlots(8, 2*slotLength, -2*slotLength, slotTolerance)
		})
	}
}

// Two of seven validators propose a false slot and claim that time in their Status messages.
func TestLessThanAThirdOfTheStakeCannotSupportASlot(t *testing.T) {
	for _, claim := range []int64{1, math.MaxInt64, math.MinInt64, time.Unix(1_900_000_000, 0).UnixMilli()} {
		n := startNetwork(t, 7)
		n.runBlocks(3)
		faulty := []chain.ValidatorID{0, 1}
		for _, id := range faulty {
			n.nodes[id].SetClockOffset(min(max(time.UnixMilli(claim).Sub(n.now), -1000*time.Hour), 1000*time.Hour))
		}
		for range 10 {
			for _, from := range faulty {
				for _, node := range n.nodes[len(faulty):] {
					position := protocol.Position{Height: n.getHeight() + 1}
					n.sendForged(from, node.id, &protocol.Status{Position: position, Voting: true, Reply: true, UnixMilliseconds: claim})
				}
			}
			n.runCheckingSlots(1, 3*slotLength, -2*slotLength, slotTolerance)
		}
		if n.countEvents("untimely slot") == 0 {
			t.Fatal("setup: no faulty validator has proposed")
		}
	}
}

func TestBlocksContinueWhenNoTwoClocksAgree(t *testing.T) {
	for _, count := range []int{4, 30} {
		n := startNetwork(t, count)
		n.runBlocks(1)
		for index, node := range n.nodes {
			node.SetClockOffset(time.Duration(index) * time.Hour)
		}
		n.nodes[count-1].stop()
		n.runCheckingSlots(6, 3*slotLength, -3*slotLength, time.Duration(count)*time.Hour)
	}
}

// Validators lock on a block, and its precommits are lost for two minutes.
func TestLockedBlockIsNotRefusedForItsAge(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(1)
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Vote:
			return message.Vote.Type == chain.Prevote
		case *protocol.Status:
			message.Votes = nil
		}
		return true
	}
	n.runFor(2 * time.Minute)
	locked := n.nodes[0].current.machine.GetState().LockedValue
	n.filter = nil
	n.runToHeight(2, time.Minute)
	if n.hashes[2] != locked || n.nodes[0].store.proof.Certificate.Round == 0 {
		t.Fatalf("block 2 is %s, expected the locked block %x in a later round", n.hashes[2], locked)
	}
}

// Wallets and the ledger date a block by counting one slot per height from a known header.
func TestFaultyProposerCannotRepeatASlot(t *testing.T) {
	for name, decrement := range map[string]uint64{"control": 0, "slot of the parent": 1} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7)
			n.runBlocks(2)
			faulty, proposalCount := n.getProposer().id, 0
			n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
				if proposal, isProposal := message.(*protocol.Proposal); isProposal && from == faulty {
					proposal.Slot = n.genesis.GetSlot(n.now) - decrement
					proposalCount++
				}
				return true
			}
			n.runRequiringAscendingSlots(20)
			if proposalCount == 0 {
				t.Fatal("setup: the faulty validator has not proposed")
			}
		})
	}
}

// A proposer that is late by slotTolerance may claim the next slot. The next height must wait for the one after it.
func TestEarlySlotCostsTheNextHeightNoRound(t *testing.T) {
	n := startNetwork(t, 7)
	n.runBlocks(2)
	claimedSlot, resumeAt := n.nodes[0].store.proof.Header.Slot+2, n.getSlotTime(slotTolerance)
	for _, node := range n.nodes {
		node.busyUntil = resumeAt
	}
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		if proposal, isProposal := message.(*protocol.Proposal); isProposal && proposal.Height == 3 {
			proposal.Slot = claimedSlot
		}
		return true
	}
	n.runRequiringAscendingSlots(1)
	if slot := n.nodes[0].store.proof.Header.Slot; slot != claimedSlot || n.genesis.GetSlot(n.now) >= slot {
		t.Fatalf("setup: block 3 has slot %d, expected %d before its start", slot, claimedSlot)
	}
	n.runRequiringAscendingSlots(1)
	n.runToHeight(4, slotLength)
	n.requireLastCommit(0, slotLength)
}

// runRequiringAscendingSlots commits count blocks, and requires the slot of each to exceed that of its parent.
func (n *testNetwork) runRequiringAscendingSlots(count int) {
	n.t.Helper()
	node := n.nodes[0]
	for range count {
		parent := node.store.proof.Header
		n.runUntil(3*slotLength, "the next block", func() bool { return node.getHeight() > parent.Height })
		if header := node.store.proof.Header; header.Slot < parent.Slot+header.Height-parent.Height {
			n.t.Fatalf("block %d has slot %d, and block %d slot %d",
				parent.Height, parent.Slot, header.Height, header.Slot)
		}
	}
}

func TestClocksThatAreSetBackDelayTheNextBlockByUnder15Seconds(t *testing.T) {
	for setback := time.Duration(0); setback < 25*time.Second; setback += 700 * time.Millisecond {
		t.Run(setback.String(), func(t *testing.T) {
			n := startNetwork(t, 4)
			n.runBlocks(4)
			for _, node := range n.nodes {
				node.SetClockOffset(-setback)
			}
			n.runToHeight(5, 15*time.Second)
			n.requireLastCommit(0, slotLength)
		})
	}
}

// All clocks are correct. Validators receive each other's Status after a pause, round 0's proposal is lost, and the
// proposer of round 1 repeats the parent's slot.
func TestDelayedStatusDoesNotLetAProposerRepeatASlot(t *testing.T) {
	runWithControl(t, func(t *testing.T, isDelayed bool) {
		n := startNetwork(t, 4)
		n.runBlocks(4)
		parent, faulty := n.nodes[0].store.proof.Header, SelectProposer(n.nodes[0].store.directory, 5, 1)
		proposalCount := 0
		n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
			proposal, isProposal := message.(*protocol.Proposal)
			if isProposal && from == faulty {
				proposal.Slot = parent.Slot
				proposalCount++
			}
			return !isProposal || proposal.Round > 0
		}
		n.runFor(n.genesis.GetSlotStart(parent.Slot + 1).Sub(n.now))
		for _, node := range n.nodes {
			node.outbox.broadcast(node.store.roster.Occupied(), PriorityVote, true,
				node.current.gossip.buildStatus(node.current.round))
			if isDelayed {
				node.pause(12 * time.Second)
			}
		}
		n.runRequiringAscendingSlots(1)
		if proposalCount == 0 {
			t.Fatal("setup: the faulty validator has not proposed")
		}
	})
}

// The first proposer runs its round an hour before the genesis time, with a valid or an invalid block. Whoever proposes
// block 2 first repeats slot 0.
func TestProposerCannotStartTheChainBeforeTheGenesisTime(t *testing.T) {
	for _, name := range []string{"control", "valid block", "invalid block"} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Time = n.now.Add(time.Hour) })
			n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
				proposal, isProposal := message.(*protocol.Proposal)
				if isProposal && proposal.Round == 0 && proposal.Height <= 2 && name != "control" {
					proposal.Slot = 0
				}
				if isProposal && proposal.Round == 0 && proposal.Height == 1 && name == "invalid block" {
					proposal.Parts = nil
				}
				return true
			}
			proposer := n.getProposer()
			if name != "control" {
				proposer.SetClockOffset(time.Hour)
			}
			n.runFor(time.Minute)
			proposer.SetClockOffset(0)
			n.runFor(n.genesis.Time.Sub(n.now) - slotTolerance)
			if n.getHeight() > 0 {
				t.Fatalf("height is %d before the genesis time, expected 0", n.getHeight())
			}
			n.runToHeight(1, slotLength)
			n.runRequiringAscendingSlots(3)
		})
	}
}
