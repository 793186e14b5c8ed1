package system

import (
	"errors"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

const digestEntrySize = len(ledger.PayoutID{}) + len(chain.Hash{})

// PayoutProof opens one payout, or shows that it does not exist.
type PayoutProof struct {
	Blinding chain.Hash `json:"blinding"`
	Digests  []byte     `json:"digests"` // ID and digest of every payout
	Payout   []byte     `json:"payout"`
}

// GetDigest returns the digest under which a state lists p, or zero if p is nil.
func (p *Payout) GetDigest() chain.Hash {
	if p == nil {
		return chain.Hash{}
	}
	return p.digest
}

// BuildPayoutProof opens the payout with id. It omits the encoding of one with knownDigest, which the reader has.
func (s *State) BuildPayoutProof(id ledger.PayoutID, knownDigest chain.Hash) PayoutProof {
	proof := PayoutProof{Blinding: s.blinding, Digests: s.appendPayoutDigests(nil)}
	if payout := s.Payouts[id]; payout != nil && payout.digest != knownDigest {
		proof.Payout = payout.Encode()
	}
	return proof
}

// Verify returns the payout with id in the state with commitment, or nil if it has none. That is known, which may be nil,
// if the state lists its digest.
func (p PayoutProof) Verify(commitment ledger.SystemCommitment, id ledger.PayoutID, known *Payout) (*Payout, error) {
	if hashMoney(p.Blinding, chain.ComputeHash("payouts", p.Digests)) != commitment.Money {
		return nil, errors.New("list of payouts does not match the certified state")
	}
	for entry := range slices.Chunk(p.Digests, digestEntrySize) {
		if ledger.PayoutID(entry) != id {
			continue
		}
		if known != nil && known.digest == chain.Hash(entry[len(id):]) {
			return known, nil
		}
		payout, err := DecodePayout(p.Payout)
		if err != nil || payout.digest != chain.Hash(entry[len(id):]) {
			return nil, errors.Join(errors.New("payout does not match the certified state"), err)
		}
		return payout, nil
	}
	return nil, nil
}

// ListDigests returns the digest of each payout. They are unproven until Verify succeeds.
func (p PayoutProof) ListDigests() map[ledger.PayoutID]chain.Hash {
	digests := make(map[ledger.PayoutID]chain.Hash)
	for entry := range slices.Chunk(p.Digests, digestEntrySize) {
		digests[ledger.PayoutID(entry)] = chain.Hash(entry[len(ledger.PayoutID{}):])
	}
	return digests
}
