package replica

import (
	"maps"
	"os"
	"slices"
	"testing"
	"time"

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
		if signer.IsLock(vote) && 3*counts[vote] > 2*len(n.nodes) && vote.Height <= n.getHeight() &&
			n.hashes[vote.Height] != block {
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
		message.Certificates = slices.DeleteFunc(message.Certificates, func(c *protocol.Certificate) bool {
			return signer.IsLock(c.Vote)
		})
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
			roster := partial.store.roster
			if n.hashes[baseHeight+1] != pending || roster.RestartHeight != baseHeight+2 || roster.Epoch != 1 {
				t.Fatalf("block %d is %s, expected %s and one restart after it; roster is %+v", baseHeight+1,
					n.hashes[baseHeight+1], pending, roster)
			}
		})
	}
}

// TestRepeatedApprovalDoesNotReleaseAboveARestartThatMovesStake has no faulty validator and one wiped disk. Validators
// 0 and 1 precommit the restart block and miss the result. The restart itself can move no stake, so the change that
// would leave them less than a third is submitted with it.
func TestRepeatedApprovalDoesNotReleaseAboveARestartThatMovesStake(t *testing.T) {
	const wipedID, committerID, restartHeight = 2, 3, 3
	for name, stake := range map[string]uint64{"control": 1, "stake_moved": 4} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 4)
			n.runLoadedBlocks(2)
			wiped, committer, member := n.nodes[wipedID], n.nodes[committerID], createMember(wipedID)
			member.Stake = stake
			n.approveRestart(n.nodes...)
			change := n.certifyChange(chain.RosterChange{Upsert: []chain.Member{member}})
			committer.SubmitActions(n.now, chain.Actions{Change: change})
			n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
				return to >= wipedID || dropPrecommits(message)
			}
			n.runUntil(slotLength, "the restart", func() bool {
				return min(wiped.getHeight(), committer.getHeight()) == restartHeight
			})

			// Validators 0 and 1 are partitioned while the others vote above the restart block.
			n.deliveries = nil
			n.filter = func(from, to chain.ValidatorID, _ protocol.Message) bool { return (from >= wipedID) == (to >= wipedID) }
			n.runFor(6 * slotLength)
			if wiped.highestVoteHeight != restartHeight+1 || committer.store.roster.TotalStake() != 4 {
				t.Fatalf("validator 2 voted at height %d under the roster %+v", wiped.highestVoteHeight, committer.store.roster)
			}

			// Validator 2 is wiped and reaches only 0 and 1, which still await the restart. Its operator approves again.
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				return from != committerID && to != committerID && dropPrecommits(message)
			}
			wiped.relaunchWith(vfs.NewMemory())
			n.runFor(slotLength)
			n.approveRestart(wiped)
			n.isolateNode(committerID)
			n.submitPayments(16, 1)
			n.runFor(6 * slotLength)
			if wiped.getHeight() != restartHeight || !wiped.guard.signer.IsStale() {
				t.Fatalf("validator 2 is %s at height %d, expected stale at 3", wiped.GetStatus().Disk, wiped.getHeight())
			}
			n.filter = nil
			n.requireResumed()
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
	// The lagging validators, a third of the stake, precommit the restart block. Only the others save it.
	n.filter = func(_, to chain.ValidatorID, message protocol.Message) bool {
		positioned, isPositioned := message.(protocol.RoundMessage)
		return to >= laggingCount || isPositioned && positioned.GetPosition().Height == 3 && dropPrecommits(message)
	}
	n.runUntil(5*slotLength, "votes after the restart", func() bool {
		return !slices.ContainsFunc(wiped, func(node *testNode) bool { return node.highestVoteHeight < 4 })
	})
	n.filter, n.deliveries = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		return dropPrecommits(message)
	}, nil
	for _, node := range wiped {
		node.relaunchWith(vfs.NewMemory())
	}
	n.runFor(slotLength)
	maps.DeleteFunc(n.votes, func(slot voteSlot, _ chain.Hash) bool { return slot.vote.Height == 3 })
	n.approveRestart(wiped...)
	n.filter = nil
	n.runUntil(2*time.Minute, "the restart", func() bool {
		return lagging[0].getHeight() == 3 && wiped[0].getHeight() == 3
	})
	n.runUntil(2*time.Minute, "the second restart", func() bool {
		if slices.ContainsFunc(wiped, func(node *testNode) bool { return node.getHeight() < 4 && !node.guard.signer.IsStale() }) {
			t.Fatal("a wiped validator was released below a vote that it had forgotten")
		}
		return !slices.ContainsFunc(wiped, func(node *testNode) bool { return node.getHeight() < 4 })
	})
	if height := wiped[0].store.roster.RestartHeight; height != 4 {
		t.Fatalf("the last restart block is %d, expected 4", height)
	}
	n.requireResumed()
}

// A restart that a quorum approved with the previous release may be certified, so no other may replace it.
func TestApprovalsOfThePreviousReleaseCountAsLostVotes(t *testing.T) {
	// Release f4269c2 encoded this approval of a restart block at height 3.
	approval, err := os.ReadFile("testdata/format2-restart.bin")
	if err != nil {
		t.Fatal(err)
	}
	for approverCount := 1; approverCount <= 3; approverCount++ {
		n := startNetwork(t, 4)
		n.runLoadedBlocks(2)
		for index, node := range n.nodes {
			if index < approverCount {
				directory := []*vfs.Memory{node.fs, node.keyFS}[index%2]
				n.requireNoError(vfs.WriteFileAtomic(directory, approvalFileNameV2, approval))
			}
			node.relaunchWith(node.fs)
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

func TestUpgradeWithoutAnIntactThirdDoesNotComplete(t *testing.T) {
	approval, err := os.ReadFile("testdata/format2-restart.bin")
	if err != nil {
		t.Fatal(err)
	}
	for _, hasSigned := range []bool{false, true} {
		n := startNetwork(t, 4, func(n *testNetwork) { n.genesis.Format = chain.Format2 })
		if hasSigned {
			n.requireNoError(vfs.WriteFileAtomic(n.nodes[0].fs, approvalFileNameV2, approval))
		}
		takeBackups(n.nodes[:2]...)()
		n.haltByWiping(n.nodes[2:]...)
		if actual := n.nodes[1].GetStatus().LacksIntactThird; actual != hasSigned {
			t.Fatalf("LacksIntactThird is %v, expected %v", actual, hasSigned)
		}
		if n.approveRestart(n.nodes...); hasSigned {
			n.requireHalted()
		} else {
			n.runToHeight(2, time.Minute)
		}
	}
}
