package system

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// This file holds the repetition rule of format 3, by which its blocks are replayed.

// isRepeatedInFormat3 reports whether the name of candidate is another spelling of p's, or they share more than half of
// the rows of either. The rows of a closed payout count only if it has paid one of candidate's recipients.
func (p *Payout) isRepeatedInFormat3(candidate *Payout) bool {
	if !p.IsApproved() {
		return false
	}
	equalCount, paidCount, _ := p.CountEqualRows(candidate)
	hasEqualRows := 2*equalCount > min(candidate.ApprovedCount, p.ApprovedCount)
	return p.hasSimilarName(candidate.Name) || hasEqualRows && (!p.Closed || paidCount > 0)
}

// splitCorrection returns two candidates: the rows of outputs that p lacks, and the rows of p. A correction repeats
// the payouts that the first repeats and the second does not. The second is empty if the first has more rows.
func (p *Payout) splitCorrection(outputs []ledger.Output) (added, current *Payout) {
	isPresent := func(output ledger.Output) bool { return p.GetRow(output.Recipient).Amount == output.Amount }
	added = NewCandidate("", slices.DeleteFunc(slices.Clone(outputs), isPresent))
	if added.ApprovedCount > p.ApprovedCount {
		return added, new(Payout)
	}
	return added, NewCandidate("", p.ListApproved())
}

// becomesRepetition reports whether rows, as the correction of payout, repeat one of repeatedIDs, or another payout
// that the present rows do not repeat.
func (s *State) becomesRepetition(payout, rows *Payout, repeatedIDs []ledger.PayoutID) bool {
	present, corrected := NewCandidate("", payout.ListApproved()), NewCandidate("", rows.ListApproved())
	for id, other := range s.Payouts {
		isRepeated := other != payout && other.isRepeatedInFormat3(corrected)
		if isRepeated && (slices.Contains(repeatedIDs, id) || !other.isRepeatedInFormat3(present)) {
			return true
		}
	}
	return false
}

// getFormat3ApprovalNumber orders the payouts by their first records of any approval, even a rejected one or a correction.
func (s *State) getFormat3ApprovalNumber(id ledger.PayoutID, log []Record) uint64 {
	if payout := s.Payouts[id]; payout.IsFunded() {
		return payout.ApprovalNumber
	}
	isApproval := func(record Record) bool { return record.Payout == id && record.Kind.IsPayoutApproval() }
	return uint64(slices.IndexFunc(log, isApproval) + 1)
}

// hasFormat3Repeat reports whether contents, which gives its payout rows, starts to repeat payouts without naming the
// latest of them, or is a correction that makes the whole payout a repetition.
func (s *State) hasFormat3Repeat(contents *ledger.UnsignedTransaction, rows *Payout, log []Record) bool {
	payout, added, current := s.Payouts[contents.Payout], rows, new(Payout)
	if payout.IsApproved() {
		added, current = payout.splitCorrection(rows.ListApproved())
	}
	var repeatedIDs []ledger.PayoutID
	var latestNumber uint64
	for id, other := range s.Payouts {
		if other.isRepeatedInFormat3(added) && !other.isRepeatedInFormat3(current) {
			repeatedIDs, latestNumber = append(repeatedIDs, id), max(latestNumber, s.getFormat3ApprovalNumber(id, log))
		}
	}
	if payout.IsApproved() && s.becomesRepetition(payout, rows, repeatedIDs) {
		return true
	}
	return len(repeatedIDs) > 0 && !slices.ContainsFunc(contents.Revision.Repeats, func(id ledger.PayoutID) bool {
		return slices.Contains(repeatedIDs, id) && s.getFormat3ApprovalNumber(id, log) == latestNumber
	})
}
