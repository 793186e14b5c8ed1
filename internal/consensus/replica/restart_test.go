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
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// haltByWiping gives the nodes empty disks, and returns once all nodes have caught up and the chain has stayed halted.
func (n *testNetwork) haltByWiping(nodes ...*testNode) {
	n.t.Helper()
	height := n.getHeight()
	for _, node := range nodes {
		node.relaunchWith(vfs.NewMemory())
	}
	if n.runFor(time.Minute); n.getHeight() != height {
		n.t.Fatalf("height went from %d to %d, expected a halt", height, n.getHeight())
	}
}

// approveRestart has the operator of each node approve a restart after the node's last block.
func (n *testNetwork) approveRestart(nodes ...*testNode) {
	n.t.Helper()
	for _, node := range nodes {
		n.requireNoError(node.ApproveRestart(n.now, node.getHeight()+1))
	}
}

func (n *testNetwork) requireHalted() {
	n.t.Helper()
	height := n.getHeight()
	n.runFor(5 * time.Minute)
	if n.getHeight() != height {
		n.t.Fatalf("height went from %d to %d, expected a halt", height, n.getHeight())
	}
}

// requireSilentInRestart checks that none of nodes has signed a vote in a restart round.
func (n *testNetwork) requireSilentInRestart(nodes ...*testNode) {
	n.t.Helper()
	for slot := range n.votes {
		if slot.vote.Round >= chain.RestartRound && slices.Contains(nodes, n.nodes[slot.signer]) {
			n.t.Fatalf("validator %d signed %+v", slot.signer, slot.vote)
		}
	}
}

func (n *testNetwork) isolateNode(id chain.ValidatorID) {
	n.deliveries, n.filter = nil, func(from, to chain.ValidatorID, _ protocol.Message) bool {
		return from != id && to != id
	}
}

func (n *testNetwork) requireRefusal(err error, expected string) {
	n.t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		n.t.Fatalf("error is %v, expected %q", err, expected)
	}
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
		// The others prevote the restart block. The locked validator refuses it, so the wiped ones lack an intact third.
		n.approveRestart(n.nodes...)
		n.requireHalted()

		n.filter = nil
		n.runToHeight(12, 5*time.Minute)
		if n.hashes[11] != certified || absent.store.roster.RestartHeight != 12 ||
			changesRoster != (absent.store.roster.Epoch == 2) {
			t.Fatalf("block 11 is %s, expected %s; roster is %+v", n.hashes[11], certified, absent.store.roster)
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
	n.approveRestart(n.nodes...)
	n.requireHalted()
	n.requireSilentInRestart(n.nodes[(absent.id+1)%4], n.nodes[(absent.id+2)%4], n.nodes[(absent.id+3)%4])
}

func TestRestoredBackupDoesNotCountAsAnIntactDisk(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	backup := n.nodes[1].fs.Clone()
	n.runLoadedBlocks(5)
	n.nodes[1].relaunchWith(backup)
	n.haltByWiping(n.nodes[2], n.nodes[3])
	n.approveRestart(n.nodes...)
	n.requireHalted()
	n.requireSilentInRestart(n.nodes[1:]...)
}

func TestApprovalSurvivesPowerLossAndStopsVotes(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.requireRefusal(n.nodes[0].ApproveRestart(n.now, 4), "next height is 3")
	n.approveRestart(n.nodes[:2]...)
	for _, node := range n.nodes {
		node.relaunchWith(node.fs)
	}
	n.requireRefusal(n.nodes[2].ApproveRestart(n.now, 3), "has not caught up")
	n.runUntil(slotLength, "the saved approvals", func() bool {
		status := n.nodes[3].GetStatus()
		return status.Disk == protocol.DiskTrusted.String() && status.RestartApprovers == chain.Bitmap{0b11} && status.VotingStake == 0
	})
	n.requireSilentInRestart(n.nodes...)
	// The others join, since the ordinary rounds have no quorum.
	n.requireResumed()
	for slot := range n.votes {
		if slot.vote.Height == 3 && slot.vote.Round <= chain.RestartRound {
			t.Fatalf("validator %d signed %+v, expected no vote in an ordinary round of the approved height", slot.signer, slot.vote)
		}
	}
	n.requireRefusal(n.nodes[3].ApproveRestart(n.now, 3), "restart is complete")
}

func TestApprovalOfAStaleValidatorEndsWithItsProcess(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.haltByWiping(n.nodes[2:]...)
	n.approveRestart(n.nodes[0], n.nodes[3])
	for _, expected := range []chain.Bitmap{{0b1001}, {0b0001}} {
		n.runFor(slotLength)
		for _, node := range n.nodes {
			if approvers := node.GetStatus().RestartApprovers; approvers != expected {
				t.Fatalf("validator %d lists the approvers %04b, expected %04b", node.id, approvers[0], expected[0])
			}
		}
		n.nodes[3].relaunchWith(n.nodes[3].fs)
	}
}

