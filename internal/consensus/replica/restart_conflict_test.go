package replica

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// requireOneChain checks that every block that a quorum has precommitted, whoever received the votes, is in the chain.
func (n *testNetwork) requireOneChain() {
	n.t.Helper()
	counts := make(map[chain.Vote]int)
	for slot, block := range n.votes {
		vote := slot.vote
		vote.Block = block
		counts[vote]++
		if signer.IsLock(vote) && 3*counts[vote] > 2*len(n.nodes) && vote.Height <= n.getHeight() && n.hashes[vote.Height] != block {
			n.t.Fatalf("%+v has a quorum, but the chain has block %s", vote, n.hashes[vote.Height])
		}
	}
}

// dropPrecommits loses every precommit for a block and every certificate of them, also within a Status.
func dropPrecommits(message protocol.Message) (isDelivered bool) {
	switch message := message.(type) {
	case *protocol.Vote:
		return !signer.IsLock(message.Vote)
	case *protocol.Certificate:
		return !signer.IsLock(message.Vote)
	case *protocol.Status:
		message.Votes = slices.DeleteFunc(message.Votes, func(vote *protocol.Vote) bool { return signer.IsLock(vote.Vote) })
		message.Certificates = slices.DeleteFunc(message.Certificates, func(c *protocol.Certificate) bool { return signer.IsLock(c.Vote) })
	}
	return true
}

// TestPartialApprovalStillBindsAfterThePendingBlockIsSaved has four honest validators with intact disks. Validator 3
// approves before the others lock a block, several attempts then fail at each height, and it misses the restart block.
func TestPartialApprovalStillBindsAfterThePendingBlockIsSaved(t *testing.T) {
	for name, isPendingSaved := range map[string]bool{"control": false, "pending_block_saved": true} {
		t.Run(name, func(t *testing.T) {
			n := startWithoutCollectors(t, 4)
			n.runBlocks(2)
			for n.getProposer().id == 3 {
				n.runBlocks(1)
			}
			baseHeight, partial := n.getHeight(), n.nodes[3]
			n.approveRestart(partial)
			n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool { return dropPrecommits(message) }
			n.runFor(2 * slotLength)
			pending := n.nodes[0].guard.signer.GetRecord().State.LockedValue
			n.approveRestart(n.nodes[:3]...)
			n.runFor(time.Minute)
			if round := n.nodes[0].GetStatus().Round; round < chain.RestartRound+4 {
				t.Fatalf("round is %d, expected at least four attempts", round)
			}

			// Validator 3 takes part in the pending height or not, and learns nothing of the restart block.
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				if from != partial.id && to != partial.id {
					return true
				}
				positioned, isPositioned := message.(protocol.RoundMessage)
				return isPendingSaved && isPositioned && positioned.GetPosition().Height <= baseHeight+1
			}
			n.runUntil(2*time.Minute, "the restart", func() bool { return n.nodes[0].store.roster.RestartHeight > 0 })
			n.approveRestart(partial)
			n.runFor(time.Minute)
			n.filter = nil
			n.runUntilRecovered(partial)
			n.requireOneChain()
			if roster := partial.store.roster; n.hashes[baseHeight+1] != pending || roster.RestartHeight != baseHeight+2 || roster.Epoch != 1 {
				t.Fatalf("block %d is %s, expected %s and one restart after it; roster is %+v", baseHeight+1, n.hashes[baseHeight+1], pending, roster)
			}
		})
	}
}

// TestRepeatedApprovalDoesNotReleaseAboveARestartThatMovesStake has no faulty validator and one wiped disk. The block
// after the restart leaves validators 0 and 1, which miss both, with less than a third of the stake.
func TestRepeatedApprovalDoesNotReleaseAboveARestartThatMovesStake(t *testing.T) {
	const wipedID, committerID = 2, 3
	for name, stake := range map[string]uint64{"control": 1, "stake_moved": 4} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4)
			n.runLoadedBlocks(2)
			n.approveRestart(n.nodes...)

			// Validator 0 precommits the restart block and does not learn the result. The others continue.
			n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
				return to != 0 || message.GetKind() != protocol.KindChunk && dropPrecommits(message)
			}
			n.runUntil(slotLength, "the restart", func() bool { return n.nodes[committerID].getHeight() == 3 })
			n.isolateNode(0)
			member := createMember(wipedID)
			member.Stake, member.Address = stake, "127.0.0.1:2002"
			change := n.certifyChange(chain.RosterChange{Epoch: 1, Upsert: []chain.Member{member}})
			n.nodes[committerID].SubmitActions(n.now, chain.Actions{Change: change})
			n.runUntil(6*slotLength, "the change", func() bool { return n.nodes[committerID].store.roster.Epoch == 2 })
			n.filter = func(from, to chain.ValidatorID, _ protocol.Message) bool { return from >= wipedID && to >= wipedID }
			n.runFor(6 * slotLength)

			// Validator 2 is wiped and reaches only 0 and 1, which have not seen its latest votes. Its operator approves again.
			wiped, forgottenHeight := n.nodes[wipedID], n.nodes[wipedID].highestVoteHeight
			n.isolateNode(committerID)
			wiped.restartWith(vfs.NewMemory())
			for range 60 {
				_ = wiped.ApproveRestart(n.now, wiped.getHeight()+1) // It refuses while it has not caught up.
				n.runFor(time.Second)
			}
			if !wiped.guard.signer.IsStale() && wiped.getHeight() < forgottenHeight {
				t.Fatalf("wiped validator is trusted at height %d, but had voted at %d", wiped.getHeight(), forgottenHeight)
			}
			n.filter = nil
			n.runFor(time.Minute) // The harness fails on a fork.
		})
	}
}

