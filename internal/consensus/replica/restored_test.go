package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/lab/knownissue"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// answerProbesAs gives each running node the reply of validator id, which claims no block and holds no witness. After a
// power loss on all, that lets the others resume without id and without a restart.
func (n *testNetwork) answerProbesAs(id chain.ValidatorID) {
	for _, node := range n.listRunning() {
		probe, _ := node.guard.signer.BuildProbe()
		n.sendForged(id, node.id, &protocol.ProbeReply{Nonce: probe.Nonce})
	}
}

func takeBackups(nodes ...*testNode) (restore func()) {
	var backups []*vfs.Memory
	for _, node := range nodes {
		backups = append(backups, node.fs.Clone())
	}
	return func() {
		for index, node := range nodes {
			node.network.deliveries = nil
			node.relaunchWith(backups[index])
		}
	}
}

// requireNoVotes checks that nobody sends a vote for five minutes.
func (n *testNetwork) requireNoVotes() {
	n.t.Helper()
	count := n.sentCounts[protocol.KindVote]
	if n.runFor(5 * time.Minute); n.sentCounts[protocol.KindVote] != count {
		n.t.Fatalf("%d votes were sent, expected none", n.sentCounts[protocol.KindVote]-count)
	}
}

func (n *testNetwork) readTransition(source *testNode, epoch uint32) chain.Transition {
	encoded, readErr := source.ReadTransition(epoch)
	transition, decodeErr := wire.Decode(encoded, chain.ReadTransition)
	n.requireNoError(errors.Join(readErr, decodeErr))
	return transition
}

// lookUpTransitions gives node the transitions of source, as the transport does.
func (n *testNetwork) lookUpTransitions(node, source *testNode) {
	for node.guard.links.MissingEpoch < source.guard.links.MissingEpoch {
		if !node.AddTransition(n.now, n.readTransition(source, node.guard.links.MissingEpoch)) {
			return
		}
	}
}

func TestRestoredQuorumWaitsForTheMissingMember(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	restore := takeBackups(n.nodes[:3]...)
	n.runLoadedBlocks(3)
	n.nodes[3].stop()
	restore()
	n.requireNoVotes()
	n.nodes[3].start()
	n.runToHeight(5, slotLength)
	n.requireExecuted()
}

func TestRestoredApprovalDoesNotRepeatARestart(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.approveRestart(n.nodes...)
	restore := takeBackups(n.nodes[:3]...)
	n.requireResumed()
	n.nodes[3].stop()
	restore()
	n.requireNoVotes()
}

func TestBackupsFromBeforeTheFirstVoteDoNotLaunchAgain(t *testing.T) {
	for _, isCopy := range []bool{false, true} {
		n := startNetwork(t, 4)
		restore := takeBackups(n.nodes[:3]...)
		n.runLoadedBlocks(2)
		for _, node := range n.nodes {
			node.stop()
			node.isCopy = isCopy
		}
		restore()
		n.requireNoVotes()
	}
}

func TestRestoredRosterFollowsALaterMember(t *testing.T) {
	n := startNetwork(t, 3)
	n.runBlocks(2)
	restore := takeBackups(n.nodes...)
	joined := n.addNode()
	n.runBlocks(1)
	n.changeRoster(chain.RosterChange{Upsert: []chain.Member{createMember(3)}})
	joined.start()
	n.runUntilRecovered(joined)
	n.runLoadedBlocks(12)
	restore()
	n.runFor(signer.LaterRosterWait - time.Second)
	for _, node := range n.nodes {
		n.lookUpTransitions(node, joined)
	}
	n.requireHalted()
	n.requireExecuted()
}

func TestTransitionBelowTheLastBlockIsAFork(t *testing.T) {
	first, second := startNetwork(t, 4), startNetwork(t, 4)
	first.runBlocks(1)
	first.changeRoster(chain.RosterChange{Remove: []string{createMember(3).Name}})
	second.runBlocks(3)
	second.nodes[0].isFailureExpected = true
	second.lookUpTransitions(second.nodes[0], first.nodes[0])
	second.requireForkReport(second.nodes[0])
}

