package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// buildCertificate aggregates the signatures of vote by signers.
func (n *testNetwork) buildCertificate(vote chain.Vote, signers chain.Bitmap) *protocol.Certificate {
	var signatures []chain.Signature
	for id := range signers.All() {
		signatures = append(signatures, n.signVote(id, vote).Signature)
	}
	aggregate, _ := additiveScheme{}.Aggregate(signatures)
	return &protocol.Certificate{Vote: vote, Signers: signers, Signature: aggregate}
}

// All prevote the block of round 2, which they later lose, and only a faulty validator receives the prevotes. It sends
// their certificate to the proposer of round 3, together with that of the nil precommits. The proposer thus locks the
// block without a precommit, and saves that lock when its round starts. Then all lose power, and the faulty one stays down.
func TestLockThatAProposerSavesSurvivesAPowerLoss(t *testing.T) {
	runWithControl(t, func(t *testing.T, skipsPrecommit bool) {
		const height, lockedRound = 3, 2
		n := startNetwork(t, 4, func(n *testNetwork) { // The order of the messages below depends on the hand-off.
			n.genesis.Parameters.CollectorCount, n.genesis.Parameters.HandoffOffset = 0, 1150*time.Millisecond
		})
		n.runBlocks(height - 1)
		locked := n.nodes[SelectProposer(n.nodes[0].store.directory, height, lockedRound+1)]
		faulty := n.nodes[(locked.id+1)%4]
		var prevote chain.Vote
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			switch message := message.(type) {
			case *protocol.Proposal:
				return message.Round >= lockedRound
			case *protocol.Status:
				message.Votes = nil
			case *protocol.Vote:
				if vote := message.Vote; vote.Round == lockedRound && vote.Type == chain.Prevote {
					if from == locked.id {
						prevote = vote
					}
					return false
				}
			}
			return to != locked.id || prevote == chain.Vote{}
		}
		n.runUntil(10*slotLength, "round 3", func() bool { return faulty.GetStatus().Round == lockedRound+1 })
		others := locked.store.roster.Occupied()
		others.Clear(locked.id)
		status := faulty.current.gossip.buildStatus(faulty.current.round)
		status.Certificates = append([]*protocol.Certificate{n.buildCertificate(prevote, others)}, status.Certificates...)
		if !skipsPrecommit {
			status.Certificates = status.Certificates[:1]
		}
		n.sendForged(faulty.id, locked.id, status)
		n.filter = func(from, _ chain.ValidatorID, message protocol.Message) bool {
			status, isStatus := message.(*protocol.Status)
			return from != locked.id && isStatus && status.Round > lockedRound
		}
		n.runUntil(slotLength, "a saved lock", func() bool {
			return locked.guard.signer.GetRecord().State.LockedRound != tendermint.NoRound
		})
		n.filter, n.deliveries = nil, nil
		for _, node := range n.nodes {
			node.relaunchWithoutPrevotedBlocks()
		}
		faulty.stop()
		n.answerProbesAs(faulty.id)
		n.runToHeight(height, time.Hour)
	})
}

// startWithSmallMember starts four validators without collectors, of which validator 0 has almost no stake.
func startWithSmallMember(t *testing.T) *testNetwork {
	return startNetwork(t, 4, func(n *testNetwork) {
		n.genesis.Parameters.CollectorCount = 0
		for id := 1; id < 4; id++ {
			n.genesis.Members[id].Stake = 1000
		}
	})
}

// relaunchWithoutPrevotedBlocks cuts the node's power, and destroys the blocks that it has only prevoted in late rounds.
func (node *testNode) relaunchWithoutPrevotedBlocks() {
	names, err := node.fs.ListFiles()
	node.network.requireNoError(err)
	for _, name := range names {
		if strings.HasPrefix(name, candidatePrefix) && !strings.HasSuffix(name, candidateSuffix) {
			node.network.requireNoError(node.fs.Remove(name))
		}
	}
	node.network.requireNoError(node.fs.SyncDirectory())
	node.relaunchWith(node.fs)
}

// loseBlocksAboveLock has only validator 0 lock the block of lockedRound, and the others prevote a new block in each
// round up to lastLostRound. All then lose power, and validator 3 stays down. It returns the others' prevotes by round.
func (n *testNetwork) loseBlocksAboveLock(lockedRound, lastLostRound uint32) map[uint32]chain.Vote {
	prevotes, lostPrevoteCount := make(map[uint32]chain.Vote), 0
	n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Proposal:
			return uint32(message.Round) >= lockedRound
		case *protocol.Status:
			message.Votes, message.Certificates = nil, nil
		case *protocol.Vote:
			vote := message.Vote
			if vote.Type != chain.Prevote || vote.Round < lockedRound || from == 0 {
				return vote.Round < lockedRound
			}
			prevotes[vote.Round] = vote
			if vote.Round == lastLostRound && to == 0 {
				lostPrevoteCount++
			}
			return vote.Round == lockedRound && to == 0
		}
		return true
	}
	n.runUntil(10*slotLength, "the prevotes of the last lost round", func() bool { return lostPrevoteCount == 3 })
	n.deliveries = nil
	for _, node := range n.nodes {
		node.relaunchWithoutPrevotedBlocks()
	}
	n.nodes[3].stop()
	n.answerProbesAs(3)
	return prevotes
}

