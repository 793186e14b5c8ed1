package replica

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

// voter signs, routes and collects the votes of one round, and holds the timeouts of its two voting steps.
type voter struct {
	*roundInfo
	guard        *guard
	certificates *certificateSet
	candidates   *candidateSet
	collectors   chain.Bitmap

	// timers is indexed by step, and ballots by vote type.
	timers  [chain.Precommit + 1]timer
	ballots [chain.Precommit + 1]ballot
	// ownVotes holds the votes that this validator has signed, prevote first.
	ownVotes []*protocol.Vote
	// claimedStep is the machine's step in a restart round, in which a stale validator may withhold its votes.
	claimedStep tendermint.Step
}

// sendVotes signs and sends the votes that the machine has cast in state, and reports whether there were new ones.
//
// Invariant: the signing state that covers a vote, and the block that it names, are durable before the vote exists.
// A locked block thus has a copy on a quorum of disks.
func (v *voter) sendVotes(state tendermint.State) bool {
	record := signer.Record{Height: v.height, State: state}
	if !v.maySignNextVote(record) {
		return false
	}
	precommit := record.BuildVote(chain.Precommit)
	if signer.IsLock(precommit) && v.candidates.get(precommit.Block) == nil &&
		!v.guard.signer.GetRecord().Includes(precommit) {
		return false // The block must be downloaded first.
	}
	if prevoted := v.candidates.get(state.PrevoteValue); prevoted != nil {
		v.candidates.storePrevoted(prevoted, v.number)
	}
	if !v.saveState(state, tendermint.NoRound) {
		return false
	}
	for v.maySignNextVote(record) {
		voteType := chain.VoteType(len(v.ownVotes) + 1)
		vote, err := v.guard.signer.SignVote(voteType, v.listSupporters(record.BuildVote(voteType)))
		if v.recordError(err) {
			return false
		}
		v.ownVotes = append(v.ownVotes, vote)
		v.outbox.broadcast(cmp.Or(v.collectors, v.roster.Occupied()), PriorityVote, v.collectors != chain.Bitmap{}, vote)
		v.outbox.send(v.self, PriorityVote, vote)
	}
	// A validator that is locked on this block votes for no other, so its own copy must not be the only durable one.
	if certified := v.candidates.get(getCertifiedHash(v.certificates.valid)); certified != nil {
		v.candidates.storePrevoted(certified, v.number)
	}
	return true
}

// saveState makes state and the block that it locks durable, and reports whether that succeeded. maySignIn must hold.
// Even a lock without a precommit needs its block, since the validator prevotes no other one.
func (v *voter) saveState(state tendermint.State, proposedRound tendermint.Round) bool {
	if locked := v.candidates.get(state.LockedValue); locked != nil {
		v.candidates.storeBlock(locked)
	}
	record := signer.Record{State: state, ProposedRound: proposedRound}
	record.LockCertificate = v.certificates.get(state.LockedRound, chain.Prevote)
	return v.err == nil && !v.recordError(v.guard.signer.Save(record))
}

// maySignNextVote reports whether the state of record has cast a vote after ownVotes that the guard permits.
func (v *voter) maySignNextVote(record signer.Record) bool {
	next := chain.VoteType(len(v.ownVotes) + 1)
	return next <= chain.VoteType(record.State.Step) && v.guard.maySignIn(v.number) &&
		v.guard.signer.IsSupportSufficient(v.listSupporters(record.BuildVote(next)))
}

// listSupporters returns the members that have sent vote.
func (v *voter) listSupporters(vote chain.Vote) chain.Bitmap {
	if set := v.ballots[vote.Type].supporters[vote.Block]; set != nil {
		return set.signers
	}
	return chain.Bitmap{}
}

// findHeldPrevotes returns the highest prevote quorum of an earlier round whose block is held, or nil.
func (v *voter) findHeldPrevotes() *protocol.Certificate {
	return v.certificates.findHighestPrevotes(func(round tendermint.Round, block chain.Hash) bool {
		return round < v.number && v.candidates.get(block) != nil
	})
}