// One validator is restored, one is wiped, one has missed the last blocks, and the only one that holds them is down.
func TestUnconfirmedDiskDoesNotSupportAStaleApprover(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.nodes[2].stop()
	restore := takeBackups(n.nodes[0])
	n.runToHeight(5, time.Hour)
	n.nodes[3].stop()
	restore()
	n.nodes[2].start()
	n.haltByWiping(n.nodes[1])
	n.approveRestart(n.nodes[:3]...)
	n.requireHalted()
	n.requireSilentInRestart(n.nodes[1])
}

func TestRestartResumesAfterAPowerLossWithAMemberMissing(t *testing.T) {
	for name, isOneWiped := range map[string]bool{"intact": false, "one_wiped": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4)
			n.runLoadedBlocks(2)
			n.nodes[3].stop()
			takeBackups(n.nodes[:3]...)()
			approve := (*Replica).ApproveRestart
			if isOneWiped {
				n.nodes[0].relaunchWith(vfs.NewMemory())
				approve = (*Replica).AttestAndApproveRestart
			}
			n.requireHalted()
			for _, node := range n.listRunning() {
				n.requireNoError(approve(node.Replica, n.now, 3))
			}
			n.requireResumed()
			n.nodes[3].start()
			n.runUntilRecovered(n.nodes[3])
		})
	}
}

func TestCopiesOfAllDirectoriesNeedTheirOperatorsStatement(t *testing.T) {
	n := startNetwork(t, 4)
	n.runLoadedBlocks(2)
	n.nodes[0].isCopy = true
	takeBackups(n.nodes[0])()
	n.runUntilRecovered(n.nodes[0])
	n.runBlocks(1)
	for _, node := range n.nodes {
		node.isCopy = true
	}
	takeBackups(n.nodes...)()
	n.requireNoVotes()
	for _, node := range n.nodes {
		n.requireRefusal(node.ApproveRestart(n.now, n.getHeight()+1), "is a copy")
		n.requireNoError(node.AttestAndApproveRestart(n.now, n.getHeight()+1))
	}
	n.requireResumed()
}

func TestWipedMemberTakesTheSnapshotOfALaterRoster(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(1)
	added := createMember(4)
	added.Stake = 20
	n.addNode()
	n.changeRoster(chain.RosterChange{Upsert: []chain.Member{added}})
	n.nodes[4].start()
	n.runToHeight(20, time.Hour)
	for _, node := range n.nodes[:4] {
		node.stop()
	}
	wiped := n.nodes[0]
	wiped.relaunchWith(vfs.NewMemory())
	n.lookUpTransitions(wiped, n.nodes[4])
	n.runUntil(2*time.Second, "a snapshot", func() bool { return wiped.slowPaths["snapshot installed"] > 0 })
}

// All lose power between storing a transition and appending its block.
func TestStoredTransitionDecidesItsBlock(t *testing.T) {
	n := startWithoutCollectors(t, 4)
	n.runBlocks(2)
	change := chain.RosterChange{Remove: []string{createMember(3).Name}}
	n.getProposer().SubmitActions(n.now, chain.Actions{Change: n.certifyChange(change)})
	vote := chain.Vote{Type: chain.Precommit, Height: 3, Block: n.certifyWithoutCommit(chain.Bitmap{0b1111})}
	certificate := n.buildCertificate(vote, chain.Bitmap{0b1111})
	for _, node := range n.nodes {
		node.start()
		proof := chain.BlockProof{
			Header: node.current.candidates.get(vote.Block).Header, Certificate: chain.Certificate{Signers: certificate.Signers, Signature: certificate.Signature},
		}
		n.requireNoError(node.store.rosters.AddTransition(chain.Transition{Proof: proof, Change: change}))
		node.relaunchWith(node.fs)
	}
	n.nodes[3].stop()
	n.runToHeight(4, 3*slotLength)
}

// Validator 0 returns to a volume snapshot, 1 and 2 to file backups, and 3 has missed the blocks since.
func TestKnownCopiesDoNotConfirmAnOldDisk(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	n.nodes[3].stop()
	restore := takeBackups(n.nodes...)
	n.runToHeight(4, time.Hour)
	n.nodes[1].isCopy, n.nodes[2].isCopy = true, true
	restore()
	n.requireNoVotes()
}

