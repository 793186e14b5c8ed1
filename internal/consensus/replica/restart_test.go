package replica

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/restart"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// haltByWiping gives the nodes empty disks, and returns once all nodes have caught up and the chain has stayed halted.
func (n *testNetwork) haltByWiping(nodes ...*testNode) {
	n.t.Helper()
	height := n.getHeight()
	for _, node := range nodes {
		node.restartWith(vfs.NewMemory())
	}
	if n.runFor(time.Minute); n.getHeight() != height {
		n.t.Fatalf("height went from %d to %d, expected a halt", height, n.getHeight())
	}
}

func (node *testNode) planRestart(change chain.RosterChange, attempt uint32) *restart.Plan {
	node.network.t.Helper()
	plan, err := node.PlanRestart(node.network.now, change, attempt)
	node.network.requireNoError(err)
	return plan
}

// approveRestart returns others and the approvals of nodes. A node whose first one is partial is asked again.
func (n *testNetwork) approveRestart(plan *restart.Plan, others []restart.Approval, nodes ...*testNode) []restart.Approval {
	n.t.Helper()
	for _, node := range slices.Concat(nodes, nodes) {
		approval, err := node.ApproveRestart(n.now, plan, others)
		n.requireNoError(err)
		others = append(slices.DeleteFunc(slices.Clone(others), func(other restart.Approval) bool { return other.VoteKey == approval.VoteKey }), approval)
	}
	return others
}

// requireOnlyOnePrecommit checks that no certificate of plan can be assembled, not even by hand.
func (n *testNetwork) requireOnlyOnePrecommit(plan *restart.Plan) {
	n.t.Helper()
	approvals := n.approveRestart(plan, nil, n.nodes...)
	n.requireRefusal(n.nodes[0].CommitRestart(n.now, plan, approvals), "stake 1 of 4")
	refusals := slices.DeleteFunc(approvals, func(a restart.Approval) bool {
		return len(a.Precommits) > 0 || !strings.Contains(a.Missing, "less than a third")
	})
	if len(refusals) != 3 {
		n.t.Fatalf("%d validators withheld their precommits, expected 3", len(refusals))
	}
}

func (n *testNetwork) requireRefusal(err error, expected string) {
	n.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		n.t.Fatalf("error is %v, expected %q", err, expected)
	}
}

func (n *testNetwork) requireApprovalRefused(node *testNode, plan *restart.Plan, others []restart.Approval, expected string) {
	n.t.Helper()
	approval, err := node.ApproveRestart(n.now, plan, others)
	if err == nil && len(approval.Precommits) == 0 {
		err = errors.New(approval.Missing)
	}
	n.requireRefusal(err, expected)
}

// requireResumed checks that every node, wiped or not, votes again and stores the whole chain.
func (n *testNetwork) requireResumed() {
	n.t.Helper()
	height := n.getHeight()
	n.runToHeight(height+3, 5*slotLength)
	for _, node := range n.listRunning() {
		// One that did not approve abstains a little longer, and a slow one may see a block decided before it votes.
		n.runUntil(5*slotLength, fmt.Sprint("a vote of validator ", node.id), func() bool { return node.highestVoteHeight > height })
		n.requireCompleteLog(node)
	}
}

// certifyWithoutCommit returns the next block once the given nodes, a quorum, have precommitted it and lost power.
// Every other node misses the block and its votes.
func (n *testNetwork) certifyWithoutCommit(quorum chain.Bitmap) (block chain.Hash) {
	var signers chain.Bitmap
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if vote, isVote := message.(*protocol.Vote); isVote && signer.IsLock(vote.Vote) {
			block = vote.Vote.Block
			signers.Set(from)
			return false
		}
		return quorum.Has(to) && message.GetKind() != protocol.KindStatus
	}
	n.runUntil(3*slotLength, "quorum of precommits", func() bool { return signers == quorum })
	n.filter, n.deliveries = nil, nil
	for _, node := range n.nodes {
		node.stop()
	}
	return block
}

func startWithoutCollectors(t *testing.T, count int) *testNetwork {
	return startNetwork(t, count, func(n *testNetwork) { n.genesis.Parameters.CollectorCount = 0 })
}

