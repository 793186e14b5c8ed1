package replica

import (
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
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

// All prevote the block of round 2, which nobody stores, and only a faulty validator receives the prevotes. It sends
// their certificate to the proposer of round 3, together with that of the nil precommits. The proposer thus locks the
// block without a precommit, and saves that lock when its round starts. Then all lose power, and the faulty one stays down.
func TestLockThatAProposerSavesSurvivesAPowerLoss(t *testing.T) {
	runWithControl(t, func(t *testing.T, skipsPrecommit bool) {
		const height, lockedRound = 3, 2
		n := startWithoutCollectors(t, 4)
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
			node.restartWith(node.fs)
		}
		faulty.stop()
		n.runToHeight(height, time.Hour)
	})
}

// Validator 0 has almost no stake, so it does not propose, and the quorum needs it without validator 3, which is faulty.
// It alone locks the block of round 2. The others prevote another block in round 3, which a power loss on all destroys.
// Validator 3 then reveals the certificate of that block, and stays down.
func TestCertificateOfALostBlockDoesNotHideALowerLock(t *testing.T) {
	runWithControl(t, func(t *testing.T, isRevealed bool) {
		const height, lockedRound, lostRound = 3, 2, 3
		n := startNetwork(t, 4, func(n *testNetwork) {
			n.genesis.Parameters.CollectorCount = 0
			for id := 1; id < 4; id++ {
				n.genesis.Members[id].Stake = 1000
			}
		})
		n.runBlocks(height - 1)
		locked, faulty, others := n.nodes[0], n.nodes[3], chain.Bitmap{0b1110}
		prevotes, lostPrevoteCount := make(map[uint32]chain.Vote), 0
		n.filter = func(from, to chain.ValidatorID, message protocol.Message) bool {
			switch message := message.(type) {
			case *protocol.Proposal:
				return message.Round >= lockedRound
			case *protocol.Status:
				message.Votes, message.Certificates = nil, nil
			case *protocol.Vote:
				vote := message.Vote
				if vote.Type != chain.Prevote || vote.Round < lockedRound || from == locked.id {
					return vote.Round < lockedRound
				}
				prevotes[vote.Round] = vote
				if vote.Round == lostRound && to == locked.id {
					lostPrevoteCount++
				}
				return vote.Round == lockedRound && to == locked.id
			}
			return true
		}
		n.runUntil(10*slotLength, "the prevotes of round 3", func() bool { return lostPrevoteCount == others.Count() })
		n.deliveries = nil
		for _, node := range n.nodes {
			node.restartWith(node.fs)
		}
		faulty.stop()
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
