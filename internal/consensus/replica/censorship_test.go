package replica

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// censorHandoffs makes the builders in faulty build empty ranges, and never ask for pacing.
func (n *testNetwork) censorHandoffs(faulty chain.Bitmap) {
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Handoff:
			if faulty.Has(to) {
				message.Size, message.Transactions = 0, nil
			}
		case *protocol.Capacity:
			message.RequiresPacing = message.RequiresPacing && !faulty.Has(from)
		}
		return true
	}
}

// requireLastAccountCanPay gives an honest validator one payment of the last account before each block.
func (n *testNetwork) requireLastAccountCanPay(faulty chain.Bitmap) {
	n.t.Helper()
	const blockCount = 30
	holder := n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool { return !faulty.Has(node.id) })]
	payment := n.signPayment(len(n.keys)-1, 1)
	for range blockCount {
		holder.Submit(n.now, [][]byte{payment})
		n.runBlocks(1)
	}
	n.requireExecuted()
}

// Faulty proposers name stripes that nobody holds, which every honest validator takes for an overflow of its downlink.
func TestPacingOfHonestValidatorsDoesNotLeaveOnlyFaultyBuilders(t *testing.T) {
	t.Parallel()
	for name, withholdsShards := range map[string]bool{"control": false, "withheld shards": true} {
		t.Run(name, func(t *testing.T) {
			faulty := chain.Bitmap{0b111}
			n := startNetwork(t, 10, func(n *testNetwork) { n.accountsPerRange = testAccountCount / testRangeCount })
			n.censorHandoffs(faulty)
			censor := n.filter
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				if proposal, isProposal := message.(*protocol.Proposal); isProposal && withholdsShards && faulty.Has(from) {
					data := make([]byte, 100_000)
					discard := func(chain.ValidatorID, *protocol.Shard) {}
					proposal.Parts[0] = n.nodes[from].current.round.shards.DealLane(0, data, discard)
					proposal.Parts[0].Hashes[0][0]++
				}
				return censor(from, to, message)
			}
			n.runToHeight(30, 60*slotLength)
			n.filter = censor
			n.requireLastAccountCanPay(faulty)
		})
	}
}

// The faulty validators are half of the members, and hold 0.1% of the stake.
func TestValidatorsWithLittleStakeDoNotAlwaysBuildTheLastRange(t *testing.T) {
	for name, faulty := range map[string]chain.Bitmap{"control": {}, "censors": {0b11110000}} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 8, func(n *testNetwork) {
				n.accountsPerRange = testAccountCount / 6
				for index := range 4 {
					n.genesis.Members[index].Stake = 1000
				}
			})
			n.censorHandoffs(faulty)
			n.requireLastAccountCanPay(faulty)
		})
	}
}

// Three of ten validators claim a fast uplink. Three honest ones have one, and the other four could decline.
func TestFalseUplinkRatesDoNotWinProposals(t *testing.T) {
	const blockCount, faultyCount, validatorCount = 100, 3, 10
	for name, isLying := range map[string]bool{"control": false, "false rates": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, validatorCount, useLinks(func(id int) linkProfile {
				if id >= 7 {
					return dataCentreLink
				}
				return homeLink
			}))
			faulty := chain.Bitmap{0b111}
			for id := range faulty.All() {
				if isLying {
					n.nodes[id].config.UplinkBitsPerSecond = dataCentreLink.uplinkBitsPerSecond
				}
			}
			proposedCount := 0
			for range blockCount {
				n.runBlocks(1)
				if faulty.Has(n.nodes[0].store.extension.Proposer) {
					proposedCount++
				}
			}
			if limit := blockCount * faultyCount * 3 / (2 * validatorCount); proposedCount > limit {
				t.Fatalf("faulty validators proposed %d of %d blocks, expected at most %d", proposedCount, blockCount, limit)
			}
		})
	}
}
