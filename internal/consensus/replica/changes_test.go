package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// checkMove tells nodes that a move of validator 0 has passed their checks, and returns its change.
func (n *testNetwork) checkMove(lifetime time.Duration, nodes ...*testNode) chain.RosterChange {
	roster := n.nodes[0].store.roster
	move := chain.CertifiedChange{Change: roster.BuildMove(0, "moved.test:1")}
	move.Signers.Set(0)
	move.Signature = n.nodes[0].config.Signer.Sign(move.Change.SignBytes(n.nodes[0].chainID))
	next, err := roster.Apply(move.Change, 0, 0)
	n.requireNoError(err)
	for _, node := range nodes {
		node.SetCheckedChanges(n.now, []CheckedChange{{Change: move, Next: next, Presence: chain.Presence{Responders: move.Signers}, Expiry: n.now.Add(lifetime)}})
	}
	return move.Change
}

func (n *testNetwork) requireRosterEpoch(expected uint32) {
	n.t.Helper()
	if epoch := n.nodes[0].store.roster.Epoch; epoch != expected {
		n.t.Fatalf("roster epoch is %d, expected %d", epoch, expected)
	}
}

func TestChangeThatNoQuorumHasCheckedCostsNoRound(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.checkMove(time.Hour, n.nodes[:2]...)
	n.runBlocks(8)
	if n.requireRosterEpoch(0); n.countEvents("round change") > 0 {
		t.Fatalf("%d round changes, expected 0", n.countEvents("round change"))
	}
	n.checkMove(time.Hour, n.nodes...)
	n.runBlocks(1)
	n.requireRosterEpoch(1)
}

func TestProposerCannotSkipTheChecksOfAChange(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.checkMove(time.Second, n.nodes...) // The others' checks expire before the block.
	proposer := n.getProposer()
	readiness := &protocol.Readiness{Position: proposer.current.round.position, Changes: []chain.Hash{protocol.HashChange(n.checkMove(time.Hour, proposer))}}
	for id := range proposer.store.roster.Occupied().All() {
		n.sendForged(id, proposer.store.self, readiness)
	}
	n.runBlocks(2)
	if n.requireRosterEpoch(0); n.nodes[(proposer.store.self+1)%4].GetStatus().Drops["unready change"] != 1 {
		t.Fatal("the proposer has not proposed the change, or a voter has not refused it")
	}
}

func TestMemberThatHasJustFailedDoesNotCountForAChange(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.checkMove(time.Hour, n.nodes...)
	for _, node := range n.nodes {
		node.guard.checkedChanges[0].Presence = chain.Presence{} // Validator 0 does not run at its new address.
	}
	failed := n.nodes[3]
	if failed == n.getProposer() {
		failed = n.nodes[2]
	}
	failed.stop()
	for _, node := range n.listRunning() {
		if voters := node.GetStatus().Voters; !voters.Has(failed.id) {
			t.Fatalf("validator %d has already noticed the failure", node.id)
		}
	}
	n.runBlocks(1)
	n.requireRosterEpoch(0)
}