func TestRestartKeepsABlockThatAQuorumPrecommittedAndNobodySaved(t *testing.T) {
	for _, changesRoster := range []bool{false, true} {
		n := startWithoutCollectors(t, 4)
		n.runLoadedBlocks(10)
		proposer, roster := n.getProposer(), n.nodes[0].store.roster
		absent := n.nodes[(proposer.id+1)%4]
		for account := range testAccountCount {
			proposer.Submit(n.now, [][]byte{n.signPayment(account, 3)})
		}
		if changesRoster {
			restaked := createMember(int(absent.id))
			restaked.Stake = 2
			proposer.SubmitActions(n.now, chain.Actions{Change: n.certifyChange(chain.RosterChange{Upsert: []chain.Member{restaked}})})
		}
		quorum := roster.Occupied()
		quorum.Clear(absent.id)
		certified := n.certifyWithoutCommit(quorum)
		// One signer keeps its disk, and hides its lock from the validator that first proposes a restart.
		n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
			if status, isStatus := message.(*protocol.Status); isStatus && from == proposer.id {
				status.Certificates, status.Votes = nil, nil
			}
			return from != proposer.id || message.GetKind() != protocol.KindCertificate && message.GetKind() != protocol.KindProposal
		}
		proposer.start()
		absent.start()
		n.haltByWiping(n.nodes[(proposer.id+2)%4], n.nodes[(proposer.id+3)%4])
		first := absent.planRestart(chain.RosterChange{}, 0)
		n.requireApprovalRefused(proposer, first, nil, "may have been certified")
		n.approveRestart(first, nil, absent, n.nodes[(proposer.id+2)%4], n.nodes[(proposer.id+3)%4])

		n.filter = nil
		n.runFor(slotLength)
		plan := absent.planRestart(chain.RosterChange{}, 0)
		n.requireNoError(absent.CommitRestart(n.now, plan, n.approveRestart(plan, nil, slices.Concat(n.nodes, n.nodes)...)))
		if n.hashes[11] != certified || changesRoster != (plan.Change.Epoch == 1) {
			t.Fatalf("block 11 is %s, expected %s; plan is %+v", n.hashes[11], certified, plan)
		}
		n.requireResumed()
		n.requireExecuted()
	}
}

func TestRestartIsRefusedWhenOnlyLostDisksKnewTheLastBlock(t *testing.T) {
	n := startWithoutCollectors(t, 4)
	n.runLoadedBlocks(2)
	absent := n.nodes[(n.getProposer().id+1)%4]
	quorum := absent.store.roster.Occupied()
	quorum.Clear(absent.id)
	n.certifyWithoutCommit(quorum)
	absent.start()
	n.haltByWiping(n.nodes[(absent.id+1)%4], n.nodes[(absent.id+2)%4], n.nodes[(absent.id+3)%4])
	plan := absent.planRestart(chain.RosterChange{}, 0)
	n.requireOnlyOnePrecommit(plan)
	if n.runFor(time.Minute); n.getHeight() != 2 {
		t.Fatalf("height is %d after a refused restart, expected 2", n.getHeight())
	}
}

func TestRestoredBackupDoesNotCountAsAnIntactDisk(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	backup := n.nodes[1].fs.Clone()
	n.runLoadedBlocks(5)
	n.nodes[1].restartWith(backup)
	n.haltByWiping(n.nodes[2], n.nodes[3])
	plan := n.nodes[0].planRestart(chain.RosterChange{}, 0)
	n.requireOnlyOnePrecommit(plan)
}

func TestApprovalSurvivesPowerLossAndStopsVotes(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	plan := n.nodes[0].planRestart(chain.RosterChange{}, 0)
	approvals := n.approveRestart(plan, nil, n.nodes[:2]...)
	n.nodes[0].restartWith(n.nodes[0].fs)
	if n.runFor(time.Minute); n.getHeight() != 2 {
		t.Fatalf("height is %d, but half of the stake has approved a restart at height 3", n.getHeight())
	}
	modified := *plan
	modified.Slot--
	n.requireApprovalRefused(n.nodes[2], &modified, nil, "was modified")
	forged := n.approveRestart(plan, nil, n.nodes[2])
	forged[0].IsDiskIntact = false
	n.requireRefusal(n.nodes[3].CommitRestart(n.now, plan, append(forged, approvals...)), "not a signature of this restart")
	n.requireRefusal(n.nodes[3].CommitRestart(n.now, plan, append(approvals, approvals...)), "not more than two-thirds")
	n.requireNoError(n.nodes[3].CommitRestart(n.now, plan, append(approvals, n.approveRestart(plan, nil, n.nodes[2])...)))
	n.requireResumed()
	n.requireApprovalRefused(n.nodes[3], plan, nil, "last block is")
}

