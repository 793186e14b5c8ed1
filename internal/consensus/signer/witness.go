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

func (s *Signer) keepWitness(key chain.VoteKey, w witness) {
	if p := s.getPeer(key); p.witness.certificate == nil || CompareVotes(w.certificate.Vote, p.witness.certificate.Vote) > 0 {
		p.witness, s.hasNewWitness = w, true
	}
}

// RecordVote keeps the own vote of the validator with vote key from. That validator verifies it when it asks for it.
func (s *Signer) RecordVote(from chain.VoteKey, vote *protocol.Vote) {
	s.keepWitness(from, witness{certificate: &protocol.Certificate{Vote: vote.Vote, Signature: vote.Signature}})
}

// RecordCertificate keeps a certificate that roster has verified as the witness of each signer, this validator
// included. Call Update afterwards.
func (s *Signer) RecordCertificate(roster *chain.Roster, certificate *protocol.Certificate) {
	if certificate.Vote.Round == chain.RestartRound {
		return // Earlier releases signed this round outside the signing state.
	}
	for id := range certificate.Signers.Intersect(roster.Occupied()).All() {
		if key := roster.Members[id].VoteKey; key != s.state.key {
			s.keepWitness(key, witness{certificate, roster})
		} else if s.isLostVote(certificate.Vote) {
			s.markStale(certificate.Vote.Height)
		}
	}
}

// addToReply adds the witness to reply if it is beyond the state that the prober started with, and the keys of its
// signers unless probe names the roster that holds them.
func (w witness) addToReply(reply *protocol.ProbeReply, probe *protocol.Probe) {
	if w.certificate == nil || CompareVotes(w.certificate.Vote, probe.Signed) <= 0 {
		return
	}
	reply.Witness = w.certificate
	if w.roster == nil || w.roster.Epoch == probe.RosterEpoch {
		return
	}
	for id := range w.certificate.Signers.All() {
		member := &w.roster.Members[id]
		reply.Keys = append(reply.Keys, protocol.SignerKey{ID: id, Key: member.VoteKey, Possession: member.Possession})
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

// recordSavedCertificate keeps the signing state's certificate of a lost block as a witness, if the tip's roster signed it.
func (s *Signer) recordSavedCertificate() {
	certificate, roster := s.state.record.ParentCertificate, s.tip.Roster
	if certificate != nil && certificate.Vote.Height > s.tip.Height+1 &&
		roster.VerifyQuorum(s.config.Scheme, certificate.Signers, certificate.Vote.SignBytes(s.config.ChainID), certificate.Signature) == nil {
		s.RecordCertificate(roster, certificate)
	}
}
