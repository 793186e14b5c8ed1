package replica

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// ballot holds each validator's first vote of one type in one round. Signatures are verified only when they
// would complete a quorum, and then with one pairing check. The zero value is empty.
type ballot struct {
	choices    map[chain.ValidatorID]chain.Hash
	supporters map[chain.Hash]*signatureSet
}

func (b *ballot) getStake(block chain.Hash) uint64 {
	if set := b.supporters[block]; set != nil {
		return set.stake
	}
	return 0
}

// pollVotes signs and sends the votes that the machine has cast in the current round.
//
// Invariant: the signing state that covers a vote, and the block that it locks, are durable before the vote exists.
func (r *Replica) pollVotes() {
	h := r.current
	round, state := h.round, h.machine.GetState()
	if int(state.Step) <= len(round.ownVotes) || !r.maySign() {
		return
	}
	if locked := h.blocks[state.LockedValue]; locked != nil {
		r.storeCandidate(locked)
	} else if precommit := (signer.Record{Height: h.height, State: state}).BuildVote(chain.Precommit); signer.IsLock(precommit) && !r.signer.GetRecord().Covers(precommit) {
		return // pollSync downloads the block.
	}
	if r.saveSigningState(); r.err != nil {
		return
	}
	for voteType := chain.VoteType(len(round.ownVotes) + 1); voteType <= chain.VoteType(state.Step); voteType++ {
		r.sendVote(round, voteType)
	}
	r.setTimer(&h.statusTimer, collectorTimeout+r.getSlowdown()/2)
	// This write overlaps the collection of prevotes, so that the precommit waits only for the signing state.
	if prevoted := h.blocks[state.PrevoteValue]; prevoted != nil && round.number < firstSynchronizedRound {
		r.storeCandidate(prevoted)
	}
}

func (r *Replica) sendVote(round *roundState, voteType chain.VoteType) {
	vote, err := r.signer.SignVote(voteType)
	if r.recordError(err) {
		return
	}
	round.ownVotes = append(round.ownVotes, vote)
	if round.collectors == (chain.Bitmap{}) {
		r.broadcastMessage(r.getRoster().Occupied(), PriorityVote, false, vote)
	} else {
		r.broadcastMessage(round.collectors, PriorityVote, true, vote)
	}
	r.sendMessage(r.self, PriorityVote, vote)
}

func (r *Replica) handleVote(from chain.ValidatorID, vote *protocol.Vote) {
	content := vote.Vote
	r.recordProgress(from, tendermint.Round(content.Round), tendermint.Step(content.Type))
	round := r.getRound(tendermint.Round(content.Round))
	if round == nil {
		return
	}
	votes := &round.ballots[content.Type]
	if first, hasVoted := votes.choices[from]; hasVoted {
		if first != content.Block {
			earlier := protocol.Vote{Vote: content, Signature: votes.supporters[first].signatures[from]}
			earlier.Vote.Block = first
			r.handleConflict(from, &earlier, vote)
		}
		return
	}
	if votes.choices == nil {
		*votes = ballot{make(map[chain.ValidatorID]chain.Hash), make(map[chain.Hash]*signatureSet)}
	}
	if votes.supporters[content.Block] == nil {
		votes.supporters[content.Block] = new(signatureSet)
	}
	supporters, roster := votes.supporters[content.Block], r.getRoster()
	votes.choices[from] = content.Block
	supporters.add(roster, from, vote.Signature)
	if r.current.certificates[certificateKey{round.number, content.Type}] != nil || !roster.IsQuorum(supporters.stake) {
		return
	}
	aggregate, invalid := r.aggregateSignatures(supporters, content.SignBytes(r.chainID))
	for id := range invalid.All() {
		delete(votes.choices, id)
	}
	if roster.IsQuorum(supporters.stake) {
		r.addCertificate(&protocol.Certificate{Vote: content, Signers: supporters.signers, Signature: aggregate})
	}
}

