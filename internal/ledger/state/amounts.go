package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// maxPayoutCandidates bounds the signature checks for one transaction in ledger.PackingRecipients.
const maxPayoutCandidates = 2

// DecodeRequests decodes phones' requests, and takes the amounts that one omits from the approved payout. A malformed
// request gives the zero Request, which gets no answer.
func (s *State) DecodeRequests(encoded [][]byte) []ledger.Request {
	requests := make([]ledger.Request, len(encoded))
	for index, data := range encoded {
		requests[index], _ = ledger.DecodeRequestWith(data, s.FillAmounts)
	}
	return requests
}

// FillAmounts is a ledger.AmountSource. It succeeds only for a payer's own signature, so nobody else can test a guess
// about a payout's rows.
func (s *State) FillAmounts(contents *ledger.UnsignedTransaction, signature []byte) bool {
	candidates, key := s.listPayoutCandidates(contents)
	for _, candidate := range candidates[:min(len(candidates), maxPayoutCandidates)] {
		contents.Payout = candidate.id
		for index := range contents.Outputs {
			contents.Outputs[index].Amount = candidate.payout.GetRow(contents.Outputs[index].Recipient).Amount
		}
		if unsigned, err := contents.Encode(); err == nil && ledger.Transaction(append(unsigned, signature...)).VerifySignature(s.chainID, key) {
			return true
		}
	}
	return false
}

type payoutCandidate struct {
	id     ledger.PayoutID
	payout *system.Payout // immutable
}

// listPayoutCandidates returns the payouts that the account of contents pays and that match the first byte of its Payout,
// the open ones first, and the account's key.
func (s *State) listPayoutCandidates(contents *ledger.UnsignedTransaction) (candidates []payoutCandidate, key [32]byte) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if contents.Account >= s.summary.AccountCount {
		return nil, key
	}
	for id, payout := range s.system.Payouts {
		if id[0] != contents.Payout[0] || !slices.Contains(payout.Payers, contents.Account) {
			continue
		}
		if payout.Closed {
			candidates = append(candidates, payoutCandidate{id, payout})
		} else {
			candidates = slices.Insert(candidates, 0, payoutCandidate{id, payout})
		}
	}
	return candidates, s.accounts[contents.Account].Key
}