// Validator 3 keeps only its signing state, and the others return to volume snapshots.
func TestSigningStateAboveLostBlocksPreventsASecondChain(t *testing.T) {
	for _, changesRoster := range []bool{false, true} {
		n := startNetwork(t, 5)
		n.runBlocks(2)
		restore := takeBackups(n.nodes[0], n.nodes[1], n.nodes[2], n.nodes[4])
		if changesRoster {
			n.changeRoster(chain.RosterChange{Remove: []string{createMember(4).Name}})
			n.nodes[4].stop()
			n.nodes[2].stop()
		}
		n.runToHeight(6, time.Hour)
		n.nodes[3].relaunchWithFiles(signer.FileName)
		restore()
		n.requireNoVotes()
	}
}

func TestCopiesThatRunAtTheGenesisTimeLaunch(t *testing.T) {
	n := startNetwork(t, 4)
	for _, node := range n.nodes {
		node.stop()
		node.isCopy = true
	}
	takeBackups(n.nodes...)()
	n.runToHeight(1, 2*slotLength)
}

func TestOtherTransitionOfAStoredEpochIsAFork(t *testing.T) {
	first, second := startNetwork(t, 5), startNetwork(t, 5)
	first.changeRoster(chain.RosterChange{Remove: []string{createMember(3).Name}})
	second.changeRoster(chain.RosterChange{Remove: []string{createMember(4).Name}})
	node := second.nodes[0]
	node.CompareTransition(second.now, second.readTransition(second.nodes[1], 0))
	second.runFor(time.Second)
	node.isFailureExpected = true
	node.CompareTransition(second.now, first.readTransition(first.nodes[0], 0))
	second.requireForkReport(node)
}

func TestSigningStateBelowARecordedHeightIsACopy(t *testing.T) {
	n := startNetwork(t, 4)
	n.runBlocks(2)
	for _, isRestored := range []bool{false, true} {
		restore := takeBackups(n.nodes...)
		if isRestored {
			n.runBlocks(1)
		}
		for _, node := range n.nodes {
			node.minSigningHeight = node.GetStatus().SigningHeight
		}
		if restore(); isRestored {
			n.requireNoVotes()
		} else {
			n.runBlocks(1)
		}
	}
}

func TestVolumeSnapshotsFromBeforeTheLaunchRevertNoBlock(t *testing.T) {
	n := startNetwork(t, 4)
	restore := takeBackups(n.nodes[:3]...)
	n.runLoadedBlocks(2)
	n.nodes[3].stop()
	n.requireNoError(n.findRevertedBlock(restore))
}

func TestLateLaunchNeedsEveryMemberOrARestart(t *testing.T) {
	for _, hasAllMembers := range []bool{false, true} {
		n := startNetwork(t, 4)
		restore := takeBackups(n.nodes[:3]...)
		for _, node := range n.nodes {
			node.stop()
		}
		n.runFor(time.Minute)
		restore()
		if n.requireNoVotes(); hasAllMembers {
			n.nodes[3].start()
		} else {
			n.approveRestart(n.nodes[:3]...)
		}
		n.runToHeight(3, time.Minute)
	}
}

func TestPowerLossOnAllKeepsTheWitnessesOfAnOpenHeight(t *testing.T) {
	if err := checkWitnessAfterPowerLoss(t, time.Second); err != nil {
		t.Fatal(err)
	}
}

// checkWitnessAfterPowerLoss restarts every validator voteAge after the vote of one, whose disk returns to before that
// vote. It returns an error if that validator may then sign.
func checkWitnessAfterPowerLoss(t *testing.T, voteAge time.Duration) error {
	n := startWithoutCollectors(t, 4)
	n.runBlocks(2)
	restored := n.nodes[0]
	restore := takeBackups(restored)
	n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
		return from == restored.id || message.GetKind() != protocol.KindVote && message.GetKind() != protocol.KindStatus
	}
	n.runUntil(2*slotLength, "a vote", func() bool { return restored.highestVoteHeight == 3 })
	n.runFor(voteAge)
	takeBackups(n.nodes[1:]...)()
	restore()
	clear(n.votes)
	n.runUntil(slotLength, "the end of the check", func() bool { return restored.guard.signer.GetDiskState() != protocol.DiskUnchecked })
	if restored.guard.maySign() {
		return fmt.Errorf("validator %d may sign at a height at which it has lost a vote", restored.id)
	}
	return nil
}

