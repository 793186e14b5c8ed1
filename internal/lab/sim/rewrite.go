package sim

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// rewriteMessage alters message in place for recipient to, and reports whether to send it.
func (a *adversary) rewriteMessage(to chain.ValidatorID, message protocol.Message) bool {
	switch message := message.(type) {
	case *protocol.Vote:
		return a.rewriteVote(to, message)
	case *protocol.Certificate:
		return a.rewriteCertificate(to, message)
	case *protocol.Proposal:
		a.rewriteProposal(to, message)
	case *protocol.Shard:
		return a.rewriteShard(message)
	case *protocol.Status:
		a.rewriteStatus(to, message)
	case *protocol.ProbeReply:
		if a.hasBehavior(behaviorFalseSync) {
			message.Height, message.Horizon, message.Witness = a.falsifyNumber(message.Height),
				a.falsifyNumber(message.Horizon), nil
		}
		if a.shouldAct(behaviorFalseSync, 2) {
			forged := a.signVote(chain.Vote{Type: chain.Precommit, Height: message.Height + 2})
			message.Witness = &protocol.Certificate{Vote: forged.Vote, Signature: forged.Signature}
		}
		return !a.hasBehavior(behaviorEcho)
	case *protocol.Capacity:
		if a.hasBehavior(behaviorCensor) {
			message.HandoffDelay = protocol.MaxHandoffDelay
		}
	case *protocol.Handoff:
		if a.hasBehavior(behaviorCensor) {
			message.Size++ // The hand-off never ends.
		}
	case *protocol.Heartbeat:
		if a.hasBehavior(behaviorCensor) {
			message.HandoffDelay = 0
		}
		if message.Plan != nil && to%2 == 0 && a.shouldAct(behaviorInvalidBlock, 4) {
			message.Plan.HasProofs = !message.Plan.HasProofs
		}
	case *protocol.Actions:
		if len(message.Actions.MixKeys) > 0 && a.shouldAct(behaviorInvalidBlock, 2) {
			message.Actions.MixKeys[0].Key[0]++
		}
		if len(message.Actions.Motions) > 0 && a.shouldAct(behaviorInvalidBlock, 2) {
			message.Actions.Motions[0].Validator ^= 1
		}
	case *protocol.Chunk:
		return a.rewriteChunk(message)
	}
	return true
}

// isHiddenFrom reports whether behaviorHideLock keeps vote from recipient to. All
// adversaries pick the same peer in a round, so that it alone completes a quorum.
func (a *adversary) isHiddenFrom(to chain.ValidatorID, vote chain.Vote) bool {
	memberCount := uint64(len(a.node.commit.Directory.Roster.Members))
	return a.hasBehavior(behaviorHideLock) && uint64(to) != mixIntegers(vote.Height, uint64(vote.Round))%memberCount
}

func (a *adversary) rewriteVote(to chain.ValidatorID, vote *protocol.Vote) bool {
	if a.shouldAct(behaviorEquivocate, 2) {
		conflicting := vote.Vote
		conflicting.Block = pickElement(a.node.simulation.random, chain.Hash{}, chain.Hash{1})
		*vote = *a.signVote(conflicting)
	}
	return !a.isHiddenFrom(to, vote.Vote)
}

func (a *adversary) rewriteCertificate(to chain.ValidatorID, certificate *protocol.Certificate) bool {
	if !a.hasBehavior(behaviorFalseCollector) {
		return !a.isHiddenFrom(to, certificate.Vote)
	}
	roster := a.node.commit.Directory.Roster
	switch a.node.simulation.random.IntN(16) {
	case 0:
		certificate.Vote.Type = chain.Precommit // A prevote quorum must not commit.
	case 1:
		certificate.Signers, certificate.Signature = roster.Occupied(), a.signVote(certificate.Vote).Signature
	case 2:
		// A correct aggregate with too little stake.
		self, _ := roster.FindVoteKey(a.node.validator.member.VoteKey)
		certificate.Vote.Type, certificate.Signers = chain.Precommit, chain.Bitmap{}
		certificate.Signers.Set(self % chain.MaxValidators)
		certificate.Signature = a.signVote(certificate.Vote).Signature
	case 3, 4, 5:
	default:
		return false
	}
	return true
}

func (a *adversary) rewriteStatus(to chain.ValidatorID, status *protocol.Status) {
	status.Votes = slices.DeleteFunc(status.Votes, func(vote *protocol.Vote) bool { return !a.rewriteVote(to, vote) })
	status.Certificates = slices.DeleteFunc(status.Certificates, func(certificate *protocol.Certificate) bool {
		return !a.rewriteCertificate(to, certificate)
	})
	if a.shouldAct(behaviorFalseSync, 2) {
		status.Height, status.Snapshot.Height = a.falsifyNumber(status.Height), a.falsifyNumber(status.Snapshot.Height)
	}
}

func (a *adversary) rewriteChunk(chunk *protocol.Chunk) bool {
	if !a.hasBehavior(behaviorFalseSync) {
		return !a.hasBehavior(behaviorWithholdShards) || chunk.Object.Kind != protocol.ObjectCandidate
	}
	if chunk.Object.Kind == protocol.ObjectTransition && a.shouldAct(behaviorFalseSync, 2) {
		// The true change, with the proof of the block after it.
		if blocks, next := a.node.simulation.checker.blocks, chunk.Proof.Header.Height+1; chunk.Size > 0 && next < uint64(len(blocks)) {
			chunk.Proof = blocks[next].proof
		}
		return true
	}
	switch a.node.simulation.random.IntN(5) {
	case 0:
		return false
	case 1:
		chunk.Proof.Header.AccountRoot[0]++
	case 2:
		chunk.Proof.Certificate.Round++
	case 3:
		chunk.Size, chunk.Data = chunk.Size+protocol.ChunkSize, make([]byte, protocol.ChunkSize)
	default:
		a.flipBit(chunk.Data)
	}
	return true
}

func (a *adversary) falsifyNumber(number uint64) uint64 {
	return pickElement(a.node.simulation.random, 0, number/2, number+1, number+1000)
}

func (a *adversary) flipBit(data []byte) {
	if random := a.node.simulation.random; len(data) > 0 {
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
	}
}
