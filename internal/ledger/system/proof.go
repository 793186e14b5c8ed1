package system

import (
	"errors"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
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

// BuildPayoutProof opens the payout with id.
func (s *State) BuildPayoutProof(id ledger.PayoutID) PayoutProof {
	proof := PayoutProof{Blinding: s.blinding, Digests: s.appendPayoutDigests(nil)}
	if payout := s.Payouts[id]; payout != nil {
		proof.Payout = payout.appendTo(nil, chain.CurrentFormat)
	}
	return proof
}

// ListIDs returns the ID of every payout. It requires a successful Verify.
func (p PayoutProof) ListIDs() (ids []ledger.PayoutID) {
	for entry := range slices.Chunk(p.Digests, digestEntrySize) {
		ids = append(ids, ledger.PayoutID(entry))
	}
	return ids
}

// Verify returns the payout with id in the state with commitment, or nil if it has none.
func (p PayoutProof) Verify(commitment ledger.SystemCommitment, id ledger.PayoutID) (*Payout, error) {
	if hashMoney(p.Blinding, chain.ComputeHash("payouts", p.Digests)) != commitment.Money {
		return nil, errors.New("list of payouts does not match the certified state")
	}
	for entry := range slices.Chunk(p.Digests, digestEntrySize) {
		if ledger.PayoutID(entry) != id {
			continue
		}
		payout, err := wire.Decode(p.Payout, func(reader *wire.Reader) *Payout { return readPayout(reader, chain.CurrentFormat) })
		if err != nil || payout.digest != chain.Hash(entry[len(id):]) {
			return nil, errors.Join(errors.New("payout does not match the certified state"), err)
		}
		return payout, nil
	}
	return nil, nil
}