func TestOperatorsWithdrawOnlyFromARestartThatCannotBeCertified(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.haltByWiping(n.nodes[2:]...)
	first := n.nodes[0].planRestart(chain.RosterChange{}, 0)
	n.approveRestart(first, nil, n.nodes[:2]...)
	change := chain.RosterChange{Remove: []string{createMember(3).Name}}
	n.requireApprovalRefused(n.nodes[0], n.nodes[2].planRestart(change, 0), nil, "--attempt 2")

	second := n.nodes[2].planRestart(change, 2)
	approvals := n.approveRestart(second, nil, n.nodes[2])
	n.requireApprovalRefused(n.nodes[0], second, approvals, "which may be certified")
	approvals = n.approveRestart(second, approvals, n.nodes[3])
	n.requireApprovalRefused(n.nodes[3], first, nil, "--attempt 3")
	approvals = n.approveRestart(second, approvals, n.nodes...)
	n.requireNoError(n.nodes[0].CommitRestart(n.now, second, approvals))
	n.nodes[3].stop()
	n.requireResumed()
}

func TestRestartDoesNotReleaseADiskThatIsLostAfterIt(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.haltByWiping(n.nodes[2:]...)
	plan := n.nodes[0].planRestart(chain.RosterChange{}, 0)
	n.requireNoError(n.nodes[0].CommitRestart(n.now, plan, n.approveRestart(plan, nil, n.nodes...)))
	n.runToHeight(3, slotLength)
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		vote, isVote := message.(*protocol.Vote)
		return !isVote || vote.Vote.Type == chain.Prevote
	}
	n.runUntil(2*slotLength, "a vote after the restart", func() bool { return n.nodes[3].highestVoteHeight > 3 })
	n.filter, n.deliveries = nil, nil
	n.haltByWiping(n.nodes[2:]...)
}

func TestRestartCannotBeProposedInConsensus(t *testing.T) {
	n := startNetwork(t, 4)
	node, change := n.nodes[0], chain.RosterChange{RestartHeight: 1}
	for _, certified := range []*chain.CertifiedChange{{Change: change}, n.certifyChange(change)} {
		_, err := node.store.directory.Apply(additiveScheme{}, n.genesis, 1, 0, chain.Actions{Change: certified})
		n.requireRefusal(err, "cannot be proposed")
	}
}

// The files are those of a validator of release 8338c1c that had precommitted block 3 with a quorum. The candidate
// log holds the proposer's input, with duplicates, conflicts, gaps and cancellations, and not the body.
func TestUpgradeKeepsAFormat1BlockThatNobodySaved(t *testing.T) {
	const directory, certified = "testdata/format1-uncommitted/", "797c8f0507a14a5553c85f2c4036bbc2a04733199e9733ecd41ed816229d9fed"
	n := startNetwork(t, 4)
	genesis, err := chain.LoadGenesis(directory + "genesis.json")
	n.requireNoError(err)
	entries, err := os.ReadDir(directory + "data")
	n.requireNoError(err)
	n.genesis, n.hashes = genesis, map[uint64]chain.Hash{}
	for _, node := range n.nodes {
		disk := vfs.NewMemory()
		for _, entry := range entries[:len(entries)*min(int(node.id), 1)] { // Validator 0 has lost its disk.
			data, err := os.ReadFile(directory + "data/" + entry.Name())
			n.requireNoError(errors.Join(err, vfs.WriteFileAtomic(disk, entry.Name(), data)))
		}
		node.restartWith(disk)
	}
	if n.runFor(time.Minute); n.getHeight() != 2 || len(n.votes) > 0 {
		t.Fatalf("height is %d after %d votes in format 1, expected 2 and none", n.getHeight(), len(n.votes))
	}
	plan := n.nodes[0].planRestart(chain.RosterChange{}, 0)
	n.requireNoError(n.nodes[0].CommitRestart(n.now, plan, n.approveRestart(plan, nil, n.nodes[:3]...)))
	if roster := n.nodes[0].store.roster; n.hashes[3].String() != certified || roster.GetFormat(4) != chain.Format1 || roster.GetFormat(5) != chain.CurrentFormat {
		t.Fatalf("block 3 is %s, expected %s; protocol is %+v", n.hashes[3], certified, roster.Protocol)
	}
	for number := range n.sequences {
		account, _ := n.nodes[0].store.state.GetAccount(uint32(number))
		n.sequences[number] = account.Sent.Count
	}
	n.requireResumed()
	n.runLoadedBlocks(10)
	n.nodes[1].restartWith(vfs.NewMemory())
	n.runUntilRecovered(n.nodes[1])
	n.requireExecuted()
}
