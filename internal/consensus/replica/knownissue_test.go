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

// The evidence is that with which anybody could halt a chain again, after the restart that has ended its halt.
func TestKnownIssueForkBeforeARestartHaltsNoOtherValidator(t *testing.T) {
	n, node := startForkedNetwork(t, 5)
	n.approveRestart(n.listRunning()...)
	n.runToHeight(n.getHeight()+2, time.Minute)
	knownissue.ExpectFailure(t, n.findBlockAfterForkReport(node))
}

func TestKnownIssuePowerLossOnAllErasesARecentWitness(t *testing.T) {
	knownissue.ExpectFailure(t, checkWitnessAfterPowerLoss(t, 500*time.Millisecond))
}

// A vote does not name its chain, so one of the abandoned chain is a valid witness.
func TestKnownIssueFaultyMemberHaltsTheChosenChainWithVotesOfTheAbandonedOne(t *testing.T) {
	n := startLateMember(t, 30)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		if reply, isReply := message.(*protocol.ProbeReply); isReply && from == 2 {
			reply.Witness = n.nodes[2].store.getCertificate()
		}
		return true
	}
	knownissue.ExpectFailure(t, n.findHaltAfterProcessStarts())
}
