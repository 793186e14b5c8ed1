package signer

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
)

// witness proves that a validator signed a vote. The zero value is none.
type witness struct {
	certificate *protocol.Certificate
	roster      *chain.Roster // gives the keys of certificate.Signers; nil for a single vote, which has none
}

func (w witness) isAfter(other witness) bool {
	return other.certificate == nil || CompareVotes(w.certificate.Vote, other.certificate.Vote) > 0
}

func (p *peer) keepWitness(w witness) {
	if w.isAfter(p.latestVote) {
		p.latestVote = w
	}
	if IsLock(w.certificate.Vote) && w.isAfter(p.latestLock) {
		p.latestLock = w
	}
}

// RecordVote keeps the own vote of the validator with vote key from. That validator verifies it when it asks for it.
func (s *Signer) RecordVote(from chain.VoteKey, vote *protocol.Vote) {
	s.getPeer(from).keepWitness(witness{certificate: &protocol.Certificate{Vote: vote.Vote, Signature: vote.Signature}})
}

// RecordCertificate keeps a certificate that roster has verified as the witness of each signer, this validator
// included. Call Update afterwards.
func (s *Signer) RecordCertificate(roster *chain.Roster, certificate *protocol.Certificate) {
	if certificate.Vote.Round == chain.RestartRound {
		return
	}
	for id := range certificate.Signers.Intersect(roster.Occupied()).All() {
		if key := roster.Members[id].VoteKey; key != s.state.key {
			s.getPeer(key).keepWitness(witness{certificate, roster})
		} else if s.isLostVote(certificate.Vote) {
			s.recordLostVote(certificate.Vote)
		}
	}
}

// appendWitnesses adds the peer's latest vote to reply if it is beyond the state that the peer started with, and the
// latest lock of that height. It adds the keys of their signers unless probe names the roster that holds them.
func (p *peer) appendWitnesses(reply *protocol.ProbeReply, probe *protocol.Probe) {
	latest := p.latestVote.certificate
	if latest == nil || CompareVotes(latest.Vote, probe.Signed) <= 0 {
		return
	}
	var described chain.Bitmap
	for _, w := range slices.Compact([]witness{p.latestLock, p.latestVote}) {
		if w.certificate == nil || w.certificate.Vote.Height != latest.Vote.Height {
			continue
		}
		reply.Witnesses = append(reply.Witnesses, w.certificate)
		if w.roster == nil || w.roster.Epoch == probe.RosterEpoch {
			continue
		}
		for id := range w.certificate.Signers.Subtract(described).All() {
			reply.Keys = append(reply.Keys, protocol.SignerKey{ID: id, Key: w.roster.Members[id].VoteKey, Possession: w.roster.Members[id].Possession})
			described.Set(id)
		}
	}
}

// verifyWitness reports whether this validator signed certificate. That needs no roster: an aggregate proves the
// signature of each of its keys if all of them have a proof of possession.
func (s *Signer) verifyWitness(certificate *protocol.Certificate, described []protocol.SignerKey) bool {
	keys := make([]chain.VoteKey, 0, certificate.Signers.Count())
	var unproven []protocol.SignerKey
	for id := range certificate.Signers.All() {
		index := slices.IndexFunc(described, func(signer protocol.SignerKey) bool { return signer.ID == id })
		switch {
		case index >= 0:
			keys = append(keys, described[index].Key)
			if _, isKnown := s.probeRoster.FindVoteKey(described[index].Key); !isKnown {
				unproven = append(unproven, described[index])
			}
		case s.probeRoster.Has(id):
			keys = append(keys, s.probeRoster.Members[id].VoteKey)
		default:
			return false
		}
	}
	if len(keys) == 0 {
		keys = append(keys, s.state.key)
	}
	scheme := s.config.Scheme
	return slices.Contains(keys, s.state.key) && scheme.Verify(keys, certificate.Vote.SignBytes(s.config.ChainID), certificate.Signature) &&
		!slices.ContainsFunc(unproven, func(signer protocol.SignerKey) bool { return !scheme.VerifyPossession(signer.Key, signer.Possession) })
}
