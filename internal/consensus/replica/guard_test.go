package replica

import (
	"maps"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/blocksync"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// TestUncheckedBackupDoesNotReleaseAWipedValidator has 2 of 7 faulty validators, one wiped disk and one restored
// backup whose rollback is detected. The subtest with isBackupRestored false wipes both disks and is the control.
func TestUncheckedBackupDoesNotReleaseAWipedValidator(t *testing.T) {
	const wipedID, restoredID, committerID, firstFaultyID, secondFaultyID, firstLaggingID = 0, 1, 2, 3, 4, 5
	for name, isBackupRestored := range map[string]bool{"control_both_wiped": false, "backup_restored": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7, func(n *testNetwork) { n.genesis.Parameters.CollectorCount = 0 })
			isFaulty := func(id chain.ValidatorID) bool { return id == firstFaultyID || id == secondFaultyID }
			n.runBlocks(2)
			backup := n.nodes[restoredID].fs.Clone()
			if !isBackupRestored {
				backup = vfs.NewMemory()
			}

			// Validators 0 to 4 commit heights 3 and 4 while 5 and 6 are partitioned.
			n.filter = func(from, to chain.ValidatorID, _ protocol.Message) bool {
				return (from >= firstLaggingID) == (to >= firstLaggingID)
			}
			faultyDisks := make(map[chain.ValidatorID]*vfs.Memory)
			n.runUntil(10*slotLength, "height 4", func() bool {
				for _, id := range []chain.ValidatorID{firstFaultyID, secondFaultyID} {
					if faultyDisks[id] == nil && n.nodes[id].getHeight() == 3 {
						faultyDisks[id] = n.nodes[id].fs.Clone()
					}
				}
				return n.nodes[committerID].getHeight() == 4
			})

			// Validator 2 is now partitioned from all but 1, and only probes cross between 1 and the others.
			n.deliveries = nil
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				reply, isReply := message.(*protocol.ProbeReply)
				if isReply && isFaulty(from) {
					reply.Horizon, reply.Witness = 3, nil
				}
				if isReply && isFaulty(to) {
					reply.Witness = nil // A faulty validator ignores its witnesses.
				}
				// Votes are delayed until validator 1 has detected its rollback.
				if restored := n.nodes[restoredID]; restored.Replica == nil || isBackupRestored && restored.slowPaths["stale disk"] == 0 {
					if status, isStatus := message.(*protocol.Status); isStatus {
						status.Votes = nil
					} else if message.GetKind() == protocol.KindVote {
						return false
					}
				}
				switch {
				case from == committerID || to == committerID:
					return from == restoredID || to == restoredID
				case from == restoredID || to == restoredID:
					return isReply || message.GetKind() == protocol.KindProbe
				}
				return true
			}
			// The harness then reports a fork, and not the conflicting vote that precedes it.
			maps.DeleteFunc(n.votes, func(slot voteSlot, _ chain.Hash) bool { return isFaulty(slot.signer) || slot.signer == wipedID })
			for id, disk := range faultyDisks {
				n.nodes[id].relaunchWith(disk)
			}
			n.nodes[restoredID].relaunchWith(backup)
			n.nodes[wipedID].relaunchWith(vfs.NewMemory())
			n.nodes[wipedID].highestVoteHeight = 0
			n.submitPayments(16, 1)
			defer func() {
				t.Logf("validator 1: %d stale disk events; validator 0: voted at height %d after the wipe",
					n.nodes[restoredID].slowPaths["stale disk"], n.nodes[wipedID].highestVoteHeight)
			}()
			n.runFor(2 * time.Minute)
		})
	}
}