// Validator 0 has almost no stake, so it does not propose, and the quorum needs it without validator 3, which is faulty.
// It alone locks the block of round 2. The others prevote another block in round 3, which a power loss on all destroys.
// Validator 3 then reveals the certificate of that block, and stays down.
func TestCertificateOfALostBlockDoesNotHideALowerLock(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRevealed bool) {
		const height, lockedRound, lostRound = 3, 2, 3
		n := startWithSmallMember(t)
		n.runBlocks(height - 1)
		locked, faulty, others := n.nodes[0], n.nodes[3], chain.Bitmap{0b1110}
		prevotes := n.loseBlocksAboveLock(lockedRound, lostRound)
		if isRevealed {
			n.sendForged(faulty.id, locked.id, n.buildCertificate(prevotes[lostRound], others))
		}
		n.runFor(2 * linkDelay)
		n.filter = nil
		n.runToHeight(height, time.Hour)
		if n.hashes[height] != prevotes[lockedRound].Block {
			t.Fatalf("block %d is %s, expected the locked block %s", height, n.hashes[height], prevotes[lockedRound].Block)
		}
	})
}

// The victim executes the block of round 2 and discards it. In round 4, a faulty proposer repeats that block, serves it
// to the other two validators, and reveals their prevotes only to the victim. Those two know a quorum of round 3, so they
// discard the block as well. The faulty validator then stays down. In the control, the victim never has the block.
func TestValidatorDoesNotLockADiscardedBlock(t *testing.T) {
	runWithControl(t, func(t *testing.T, hasExecuted bool) {
		const height, firstRound, otherRound, repeatedRound = 3, 2, 3, 4
		n := startWithoutCollectors(t, 4)
		n.runBlocks(height - 1)
		directory := n.nodes[0].store.directory
		faulty := n.nodes[SelectProposer(directory, height, repeatedRound)]
		others := directory.Roster.Occupied()
		victim := n.nodes[slices.IndexFunc(n.nodes, func(node *testNode) bool {
			return node != faulty && node.id != SelectProposer(directory, height, firstRound)
		})]
		others.Clear(victim.id)
		prevotes := make(map[uint32]chain.Vote)
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			switch message := message.(type) {
			case *protocol.Proposal:
				return message.Round == otherRound || message.Round == firstRound && (hasExecuted || to != victim.id)
			case *protocol.Status:
				message.Votes, message.Certificates = nil, nil
			case *protocol.ChunkRequest:
				return from != victim.id
			case *protocol.Heartbeat:
				return message.Round < repeatedRound
			case *protocol.Vote:
				if vote := message.Vote; vote.Type == chain.Prevote && vote.Block != (chain.Hash{}) {
					prevotes[vote.Round] = vote
				}
				return false
			}
			return true
		}
		waitForRound := func(round int32) {
			n.runUntil(10*slotLength, fmt.Sprint("round ", round), func() bool {
				return !slices.ContainsFunc(n.nodes, func(node *testNode) bool { return node.GetStatus().Round < round })
			})
		}
		waitForRound(otherRound)
		repeated := faulty.current.candidates.get(prevotes[firstRound].Block)
		waitForRound(repeatedRound)
		faulty.current.candidates.add(repeated, repeatedRound)
		for id := range others.All() {
			n.sendForged(faulty.id, id, n.buildCertificate(prevotes[otherRound], others))
			n.sendForged(faulty.id, id, &protocol.Proposal{
				Position: faulty.current.round.position, Certificate: n.buildCertificate(prevotes[firstRound], others),
			})
		}
		n.runUntil(slotLength, "the prevotes of round 4", func() bool {
			return !slices.ContainsFunc(n.nodes, func(node *testNode) bool { return len(node.current.round.voter.ownVotes) == 0 })
		})
		for _, node := range n.nodes {
			if block := node.current.round.voter.ownVotes[0].Vote.Block; node != victim && node != faulty &&
				block != prevotes[firstRound].Block {
				t.Fatalf("validator %d prevoted %s in round 4, expected the block of round 2", node.id, block)
			}
		}
		repeatedPrevote := prevotes[firstRound]
		repeatedPrevote.Round = repeatedRound
		n.sendForged(faulty.id, victim.id, n.buildCertificate(repeatedPrevote, others))
		waitForRound(repeatedRound + 2)
		faulty.stop()
		n.filter = nil
		n.runToHeight(height, time.Hour)
	})
}

