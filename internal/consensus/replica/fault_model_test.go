package replica

// These tests show what happens beyond the fault model. docs/operator.md states each limit.

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/store"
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

func TestLimitVolumeSnapshotsOfEveryMemberRevertBlocks(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	restore := takeBackups(n.nodes...)
	n.runLoadedBlocks(2)
	n.requireRefusal(n.findRevertedBlock(restore), "is replaced")
}

// The disks and messages equal those of backups from before the first vote that are restored on every member.
func TestLimitCopiesThatStartAfterTheGenesisTimeNeedARestart(t *testing.T) {
	n := startNetwork(t, 4)
	restore := takeBackups(n.nodes...)
	for _, node := range n.nodes {
		node.stop()
		node.isCopy = true
	}
	n.runFor(time.Minute)
	restore()
	if n.runFor(time.Minute); n.getHeight() > 0 {
		t.Fatalf("the copies have saved %d blocks without an approval", n.getHeight())
	}
	for _, node := range n.nodes {
		n.requireNoError(node.AttestAndApproveRestart(n.now, 1))
	}
	n.requireResumed()
}

func TestLimitApproverWhoFalselyClaimsACurrentDiskRevertsBlocks(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.nodes[2].stop()
	restore := takeBackups(n.nodes[0])
	n.runToHeight(4, time.Hour)
	n.nodes[3].stop()
	n.requireRefusal(n.findRevertedBlock(func() {
		restore()
		n.nodes[1].relaunchWith(vfs.NewMemory())
		n.nodes[2].start()
		n.runFor(slotLength)
		for _, node := range n.listRunning() {
			n.requireNoError(node.AttestAndApproveRestart(n.now, 3))
		}
	}), "is replaced")
}

func TestLimitSnapshotOfAnotherChainIsInstalledIfNoHolderHasTheLastHeader(t *testing.T) {
	n, node := startForkedNetwork(t, 17)
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		if chunk, isChunk := message.(*protocol.Chunk); isChunk && chunk.Object.Number < 16 {
			*chunk = protocol.Chunk{ChunkRequest: chunk.ChunkRequest}
		}
		return true
	}
	node.start()
	n.runFor(time.Minute)
	names, err := node.fs.ListFiles()
	n.requireNoError(err)
	isPreserved := slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, store.PreservedPrefix) })
	if node.failure != nil || node.getHeight() < 16 || !isPreserved {
		t.Errorf("the validator has failure %v, height %d and the files %q; expected the other chain and its own state in a file", node.failure, node.getHeight(), names)
	}
}

// The evidence is that with which anybody could halt a chain again, after the restart that has ended its halt.
func TestLimitForkBeforeARestartHaltsNoOtherValidator(t *testing.T) {
	n, node := startForkedNetwork(t, 5)
	n.approveRestart(n.listRunning()...)
	n.runToHeight(n.getHeight()+2, time.Minute)
	if n.findBlockAfterForkReport(node) == nil {
		t.Error("evidence from before the restart has halted the chain")
	}
}

func TestLimitPowerLossOnAllErasesARecentWitness(t *testing.T) {
	if checkWitnessAfterPowerLoss(t, 500*time.Millisecond) == nil {
		t.Error("the rollback is detected, although no witness was saved")
	}
}

// A vote does not name its chain, so one of the abandoned chain is a valid witness.
func TestLimitFaultyMemberHaltsTheChosenChainWithVotesOfTheAbandonedOne(t *testing.T) {
	n := startLateMember(t, 30)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		if reply, isReply := message.(*protocol.ProbeReply); isReply && from == 2 {
			reply.Witness = n.nodes[2].store.getCertificate()
		}
		return true
	}
	if n.findHaltAfterProcessStarts() == nil {
		t.Error("the chain continues, although its validators were shown votes that they lack")
	}
}