// TestTransitionWithALaterProofIsRefused has one faulty peer serve the true roster change with the proof of a later
// block of the new epoch. The subtest with isProofReplaced false is the control.
func TestTransitionWithALaterProofIsRefused(t *testing.T) {
	for name, isProofReplaced := range map[string]bool{"control": false, "later_proof": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 5)
			const faultyID = 3
			n.runBlocks(2)
			n.changeRoster(chain.RosterChange{Remove: []string{createMember(4).Name}})
			n.nodes[4].stop()
			changeHeight := n.getHeight()
			n.runBlocks(14)
			// A collector can aggregate all four precommits, which are a quorum of both rosters.
			source := n.nodes[faultyID]
			record, err := source.Blocks().Read(7)
			n.requireNoError(err)
			parsed, err := blocksync.ParseRecord(record)
			n.requireNoError(err)
			laterProof := parsed.Proof
			laterProof.Certificate.Signers = source.store.roster.Occupied()
			var signatures []chain.Signature
			for id := range laterProof.Certificate.Signers.All() {
				vote := (&tip{proof: laterProof}).getCertificate().Vote
				if n.votes[voteSlot{id, chain.Vote{Type: vote.Type, Height: vote.Height, Round: vote.Round}}] != vote.Block {
					t.Fatalf("validator %d did not precommit height 7", id)
				}
				signatures = append(signatures, n.signVote(id, vote).Signature)
			}
			laterProof.Certificate.Signature, _ = additiveScheme{}.Aggregate(signatures)

			n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
				if chunk, isChunk := message.(*protocol.Chunk); isChunk && chunk.Object.Kind == protocol.ObjectTransition {
					if isProofReplaced && from == faultyID {
						chunk.Proof = laterProof
					}
					return from == faultyID // Selects the faulty peer as the source.
				}
				return true
			}
			node := n.nodes[0]
			node.relaunchWith(vfs.NewMemory())
			n.runUntil(3*slotLength, "transition", func() bool { return node.store.rosters.GetEpoch() == 1 })
			n.filter = nil
			n.runFor(5 * time.Minute)
			node.relaunchWith(node.fs)
			n.runFor(20 * time.Minute)
			stored, err := node.ReadTransition(0)
			n.requireNoError(err)
			transition, err := wire.Decode(stored, chain.ReadTransition)
			n.requireNoError(err)
			if actual := transition.Proof.Header.Height; actual != changeHeight {
				t.Errorf("stored transition has height %d, expected %d", actual, changeHeight)
			}
			if node.GetStatus().Backfilling {
				t.Errorf("backfill is incomplete after 25 minutes and a restart; %d honest responses were counted as false", node.drops["false sync data"])
			}
		})
	}
}

// TestWitnessOfALaterRosterDetectsARollback has 2 of 7 faulty validators and one restored backup. An honest peer
// answers its probe with a certificate that holds its later vote. The subtest with isMemberAdded false changes only
// an address and is the control.
func TestWitnessOfALaterRosterDetectsARollback(t *testing.T) {
	const restoredID, committerID = 0, 2
	for name, isMemberAdded := range map[string]bool{"control_address_change": false, "member_added": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, 7)
			isFaulty := func(id chain.ValidatorID) bool { return id == 3 || id == 4 }
			isLagging := func(id chain.ValidatorID) bool { return id == 5 || id == 6 }
			n.runBlocks(2)
			backups := make(map[chain.ValidatorID]*vfs.Memory)
			for _, id := range []chain.ValidatorID{restoredID, 3, 4} {
				backups[id] = n.nodes[id].fs.Clone()
			}

			// Height 3 holds the roster change. The committer sees the votes of validator 0 only in certificates.
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				isDirectVote := message.GetKind() == protocol.KindVote || message.GetKind() == protocol.KindStatus
				return isLagging(from) == isLagging(to) && (from != restoredID || to != committerID || !isDirectVote)
			}
			member := createMember(1)
			member.Address = "127.0.0.1:2001"
			if isMemberAdded {
				member = createMember(7)
				n.addNode()
			}
			change := chain.RosterChange{Upsert: []chain.Member{member}}
			certified := &chain.CertifiedChange{Change: change, Signers: n.nodes[1].store.roster.Occupied()}
			var signatures []chain.Signature
			for id := range certified.Signers.All() {
				signatures = append(signatures, additiveKey(createMember(int(id)).VoteKey).Sign(change.SignBytes(n.genesis.ID())))
			}
			certified.Signature, _ = additiveScheme{}.Aggregate(signatures)
			n.nodes[1].SubmitActions(n.now, chain.Actions{Change: certified})
			n.runUntil(10*slotLength, "height 3", func() bool { return n.nodes[committerID].getHeight() == 3 })
			if isMemberAdded {
				n.runFor(time.Second)
				n.nodes[7].start()
			}
			n.runUntil(10*slotLength, "height 4", func() bool { return n.nodes[committerID].getHeight() == 4 })

			// Validators 1, 2 and 7 are partitioned, except that the committer answers the probe of validator 0.
			n.deliveries = nil
			var witnessedHeight uint64
			n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
				reply, isReply := message.(*protocol.ProbeReply)
				if isReply && (isFaulty(from) || isFaulty(to)) {
					reply.Witness = nil
				}
				if isReply && from == committerID && to == restoredID {
					witnessedHeight = reply.Witness.Vote.Height
					return true
				}
				isAhead := func(id chain.ValidatorID) bool { return id == 1 || id == committerID || id == 7 }
				return !isAhead(from) && !isAhead(to) || from == restoredID && to == committerID && message.GetKind() == protocol.KindProbe
			}
			maps.DeleteFunc(n.votes, func(slot voteSlot, _ chain.Hash) bool { return backups[slot.signer] != nil })
			for _, id := range []chain.ValidatorID{3, 4, restoredID} {
				n.nodes[id].relaunchWith(backups[id])
			}
			defer func() {
				t.Logf("probe reply held a vote of height %d; isStale %v", witnessedHeight, n.nodes[restoredID].guard.signer.IsStale())
			}()
			n.runFor(2 * time.Minute)
		})
	}
}