// isNilCertain reports whether a third of stake has voted nil, so that no block can get a quorum.
func (v *voter) isNilCertain(voteType chain.VoteType) bool {
	set := v.ballots[voteType].supporters[chain.Hash{}]
	return set != nil && v.roster.IncludesHonest(set.stake)
}

func (v *voter) startTimeout(voteType chain.VoteType) {
	v.clock.setTimer(&v.timers[voteType], v.schedule.extendTimeout(voteTimeout))
}

// takeTimeout reports, once, that the timeout of voteType has expired or that its step can only end in nil.
func (v *voter) takeTimeout(voteType chain.VoteType) bool {
	t, isNilCertain := &v.timers[voteType], v.isNilCertain(voteType)
	if certificate := v.certificates.get(v.number, voteType); certificate != nil {
		isNilCertain = certificate.Vote.Block == chain.Hash{}
	}
	isOver := t.isSet && (isNilCertain || v.clock.hasExpired(t))
	if isOver {
		*t = timer{}
	}
	return isOver
}

// ballot holds each validator's first vote of one type in one round. Signatures are verified only when they
// would complete a quorum, and then with one pairing check. The zero value is empty.
type ballot struct {
	choices    map[chain.ValidatorID]chain.Hash
	supporters map[chain.Hash]*signatureSet
}

// addVote records the first vote of from. If vote is not the first, it returns that one.
func (b *ballot) addVote(roster *chain.Roster, from chain.ValidatorID, vote *protocol.Vote) (earlier *protocol.Vote) {
	if first, hasVoted := b.choices[from]; hasVoted {
		earlier = &protocol.Vote{Vote: vote.Vote, Signature: b.supporters[first].signatures[from]}
		earlier.Vote.Block = first
		return earlier
	}
	if b.choices == nil {
		*b = ballot{make(map[chain.ValidatorID]chain.Hash), make(map[chain.Hash]*signatureSet)}
	}
	block := vote.Vote.Block
	if b.choices[from] = block; b.supporters[block] == nil {
		b.supporters[block] = new(signatureSet)
	}
	b.supporters[block].add(roster, from, vote.Signature)
	return nil
}

// buildCertificate returns nil unless the valid signatures of content, for which there is a vote, are a quorum.
func (b *ballot) buildCertificate(s scope, content chain.Vote) *protocol.Certificate {
	supporters := b.supporters[content.Block]
	if !s.roster.IsQuorum(supporters.stake) {
		return nil
	}
	aggregate, invalid := supporters.verify(s, content.SignBytes(s.chainID))
	for id := range invalid.All() {
		delete(b.choices, id)
	}
	if !s.roster.IsQuorum(supporters.stake) {
		return nil
	}
	return &protocol.Certificate{Vote: content, Signers: supporters.signers, Signature: aggregate}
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

// verify removes the invalid signatures, ignores their senders and returns the aggregate of the rest.
func (s *signatureSet) verify(height scope, message []byte) (aggregate chain.Signature, invalid chain.Bitmap) {
	var bisect func(ids []chain.ValidatorID)
	var lastValid chain.Bitmap
	bisect = func(ids []chain.ValidatorID) {
		var signers chain.Bitmap
		for _, id := range ids {
			signers.Set(id)
		}
		sum, err := s.computeAggregate(height.config.Scheme, ids)
		switch {
		case err == nil && height.roster.VerifyAggregate(height.config.Scheme, signers, message, sum):
			s.verified, lastValid, aggregate = s.verified.Union(signers), signers, sum
		case len(ids) == 1:
			invalid.Set(ids[0])
			s.stake -= height.roster.Members[ids[0]].Stake
			height.peers.ignore(ids[0], "invalid signature")
		case len(ids) > 1:
			bisect(ids[:len(ids)/2])
			bisect(ids[len(ids)/2:])
		}
	}
	bisect(slices.Collect(s.signers.Subtract(s.verified).All()))
	if s.signers = s.verified; lastValid != s.signers {
		// Every operand has been part of a successful aggregation.
		aggregate, _ = s.computeAggregate(height.config.Scheme, slices.Collect(s.signers.All()))
	}
	return aggregate, invalid
}
