package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/chain/chaintest"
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

// findOmittedPayment submits a payment to node, and returns an error if the next blockCount blocks omit it.
func (n *testNetwork) findOmittedPayment(node *testNode, blockCount uint64) error {
	node.Submit(n.now, [][]byte{n.signPayment(0, 1)})
	n.runBlocks(blockCount)
	if account, _ := node.store.state.GetAccount(0); account.Sent.Count == 0 {
		return fmt.Errorf("%d blocks omit the payment that validator %d holds", blockCount, node.id)
	}
	return nil
}

func TestKnownIssueTransactionOfADistantValidatorReachesNoBlock(t *testing.T) {
	runWithRoundTrip := func(roundTrip time.Duration) error {
		n := startNetwork(t, 9)
		n.runBlocks(1)
		id := n.listOtherExits(1)[0]
		n.excludeExits(chaintest.NewBitmap(id))
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			isDelayed := from == id || to == id
			if isDelayed {
				n.scheduleDelivery(n.now.Add(roundTrip/2-linkDelay), from, to, protocol.Encode(message))
			}
			return !isDelayed
		}
		return n.findOmittedPayment(n.nodes[id], 8)
	}
	if err := runWithRoundTrip(300 * time.Millisecond); err != nil {
		t.Fatalf("with a round trip of 300 ms: %v", err)
	}
	knownissue.ExpectFailure(t, runWithRoundTrip(1300*time.Millisecond))
}

func TestKnownIssueExitThatAloneApprovesARestartHandsOffNothing(t *testing.T) {
	runWithApproval := func(hasApproved bool) error {
		n := startNetwork(t, 9)
		n.runBlocks(1)
		exit := n.nodes[n.listOtherExits(1)[0]]
		if hasApproved {
			n.approveRestart(exit)
		}
		err := n.findOmittedPayment(exit, 2)
		if !n.nodes[0].store.directory.Live.Has(exit.id) {
			t.Fatalf("exit %d is not live", exit.id)
		}
		return err
	}
	if err := runWithApproval(false); err != nil {
		t.Fatalf("without an approval: %v", err)
	}
	knownissue.ExpectFailure(t, runWithApproval(true))
}