// This is the schedule of TestCertificateOfALostBlockDoesNotHideALowerLock with a locked block of seven chunks, of which
// its holder sends each peer one in 25 s. A download thus outlasts any round. The power loss destroys the blocks of
// rounds 3 and 4, and in the control only the first of their certificates is revealed.
func TestRoundsDoNotCancelTheDownloadOfALockedBlock(t *testing.T) {
	runWithControl(t, func(t *testing.T, revealsBoth bool) {
		const height, lockedRound, lastLostRound, chunkInterval = 3, 2, 4, 25 * time.Second
		n := startWithSmallMember(t)
		n.runBlocks(height - 1)
		n.submitPayments(testAccountCount, 3200)
		prevotes := n.loseBlocksAboveLock(lockedRound, lastLostRound)
		n.sendForged(3, 0, n.buildCertificate(prevotes[lastLostRound-1], chain.Bitmap{0b1110}))
		if revealsBoth {
			n.sendForged(3, 0, n.buildCertificate(prevotes[lastLostRound], chain.Bitmap{0b1110}))
			n.sendForged(3, 1, n.buildCertificate(prevotes[lastLostRound-1], chain.Bitmap{0b1110}))
			n.sendForged(3, 2, n.buildCertificate(prevotes[lastLostRound-1], chain.Bitmap{0b1110}))
		}
		n.runFor(2 * linkDelay)
		type queueKey struct {
			to    chain.ValidatorID
			index int
		}
		departures, queueFreeAt := make(map[queueKey]time.Time), make(map[chain.ValidatorID]time.Time)
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			chunk, isChunk := message.(*protocol.Chunk)
			if !isChunk || from != 0 || chunk.Size == 0 {
				return true
			}
			if key := (queueKey{to, chunk.Index}); !departures[key].After(n.now) {
				queueFreeAt[to] = gridtimer.Latest(queueFreeAt[to], n.now).Add(chunkInterval)
				departures[key] = queueFreeAt[to]
				n.scheduleDelivery(queueFreeAt[to], from, to, protocol.Encode(chunk))
			}
			return false
		}
		startedAt := n.now
		n.runToHeight(height, 4*time.Hour)
		t.Logf("block %d took %v", height, n.now.Sub(startedAt))
	})
}

// Only validator 0 sees the prevote quorum. The others lose power as they send their prevotes, and its copy is lost.
func TestLockedBlockIsOnTheDisksOfItsPrevoters(t *testing.T) {
	for _, lockedRound := range []uint32{0, 2} {
		n := startWithoutCollectors(t, 3)
		n.runBlocks(2)
		n.submitPayments(8, 2)
		disks := make(map[chain.ValidatorID]*vfs.Memory)
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			switch message := message.(type) {
			case *protocol.Proposal:
				return uint32(message.Round) == lockedRound
			case *protocol.Vote:
				if message.Vote.Round == lockedRound && from != 0 && disks[from] == nil {
					disks[from] = n.nodes[from].fs.Clone()
				}
				return message.Vote.Round < lockedRound || to == 0
			}
			return true
		}
		n.runUntil(10*slotLength, "the lock", func() bool {
			record := n.nodes[0].guard.signer.GetRecord()
			return record.Height == 3 && record.State.LockedRound != tendermint.NoRound
		})
		n.filter, n.deliveries = nil, nil
		n.nodes[0].relaunchWithFiles("signing", "blocks")
		n.nodes[1].relaunchWith(disks[1])
		n.nodes[2].relaunchWith(disks[2])
		n.runToHeight(3, 3*slotLength)
	}
}

func TestLateQuorumsOfAHaltKeepFewBlocksInMemory(t *testing.T) {
	n := startWithoutCollectors(t, 4)
	n.runBlocks(2)
	observer := n.nodes[0]
	n.filter = func(_, _ chain.ValidatorID, message protocol.Message) bool {
		switch message := message.(type) {
		case *protocol.Status:
			message.Votes, message.Certificates = nil, nil
		case *protocol.Proposal:
			return message.Certificate == nil
		}
		return message.GetKind() != protocol.KindVote
	}
	for round := range uint32(30) {
		n.runUntil(time.Hour, "the next round", func() bool { return uint32(observer.current.round.number) > round })
		vote := chain.Vote{Type: chain.Prevote, Height: 3, Round: round}
		vote.Block = n.votes[voteSlot{1, vote}]
		n.sendForged(3, observer.id, n.buildCertificate(vote, chain.Bitmap{0b1110}))
	}
	if count := len(observer.current.candidates.blocks); count > 6 {
		t.Fatalf("%d blocks are in memory after 30 rounds, expected at most 6", count)
	}
}