func TestApprovalOfAMinorityExpires(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.approveRestart(n.nodes[0])
	n.runUntil(10*slotLength, "a vote of the approver", func() bool { return n.nodes[0].highestVoteHeight > 2 })
	height := n.nodes[0].highestVoteHeight
	if height != 3+signer.ApprovalSpan || n.nodes[0].store.roster.RestartHeight != 0 {
		t.Fatalf("first vote is of height %d, expected %d without a restart", height, 3+signer.ApprovalSpan)
	}
}

func TestRestartDoesNotReleaseADiskThatIsLostAfterIt(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.haltByWiping(n.nodes[2:]...)
	n.approveRestart(n.nodes...)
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
		node.relaunchWith(disk)
	}
	if n.runFor(time.Minute); n.getHeight() != 2 || len(n.votes) > 0 {
		t.Fatalf("height is %d after %d votes in format 1, expected 2 and none", n.getHeight(), len(n.votes))
	}
	n.approveRestart(n.nodes[:3]...)
	// Validator 0 stores the block in today's form, and must be able to read it again.
	n.runUntil(slotLength, "a vote", func() bool { return n.nodes[0].highestVoteHeight > 0 })
	n.deliveries = nil
	n.nodes[0].relaunchWith(n.nodes[0].fs)
	if len(n.nodes[0].current.candidates.blocks) != 1 {
		t.Fatal("validator 0 has lost the stored block")
	}
	n.runUntil(slotLength, "the end of the check", n.nodes[0].guard.isCaughtUp)
	n.approveRestart(n.nodes[0])
	n.runToHeight(4, time.Minute)
	if roster := n.nodes[0].store.roster; n.hashes[3].String() != certified || roster.GetFormat(4) != chain.Format1 || roster.GetFormat(5) != chain.CurrentFormat {
		t.Fatalf("block 3 is %s, expected %s; protocol is %+v", n.hashes[3], certified, roster.Protocol)
	}
	for number := range n.sequences {
		account, _ := n.nodes[0].store.state.GetAccount(uint32(number))
		n.sequences[number] = account.Sent.Count
	}
	n.requireResumed()
	n.runLoadedBlocks(10)
	n.nodes[1].relaunchWith(vfs.NewMemory())
	n.runUntilRecovered(n.nodes[1])
	n.requireExecuted()
}

func TestChainResumesAfterAnAbandonedRestart(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	returnDisks := takeBackups(n.nodes[:2]...)
	n.haltByWiping(n.nodes[:2]...)
	n.approveRestart(n.nodes[:2]...)
	n.runFor(slotLength)
	returnDisks()
	n.runToHeight(3, 15*time.Second)
}

// A stale approver's process ends after the intact validators have locked the restart block.
func TestInterruptedRecoveryNeedsNoSecondApproval(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.haltByWiping(n.nodes[2:]...)
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool { return dropPrecommits(message) }
	n.approveRestart(n.nodes...)
	for _, node := range n.nodes[:2] {
		n.runUntil(slotLength, "a lock", func() bool { return node.guard.signer.GetRecord().State.LockedRound != tendermint.NoRound })
	}
	takeBackups(n.nodes[2:]...)()
	n.filter = nil
	n.runFor(slotLength)
	clear(n.votes) // A stale approver may contradict its lost votes.
	n.approveRestart(n.nodes[2:]...)
	n.runToHeight(3, time.Minute)
	if n.runFor(time.Minute); n.getHeight() == 3 {
		t.Fatalf("the chain halts again at restart block %d", n.getHeight())
	}
	n.requireResumed()
	if height := n.nodes[0].store.roster.RestartHeight; height != 4 {
		t.Fatalf("the last restart block is %d, expected 4", height)
	}
}

// The stale approver has a quarter of the stake, and another quarter is missing.
func TestInterruptedRecoveryResumesWithAMissingMember(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.nodes[3].stop()
	n.haltByWiping(n.nodes[2])
	for _, node := range n.nodes[:2] {
		node.SetSuspects(n.now, chain.Bitmap{0b1000})
	}
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool { return dropPrecommits(message) }
	n.approveRestart(n.nodes[:3]...)
	for _, node := range n.nodes[:2] {
		n.runUntil(slotLength, "a lock", func() bool { return node.guard.signer.GetRecord().State.LockedRound != tendermint.NoRound })
	}
	takeBackups(n.nodes[2])()
	n.filter = nil
	n.runFor(slotLength)
	clear(n.votes) // A stale approver may contradict its lost votes.
	n.approveRestart(n.nodes[2])
	n.runToHeight(4, 2*time.Minute)
	n.requireResumed()
}
