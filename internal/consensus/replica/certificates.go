package replica

import (
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/consensus/signer"
	"github.com/bilvana/mixledger/internal/consensus/tendermint"
)

type certificateKey struct {
	round    tendermint.Round
	voteType chain.VoteType
}

// certificateSet holds the verified quorums of one height.
type certificateSet struct {
	byKey map[certificateKey]*protocol.Certificate
	// valid is the highest prevote quorum for a block, and decision a precommit quorum for one.
	valid, decision, latest *protocol.Certificate
	// certifiedAt is when valid or decision last changed.
	certifiedAt time.Time
}

func (s *certificateSet) get(round tendermint.Round, voteType chain.VoteType) *protocol.Certificate {
	return s.byKey[certificateKey{round, voteType}]
}

func (s *certificateSet) add(certificate *protocol.Certificate, now time.Time) {
	content := certificate.Vote
	s.byKey[certificateKey{tendermint.Round(content.Round), content.Type}] = certificate
	if s.latest == nil || signer.CompareVotes(content, s.latest.Vote) > 0 {
		s.latest = certificate
	}
	switch {
	case content.Block == chain.Hash{}:
	case content.Type == chain.Precommit:
		s.decision, s.certifiedAt = certificate, now
	case s.valid == nil || content.Round > s.valid.Vote.Round:
		s.valid, s.certifiedAt = certificate, now
	}
}

// findHighestPrevotes returns the highest prevote quorum that satisfies predicate, or nil.
func (s *certificateSet) findHighestPrevotes(predicate func(round tendermint.Round, block chain.Hash) bool) (best *protocol.Certificate) {
	for key, certificate := range s.byKey {
		if key.voteType == chain.Prevote && predicate(key.round, certificate.Vote.Block) && (best == nil || certificate.Vote.Round > best.Vote.Round) {
			best = certificate
		}
	}
	return best
}

// listCertifiers returns the validators whose votes show that they hold id.
func (s *certificateSet) listCertifiers(id protocol.ObjectID) (holders chain.Bitmap) {
	for _, certificate := range s.byKey {
		if id.Kind == protocol.ObjectCandidate && certificate.Vote.Block == id.Hash || id.Kind == protocol.ObjectBlock && certificate == s.decision {
			holders = holders.Union(certificate.Signers)
		}
	}
	return holders
}

// getCertifiedHash returns the zero hash if certificate is nil or for nil.
func getCertifiedHash(certificate *protocol.Certificate) chain.Hash {
	if certificate == nil {
		return chain.Hash{}
	}
	return certificate.Vote.Block
}
