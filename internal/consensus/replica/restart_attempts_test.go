package replica

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// A precommit does not name its attempt, so anyone can aggregate those of several attempts with one block.
func TestPrecommitsOfSeveralAttemptsCertifyOnlyOneRestart(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	var plans [3]restart.Plan
	for index := range plans {
		restaked := createMember(index)
		restaked.Stake = 2
		plans[index] = *n.nodes[0].planRestart(chain.RosterChange{Upsert: []chain.Member{restaked}}, 1)
	}
	signers := make(map[chain.Hash]chain.Bitmap)
	for index, step := range []struct {
		planIndex int
		nodeIDs   []chain.ValidatorID
	}{
		{0, []chain.ValidatorID{0, 1}},
		{1, []chain.ValidatorID{2, 3}},
		{2, []chain.ValidatorID{2, 3, 0, 1, 0, 1, 2}}, // Validator 3 gives only a partial approval.
		{0, []chain.ValidatorID{0, 1, 3}},
	} {
		plan := plans[step.planIndex]
		plan.Attempt = uint32(index + 1)
		var approvals []restart.Approval
		for _, id := range step.nodeIDs {
			approval, err := n.nodes[id].ApproveRestart(n.now, &plan, approvals)
			n.requireNoError(err)
			if approvals = append(approvals, approval); len(approval.Precommits) > 0 {
				blockSigners := signers[plan.RestartBlock]
				blockSigners.Set(id)
				signers[plan.RestartBlock] = blockSigners
			}
		}
	}
	if first, third := signers[plans[0].RestartBlock].Count(), signers[plans[2].RestartBlock].Count(); first != 2 || third != 3 {
		t.Fatalf("the first block has %d of 4 precommits and the third has %d, expected 2 and 3", first, third)
	}
}

// The files of a completed restart must not release disks that are lost after it.
func TestOldApprovalsDoNotReleaseLostDisks(t *testing.T) {
	const committerID, laggingID = 0, 1
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.haltByWiping(n.nodes[2:]...)
	plan := n.nodes[committerID].planRestart(chain.RosterChange{}, 0)
	intact := n.approveRestart(plan, nil, n.nodes[:2]...)
	approvals := n.approveRestart(plan, intact, n.nodes[2:]...)
	isolateNode := func(id chain.ValidatorID) {
		n.deliveries, n.filter = nil, func(from, to chain.ValidatorID, _ protocol.Message) bool { return from != id && to != id }
	}
	isolateNode(laggingID)
	n.requireNoError(n.nodes[committerID].CommitRestart(n.now, plan, approvals))
	n.runUntil(10*slotLength, "two blocks after the restart", func() bool { return n.nodes[committerID].getHeight() == 5 })

	isolateNode(committerID)
	for _, node := range n.nodes[2:] {
		node.restartWith(vfs.NewMemory())
		node.highestVoteHeight = 0
	}
	n.runFor(slotLength)
	n.approveRestart(plan, intact, n.nodes[2:]...)
	n.requireNoError(n.nodes[laggingID].CommitRestart(n.now, plan, approvals))
	n.submitPayments(16, 1)
	n.runFor(6 * slotLength)
	if slices.ContainsFunc(n.nodes[2:], func(node *testNode) bool { return node.highestVoteHeight > 0 }) {
		t.Fatal("a wiped validator voted at a height that it had forgotten")
	}
}
