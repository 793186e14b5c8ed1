package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// TestRepairBeforeTheProbeDoesNotHideTheLock has 1 of 4 faulty validators and one restored backup. An honest peer
// holds the lost precommit and answers the probe before the check ends, so the rollback is not an undetected one.
func TestRepairBeforeTheProbeDoesNotHideTheLock(t *testing.T) {
	for _, variant := range []string{"control", "certificate_before_first_advance", "power_loss_after_first_witness"} {
		t.Run(variant, func(t *testing.T) {
			n := startWithoutCollectors(t, 4)
			for {
				n.runBlocks(1)
				store := n.nodes[0].store
				if SelectProposer(store.directory, store.height, 0) != SelectProposer(store.directory, store.height, 1) {
					break
				}
			}
			directory, height := n.nodes[0].store.directory, n.nodes[0].store.height
			restored, faulty := n.nodes[SelectProposer(directory, height, 0)], n.nodes[SelectProposer(directory, height, 1)]
			others := slices.DeleteFunc(slices.Clone(n.nodes), func(node *testNode) bool {
				return node == restored || node == faulty
			})
			witness, lagging := others[0], others[1]
			faultyDisk := faulty.fs.Clone()
			n.runUntil(slotLength, "signing state of the height", func() bool {
				return restored.guard.signer.GetRecord().Height == height
			})
			backup := restored.fs.Clone()

			// Round 0: restored, witness and faulty precommit a block. faulty withholds its precommit.
			precommits := make(map[chain.ValidatorID]*protocol.Vote)
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				if vote, isVote := message.(*protocol.Vote); isVote && signer.IsLock(vote.Vote) {
					precommits[from] = vote
					return from == restored.id && to == witness.id
				}
				return to != lagging.id && message.GetKind() != protocol.KindStatus
			}
			n.runUntil(slotLength, "three precommits", func() bool { return len(precommits) == 3 })
			n.runFor(200 * time.Millisecond)
			prevoteCertificate := faulty.current.certificates.valid
			if !prevoteCertificate.Signers.Has(restored.id) {
				t.Fatal("the prevote certificate lacks the restored validator")
			}

			// Only probes cross between witness and restored. faulty replies with the prevote certificate alone.
			isWitnessReachable := variant != "power_loss_after_first_witness"
			n.deliveries = nil
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				reply, isReply := message.(*protocol.ProbeReply)
				if from == witness.id || to == witness.id {
					return isWitnessReachable && (from == restored.id && message.GetKind() == protocol.KindProbe ||
						to == restored.id && isReply)
				}
				if isReply && to == faulty.id {
					reply.Witness = nil
				} else if isReply && from == faulty.id {
					reply.Witness = prevoteCertificate
				}
				if status, isStatus := message.(*protocol.Status); isStatus {
					status.Certificates = slices.DeleteFunc(status.Certificates, func(c *protocol.Certificate) bool {
						return c.Vote.Round == 0
					})
				}
				return true
			}
			maps.DeleteFunc(n.votes, func(slot voteSlot, _ chain.Hash) bool { return slot.signer == faulty.id })
			faulty.relaunchWith(faultyDisk)
			restored.relaunchWith(backup)
			switch variant {
			case "certificate_before_first_advance":
				// node.stepReplica delivers the inbox before it calls Advance.
				n.requireNoError(restored.HandleMessage(n.now, faulty.id, protocol.Encode(prevoteCertificate)))
			case "power_loss_after_first_witness":
				n.runUntil(time.Second, "detection", restored.guard.signer.IsStale)
				isWitnessReachable = true
				restored.relaunchWith(restored.fs)
			}
			restored.highestVoteHeight = 0
			n.submitPayments(16, 1)
			n.runFor(time.Minute)
			if restored.highestVoteHeight > 0 || !restored.guard.signer.IsStale() {
				t.Errorf("restored validator voted at height %d; its disk is %s", restored.highestVoteHeight,
					restored.GetStatus().Disk)
			}

			// The withheld precommit completes the certificate of round 0. The harness fails on a fork.
			n.sendForged(faulty.id, witness.id, precommits[faulty.id])
			n.runUntil(time.Second, "commit of round 0", func() bool { return witness.getHeight() == height })
		})
	}
}

// TestRepairedLockDoesNotHaltTheChain has no faulty validator. One of 4 is down, and one has a rollback within a height
// whose only lost vote both peers have witnessed. That one abstains, so blocks resume with the fourth or with a restart.
func TestRepairedLockDoesNotHaltTheChain(t *testing.T) {
	for _, variant := range []string{"control", "crashed_validator_returns", "operators_restart"} {
		t.Run(variant, func(t *testing.T) {
			n, proposer, restored, crashed, height := relaunchLockedValidator(t, variant != "control")
			if variant != "control" {
				n.requireHalted()
				if status := proposer.GetStatus(); !restored.guard.signer.IsStale() || status.Voters.Has(restored.id) {
					t.Fatalf("the rollback is not reported: status is %+v", status)
				}
			}
			switch variant {
			case "crashed_validator_returns":
				crashed.start()
			case "operators_restart":
				n.approveRestart(n.listRunning()...)
			}
			n.runToHeight(height, 2*slotLength)
			n.requireResumed()
		})
	}
}

func TestLimitRollbackWithinAHeightHaltsThreeOfFourValidators(t *testing.T) {
	n, _, _, _, height := relaunchLockedValidator(t, true)
	if n.runFor(5 * time.Minute); n.getHeight() >= height {
		t.Errorf("the height is %d, expected a halt below %d", n.getHeight(), height)
	}
}

// relaunchLockedValidator stops crashed, and restarts restored once it has locked a block of height. If isRolledBack
// is set, its disk is from before the lock.
func relaunchLockedValidator(t *testing.T, isRolledBack bool) (n *testNetwork, proposer, restored, crashed *testNode, height uint64) {
	n = startWithoutCollectors(t, 4)
	n.runBlocks(1)
	proposer, height = n.getProposer(), n.getHeight()+1
	others := slices.DeleteFunc(slices.Clone(n.nodes), func(node *testNode) bool { return node == proposer })
	restored, crashed = others[0], others[1]
	omitted := others[2]

	// omitted misses the proposal, and the prevote of crashed reaches only restored.
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		if from == crashed.id {
			vote, isVote := message.(*protocol.Vote)
			return message.GetKind() != protocol.KindStatus &&
				(!isVote || vote.Vote.Type == chain.Prevote && to == restored.id)
		}
		return to != omitted.id || message.GetKind() != protocol.KindProposal
	}
	n.runUntil(2*slotLength, "prevote", func() bool { return restored.highestVoteHeight == height })
	disk := restored.fs.Clone()
	n.runUntil(time.Second, "lock", func() bool {
		return restored.guard.signer.GetRecord().State.LockedRound != tendermint.NoRound
	})
	n.runFor(200 * time.Millisecond)
	if !isRolledBack {
		disk = restored.fs
	}
	crashed.stop()
	n.filter = nil
	restored.relaunchWith(disk)
	return n, proposer, restored, crashed, height
}
