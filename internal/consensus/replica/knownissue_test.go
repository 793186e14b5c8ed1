package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// findRevertedBlock runs trigger and then the network for a minute, without its checks against earlier votes and
// blocks. It returns an error if the last block so far is replaced.
func (n *testNetwork) findRevertedBlock(trigger func()) error {
	height := n.getHeight()
	saved := n.hashes[height]
	clear(n.hashes)
	clear(n.votes)
	trigger()
	n.runFor(time.Minute)
	if hash, isCommitted := n.hashes[height]; isCommitted && hash != saved {
		return fmt.Errorf("saved block %d is replaced", height)
	}
	return nil
}

func TestKnownIssueVolumeSnapshotsOfEveryMemberRevertBlocks(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	restore := takeBackups(n.nodes...)
	n.runLoadedBlocks(2)
	knownissue.ExpectFailure(t, n.findRevertedBlock(restore))
}

// The disks and messages equal those of backups from before the first vote that are restored on every member.
func TestKnownIssueCopiesThatStartAfterTheGenesisTimeDoNotLaunch(t *testing.T) {
	n := startNetwork(t, 4)
	restore := takeBackups(n.nodes...)
	for _, node := range n.nodes {
		node.stop()
		node.isCopy = true
	}
	n.runFor(time.Minute)
	restore()
	var violation error
	if n.runFor(time.Minute); n.getHeight() == 0 {
		violation = errors.New("the network has no block a minute after every member started")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssueApproverWhoFalselyClaimsACurrentDiskRevertsBlocks(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.nodes[2].stop()
	restore := takeBackups(n.nodes[0])
	n.runToHeight(4, time.Hour)
	n.nodes[3].stop()
	knownissue.ExpectFailure(t, n.findRevertedBlock(func() {
		restore()
		n.nodes[1].restartWith(vfs.NewMemory())
		n.nodes[2].start()
		n.runFor(slotLength)
		for _, node := range n.listRunning() {
			n.requireNoError(node.AttestAndApproveRestart(n.now, 3))
		}
	}))
}

func TestKnownIssueSnapshotOfAnotherChainIsInstalledIfNoHolderHasTheLastHeader(t *testing.T) {
	n, node := startForkedNetwork(t, 17)
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		if chunk, isChunk := message.(*protocol.Chunk); isChunk && chunk.Object.Number < 16 {
			*chunk = protocol.Chunk{ChunkRequest: chunk.ChunkRequest}
		}
		return true
	}
	node.start()
	var violation error
	if n.runFor(time.Minute); node.failure == nil {
		violation = fmt.Errorf("validator follows the other chain at height %d", node.getHeight())
	}
	knownissue.ExpectFailure(t, violation)
}

// Retired keys can forge evidence of an earlier roster, and a restart must end the halt that true evidence causes.
func TestKnownIssueForkBeforeARosterChangeHaltsNoOtherValidator(t *testing.T) {
	n, node := startForkedNetwork(t, 5)
	n.changeRoster(chain.RosterChange{Parameters: &n.genesis.Parameters})
	node.start()
	n.requireForkReport(node)
	n.runFor(slotLength)
	height := n.getHeight()
	var violation error
	if n.runFor(time.Minute); n.getHeight() > height {
		violation = fmt.Errorf("the other chain continues to height %d", n.getHeight())
	}
	knownissue.ExpectFailure(t, violation)
}

func TestKnownIssuePowerLossOnAllErasesARecentWitness(t *testing.T) {
	knownissue.ExpectFailure(t, checkWitnessAfterPowerLoss(t, 500*time.Millisecond))
}

// A vote does not name its roster, so one of the abandoned chain is a valid witness.
func TestKnownIssueWitnessesOfAnAbandonedChainHaltTheChosenOne(t *testing.T) {
	n := startLateMember(t, 30)
	takeBackups(n.nodes[0], n.nodes[1], n.nodes[3])()
	height := n.nodes[3].getHeight()
	var violation error
	if n.runFor(2 * time.Minute); n.nodes[3].getHeight() <= height+1 {
		violation = fmt.Errorf("the chosen chain halts at height %d", height)
	}
	knownissue.ExpectFailure(t, violation)
}

// The transition's certificate has decided the height. The rest of the test follows the operator guide.
func TestKnownIssueAbandonedTransitionOfTheNextHeightNeedsASecondApproval(t *testing.T) {
	n, node := startForkedNetwork(t, 3)
	n.changeRoster(chain.RosterChange{Remove: []string{n.genesis.Members[3].Name}})
	n.storeTransitions(node, n.nodes[1])
	n.approveChainOf(node, n.nodes[:3]...)
	var violation error
	if n.runFor(time.Minute); n.getHeight() == 3 {
		violation = errors.New("no restart block follows the approvals")
		restore := takeBackups(n.nodes...)
		for _, member := range n.nodes {
			member.stop()
		}
		n.runFor(slotLength)
		restore()
		n.runFor(time.Minute)
		for _, member := range n.nodes {
			n.requireNoError(member.ApproveRestartAfterFork(n.now, 4))
		}
	}
	n.requireResumed()
	knownissue.ExpectFailure(t, violation)
}

// findStopByLateMember starts late, which holds an abandoned chain of blockCount blocks, and returns the failure of observer.
func (n *testNetwork) findStopByLateMember(late, observer *testNode, blockCount uint64) error {
	for _, node := range n.nodes {
		node.isFailureExpected = true
	}
	late.start()
	delete(n.hashes, late.getHeight()) // The start has reported its last block.
	n.runFor(time.Duration(blockCount) * slotLength)
	return observer.failure
}

// The stored approval covers only the restart block that followed it.
func TestKnownIssueLateMemberOfAnAbandonedChainStopsTheOthersAfterASecondRestart(t *testing.T) {
	const blockCount = 30
	n, node := startForkedNetwork(t, blockCount)
	late := n.nodes[2]
	late.stop()
	n.resumeChainOf(node, n.nodes[:2]...)
	n.approveRestart(n.listRunning()...)
	n.requireResumed()
	knownissue.ExpectFailure(t, n.findStopByLateMember(late, node, blockCount))
}

// An approval after the restart block is refused as complete, and so is not stored.
func TestKnownIssueLateMemberOfAnAbandonedChainStopsALateApprover(t *testing.T) {
	const blockCount = 30
	first, n := startNetwork(t, 7), startNetwork(t, 7)
	first.runLoadedBlocks(3)
	holder, late, approver := n.nodes[6], n.nodes[5], n.nodes[4]
	holder.stop()
	n.runToHeight(blockCount, time.Hour)
	holder.fs, n.hashes[3] = first.nodes[6].fs.Clone(), first.hashes[3]
	late.stop()
	approver.stop()
	n.resumeChainOf(holder, n.nodes[:4]...)
	approver.restartWith(vfs.NewMemory())
	n.runBlocks(3)
	_ = approver.ApproveRestartAfterFork(n.now, 4) // A fix may accept or refuse it.
	knownissue.ExpectFailure(t, n.findStopByLateMember(late, approver, blockCount))
}
