package replica

import (
	"errors"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/consensus/signer"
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

func (n *testNetwork) isolateNode(id chain.ValidatorID) {
	n.deliveries, n.filter = nil, func(from, to chain.ValidatorID, _ protocol.Message) bool { return from != id && to != id }
}

// A backup of the keys that predates an approval does not erase it.
func TestApprovalOutlivesARestoredKeyDirectory(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	node := n.nodes[0]
	n.approveRestart(node.planRestart(chain.RosterChange{}, 0), nil, node)
	node.keyFS = vfs.NewMemory()
	for _, data := range []*vfs.Memory{node.fs, vfs.NewMemory()} {
		if node.restartWith(data); node.guard.approver.GetFencedHeight() != 3 {
			t.Fatalf("the fenced height is %d, expected 3", node.guard.approver.GetFencedHeight())
		}
	}
}

// Validators 0, 2 and 3 certify a restart. Then 2 and 3 are wiped, and are asked to approve another at its height.
func TestApprovalOutlivesTheDataDirectory(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	certified := n.nodes[0].planRestart(chain.RosterChange{}, 0)
	n.approveRestart(certified, nil, n.nodes[0], n.nodes[2], n.nodes[3])
	n.haltByWiping(n.nodes[2:]...)
	conflicting := n.nodes[0].planRestart(chain.RosterChange{}, 0)
	if n.nodes[1].CommitRestart(n.now, conflicting, n.approveRestart(conflicting, nil, slices.Concat(n.nodes, n.nodes)...)) == nil {
		t.Fatalf("blocks %.16s and %.16s are both certified at height 3", certified.RestartBlock, conflicting.RestartBlock)
	}
	certified.Attempt = conflicting.Attempt + 1
	approvals := n.approveRestart(certified, nil, slices.Concat(n.nodes, n.nodes)...)
	n.requireNoError(n.nodes[0].CommitRestart(n.now, certified, approvals))
	n.requireResumed()
}

// The files of a completed restart must not release disks that are lost after it.
func TestOldApprovalsDoNotReleaseLostDisks(t *testing.T) {
	t.Run("empty data directory", func(t *testing.T) { checkOldApprovals(t, false, false) })
	t.Run("backup of the keys", func(t *testing.T) { checkOldApprovals(t, true, false) })
	t.Run("backup of the data without signing state", func(t *testing.T) { checkOldApprovals(t, false, true) })
}

// checkOldApprovals restores directories from backups that were taken between the approval and the restart block.
func checkOldApprovals(t *testing.T, restoresKeys, restoresData bool) {
	const committerID, laggingID = 0, 1
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.haltByWiping(n.nodes[2:]...)
	plan := n.nodes[committerID].planRestart(chain.RosterChange{}, 0)
	intact := n.approveRestart(plan, nil, n.nodes[:2]...)
	approvals := n.approveRestart(plan, intact, n.nodes[2:]...)
	var keyBackups, dataBackups []*vfs.Memory
	for _, node := range n.nodes {
		keyBackups, dataBackups = append(keyBackups, node.keyFS.Clone()), append(dataBackups, node.fs.Clone())
	}
	n.isolateNode(laggingID)
	n.requireNoError(n.nodes[committerID].CommitRestart(n.now, plan, approvals))
	n.runUntil(10*slotLength, "two blocks after the restart", func() bool { return n.nodes[committerID].getHeight() == 5 })

	n.isolateNode(committerID)
	for _, node := range n.nodes[2:] {
		data := vfs.NewMemory()
		if restoresKeys {
			node.keyFS = keyBackups[node.id]
		}
		if restoresData {
			data = dataBackups[node.id]
			n.requireNoError(errors.Join(data.Remove(signer.FileName+".0"), data.Remove(signer.FileName+".1")))
		}
		node.restartWith(data)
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
