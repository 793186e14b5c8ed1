package replica

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/ledger"
)

func useAccountsAsApprovers(n *testNetwork) {
	n.genesis.Roles.Approvers = []chain.Key{ledger.GetPublicKey(n.keys[0]), ledger.GetPublicKey(n.keys[1])}
}

// requireExpired submits an issue to every running validator in each block, as the office does, until it is rejected.
func (n *testNetwork) requireExpired(expirySlot uint64, afterSubmission func()) {
	n.t.Helper()
	contents := ledger.UnsignedTransaction{Kind: ledger.KindIssue, ExpirySlot: expirySlot, Outputs: []ledger.Output{{Amount: 5}}}
	issue, err := contents.Sign(n.genesis.ID(), n.keys[:2]...)
	n.requireNoError(err)
	for range 3 {
		for _, node := range n.listRunning() {
			node.Submit(n.now, [][]byte{issue})
		}
		afterSubmission()
		n.runToHeight(n.getHeight()+1, 5*slotLength)
	}
	records := n.nodes[0].store.state.GetSystem().Records
	if len(records) != 1 || !slices.Equal(records[0].Outcomes, ledger.SummarizeOutcomes([]ledger.Outcome{ledger.OutcomeExpired})) {
		n.t.Errorf("office log is %+v, expected the expired issue", records)
	}
}

func TestProposalThatExpiresDuringAHaltIsRejected(t *testing.T) {
	n := startNetwork(t, 3, useAccountsAsApprovers)
	n.runBlocks(2)
	n.nodes[2].stop()
	expirySlot := n.genesis.GetSlot(n.now) + 3
	n.runFor(2 * time.Minute)
	n.requireExpired(expirySlot, func() {
		if n.nodes[2].Replica == nil {
			n.nodes[2].start()
		}
	})
}

// The proposer builds its block as if no time had passed since the parent.
func TestFaultyProposerCannotIncludeAnExpiredProposal(t *testing.T) {
	n := startNetwork(t, 4, useAccountsAsApprovers)
	n.runBlocks(2)
	proposer := n.getProposer()
	n.filter = func(chain.ValidatorID, chain.ValidatorID, protocol.Message) bool {
		if b := proposer.current.round.builder; b != nil && b.body == nil && b.height == 3 {
			b.body = b.state.NewBodyBuilder(b.height, 0)
		}
		return true
	}
	n.requireExpired(proposer.store.proof.Header.Slot+1, func() {})
	if n.countEvents("untimely slot") == 0 {
		t.Error("setup: no validator refused a block")
	}
}

func TestUpgradeRepairsParametersThatOverflow(t *testing.T) {
	n := startNetwork(t, 4, func(n *testNetwork) {
		n.genesis.Format = chain.Format3
		n.genesis.Parameters.AnswerDeadline, n.genesis.Parameters.HandoffOffset = math.MaxInt64, 24*time.Hour
	})
	n.runFor(slotLength)
	n.approveRestart(n.nodes...)
	n.requireResumed()
}