func (r *Replica) handleCertificate(from chain.ValidatorID, certificate *protocol.Certificate) {
	content := certificate.Vote
	if r.current.certificates[certificateKey{tendermint.Round(content.Round), content.Type}] != nil {
		return
	}
	if r.getRoster().VerifyQuorum(r.config.Scheme, certificate.Signers, content.SignBytes(r.chainID), certificate.Signature) != nil {
		r.ignorePeer(from, "invalid certificate")
		return
	}
	r.addCertificate(certificate)
}

// addCertificate records a verified quorum of the current height.
func (r *Replica) addCertificate(certificate *protocol.Certificate) {
	h, content := r.current, certificate.Vote
	number := tendermint.Round(content.Round)
	h.certificates[certificateKey{number, content.Type}] = certificate
	// A collector also forwards another collector's certificate, which a faulty one might have sent to it alone.
	if round := r.getRound(number); round != nil && r.signer.IsSynchronized() && round.collectors.Has(r.self) {
		r.broadcastMessage(r.getRoster().Occupied(), PriorityVote, true, certificate)
	}
	if h.latestCertificate == nil || signer.CompareVotes(content, h.latestCertificate.Vote) > 0 {
		h.latestCertificate = certificate
	}
	switch {
	case content.Block == chain.Hash{}:
	case content.Type == chain.Precommit:
		h.decision, h.certifiedAt = certificate, r.now
	case h.validCertificate == nil || content.Round > h.validCertificate.Vote.Round:
		h.validCertificate, h.certifiedAt = certificate, r.now
		h.stages.PrevoteQuorum = r.getStageTime()
	}
	r.signer.RecordCertificate(r.getRoster(), certificate)
	r.changed = true
	r.applyThresholds(h.tally.AddAggregate(tendermint.VoteType(content.Type), number, content.Block, func(yield func(int) bool) {
		for id := range certificate.Signers.All() {
			if !yield(int(id)) {
				return
			}
		}
	}))
}

// signatureSet holds validators' signatures of one message. The zero value is empty.
type signatureSet struct {
	signatures map[chain.ValidatorID]chain.Signature
	signers    chain.Bitmap
	verified   chain.Bitmap // the sum of these signatures is valid
	stake      uint64
}

func (s *signatureSet) add(roster *chain.Roster, id chain.ValidatorID, signature chain.Signature) {
	if s.signatures == nil {
		s.signatures = make(map[chain.ValidatorID]chain.Signature)
	}
	s.signatures[id] = signature
	s.signers.Set(id)
	s.stake += roster.Members[id].Stake
}

func (s *signatureSet) computeAggregate(scheme chain.Scheme, ids []chain.ValidatorID) (chain.Signature, error) {
	signatures := make([]chain.Signature, len(ids))
	for index, id := range ids {
		signatures[index] = s.signatures[id]
	}
	return scheme.Aggregate(signatures)
}

// aggregateSignatures removes the invalid signatures from set, ignores their senders and returns the aggregate of the rest.
func (r *Replica) aggregateSignatures(set *signatureSet, message []byte) (aggregate chain.Signature, invalid chain.Bitmap) {
	var bisect func(ids []chain.ValidatorID)
	var lastValid chain.Bitmap
	bisect = func(ids []chain.ValidatorID) {
		var signers chain.Bitmap
		for _, id := range ids {
			signers.Set(id)
		}
		sum, err := set.computeAggregate(r.config.Scheme, ids)
		switch {
		case err == nil && r.getRoster().VerifyAggregate(r.config.Scheme, signers, message, sum):
			set.verified, lastValid, aggregate = set.verified.Union(signers), signers, sum
		case len(ids) == 1:
			invalid.Set(ids[0])
			set.stake -= r.getRoster().Members[ids[0]].Stake
			r.ignorePeer(ids[0], "invalid signature")
		case len(ids) > 1:
			bisect(ids[:len(ids)/2])
			bisect(ids[len(ids)/2:])
		}
	}
	bisect(slices.Collect(set.signers.Subtract(set.verified).All()))
	if set.signers = set.verified; lastValid != set.signers {
		// Every operand has been part of a successful aggregation.
		aggregate, _ = set.computeAggregate(r.config.Scheme, slices.Collect(set.signers.All()))
	}
	return aggregate, invalid
}