// Four of seven run at all times but during one restart, and the seventh never returns.
func TestProcessRestartsDuringAHaltDoNotNeedEveryMember(t *testing.T) {
	n := startNetwork(t, 7)
	n.runBlocks(2)
	for _, node := range n.nodes[4:] {
		node.stop()
	}
	for _, index := range []int{0, 1, 0, 2, 3, 1, 2, 3, 0} {
		n.runFor(slotLength)
		takeBackups(n.nodes[index])()
	}
	n.runFor(slotLength)
	n.nodes[4].start()
	n.nodes[5].start()
	n.runToHeight(n.getHeight()+2, time.Minute)
}

func TestKnownIssueValidatorThatMovesDuringAHaltConfirmsNoDisk(t *testing.T) {
	n := startNetwork(t, 7)
	n.runBlocks(2)
	for _, node := range n.nodes[4:] {
		node.stop()
	}
	n.nodes[0].isCopy = true
	for _, index := range []int{0, 1, 0} {
		n.runFor(slotLength)
		takeBackups(n.nodes[index])()
	}
	n.runFor(slotLength)
	n.nodes[4].start()
	n.nodes[5].start()
	height := n.getHeight()
	var violation error
	if n.runFor(time.Minute); n.nodes[2].getHeight() < height+2 {
		violation = fmt.Errorf("six of seven validators run, and the height is %d, expected at least %d", n.nodes[2].getHeight(), height+2)
	}
	knownissue.ExpectFailure(t, violation)
}

// Only validator 6 saves block 3. Of its other signers, 4 stops for good after it has answered 0, whose votes it has missed,
// and 0, 1 and 5 are restored. Validators 2 and 3 have received no vote of that height.
func TestCopiesDoNotPassOnAThirdThatHasStopped(t *testing.T) {
	n := startWithoutCollectors(t, 7)
	n.runBlocks(2)
	restores := []func(){takeBackups(n.nodes[0]), takeBackups(n.nodes[1]), takeBackups(n.nodes[5])}
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Vote:
			return to == 6 || message.Vote.Type == chain.Prevote && to != 2 && to != 3 && (from != 0 || to != 4)
		case *protocol.Status, *protocol.Certificate:
			return false
		}
		return true
	}
	n.runUntil(2*slotLength, "block 3", func() bool { return n.nodes[6].getHeight() == 3 })
	for _, index := range []int{0, 1, 5, 6} {
		n.nodes[index].stop()
		n.nodes[index].isCopy = true
	}
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		return message.GetKind() == protocol.KindProbe || message.GetKind() == protocol.KindProbeReply
	}
	n.requireNoError(n.findRevertedBlock(func() {
		restores[0]()
		n.runFor(slotLength)
		n.nodes[4].stop()
		n.deliveries, n.filter = nil, nil
		for _, restore := range []func(){restores[1], restores[0], restores[2]} {
			restore()
			n.runFor(slotLength)
		}
	}))
}

// The last two blocks are only on validator 6, which is down. Validators 0 and 1 have missed them, and keep running.
func TestRestoredDisksDoNotConfirmEachOtherBesideLessThanATrustedThird(t *testing.T) {
	n := startNetwork(t, 7)
	n.runBlocks(2)
	restore := takeBackups(n.nodes[2:6]...)
	n.filter = func(from, to chain.ValidatorID, _ protocol.Message) bool { return from > 1 && to > 1 }
	n.runUntil(10*slotLength, "two blocks", func() bool { return n.nodes[6].getHeight() >= 4 })
	n.nodes[6].stop()
	restore()
	n.filter = nil
	n.runFor(5 * time.Minute)
	for _, node := range n.nodes[2:6] {
		if state := node.guard.signer.GetDiskState(); state != protocol.DiskUnchecked {
			t.Fatalf("the disk of validator %d is %v, expected unchecked", node.id, state)
		}
	}
}