// Validators 0, 2 and 3 certify the restart block while validator 1 is locked on another. Then 2 and 3 are wiped.
func TestApprovalOutlivesTheDataDirectory(t *testing.T) {
	n := startWithoutCollectors(t, 4)
	n.runLoadedBlocks(2)
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		vote, isVote := message.(*protocol.Vote)
		return message.GetKind() != protocol.KindStatus && (!isVote || to == 1 && vote.Vote.Type == chain.Prevote)
	}
	n.runUntil(2*slotLength, "a lock", func() bool { return n.nodes[1].current.certificates.valid != nil })
	n.nodes[1].stop()
	n.deliveries = nil
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool { return dropPrecommits(message) }
	n.approveRestart(n.listRunning()...)
	n.runUntil(slotLength, "the certificate", func() bool { return n.listCertifiedBlocks()[3] != chain.Hash{} })
	certified := n.listCertifiedBlocks()[3]

	// The validator that remembers the restart block is unreachable, so only a quarter of the stake is intact.
	n.isolateNode(0)
	n.nodes[1].start()
	n.haltByWiping(n.nodes[2:]...)
	n.approveRestart(n.nodes[1:]...)
	n.requireHalted()
	n.filter = nil
	maps.DeleteFunc(n.votes, func(slot voteSlot, _ chain.Hash) bool { return slot.signer >= 2 })
	n.runToHeight(3, 2*time.Minute)
	if n.hashes[3] != certified {
		t.Fatalf("block 3 is %s, but %s was certified", n.hashes[3], certified)
	}
}

// A restart that was decided before a disk was lost must not release that disk, although its operator approves it.
func TestOldApprovalsDoNotReleaseLostDisks(t *testing.T) {
	const laggingCount = 3
	n := startNetwork(t, 7)
	n.runLoadedBlocks(2)
	lagging, wiped := n.nodes[:laggingCount], n.nodes[laggingCount:]
	n.approveRestart(n.nodes...)
	// The lagging validators, a third of the stake, precommit the restart block. Only the others save it and vote above it.
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		positioned, isPositioned := message.(protocol.RoundMessage)
		return to >= laggingCount || isPositioned && positioned.GetPosition().Height == 3 && dropPrecommits(message)
	}
	n.runUntil(5*slotLength, "votes after the restart", func() bool {
		return !slices.ContainsFunc(wiped, func(node *testNode) bool { return node.highestVoteHeight < 4 })
	})
	n.filter, n.deliveries = func(_, _ chain.ValidatorID, message protocol.Message) bool { return dropPrecommits(message) }, nil
	for _, node := range wiped {
		node.restartWith(vfs.NewMemory())
	}
	n.runFor(slotLength)
	maps.DeleteFunc(n.votes, func(slot voteSlot, _ chain.Hash) bool { return slot.vote.Height == 3 })
	n.approveRestart(wiped...)
	n.filter = nil
	n.runUntil(2*time.Minute, "the restart", func() bool { return lagging[0].getHeight() == 3 && wiped[0].getHeight() == 3 })
	n.requireHalted()
	if slices.ContainsFunc(wiped, func(node *testNode) bool { return !node.guard.signer.IsStale() }) {
		t.Fatal("a wiped validator was released below a vote that it had forgotten")
	}
	n.approveRestart(n.nodes...)
	n.requireResumed()
}

// encodeApprovalV2 returns the restart.bin in which release f4269c2 records a restart block after baseHeight.
func encodeApprovalV2(baseHeight uint64) []byte {
	block := chain.Hash{7}
	content := binary.BigEndian.AppendUint64(slices.Concat([]byte{1, 0, 0, 0, 1}, block[:]), baseHeight)
	content = wire.AppendList(content, []chain.Vote{{Type: chain.Precommit, Height: baseHeight + 1, Round: chain.RestartRound, Block: block}})
	checksum := chain.ComputeHash("restart approvals", content)
	return append(content, checksum[:]...)
}

// A restart that a quorum approved with the previous release may be certified, so no other may replace it.
func TestApprovalsOfThePreviousReleaseCountAsLostVotes(t *testing.T) {
	for approverCount := 1; approverCount <= 3; approverCount++ {
		n := startNetwork(t, 4)
		n.runLoadedBlocks(2)
		for index, node := range n.nodes {
			if index < approverCount {
				directory := []*vfs.Memory{node.fs, node.keyFS}[index%2]
				n.requireNoError(vfs.WriteFileAtomic(directory, approvalFileNameV2, encodeApprovalV2(2)))
			}
			node.restartWith(node.fs)
		}
		n.runFor(time.Second)
		n.approveRestart(n.nodes...)
		if approverCount < 3 {
			n.requireResumed()
		} else {
			n.requireHalted()
			n.requireSilentInRestart(n.nodes[:approverCount]...)
		}
	}
}
