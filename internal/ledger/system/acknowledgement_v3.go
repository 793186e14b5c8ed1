package system

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// A payout from before format 4 has stored no names. It acknowledges another only where the state proves that format 4 would
// have required that name: the other was approved earlier, and they have an equal row.

// numberRange bounds 1 + the index in the office log of a payout's first approval. It is 0 for an approval of format 1.
type numberRange struct{ lowest, highest uint64 }

// approvalOrder holds what the state shows about the order of the approved payouts.
type approvalOrder struct {
	payouts map[ledger.PayoutID]*Payout
	numbers map[ledger.PayoutID]numberRange
	// latestFirst holds their IDs, by numberRange.highest.
	latestFirst []ledger.PayoutID
}

func (s *State) newApprovalOrder(log []Record) *approvalOrder {
	o := &approvalOrder{payouts: s.Payouts, numbers: make(map[ledger.PayoutID]numberRange)}
	// Each of these records may be a first approval, a correction or the start of an approval that was never completed.
	// A KindFundPayout of a payout that is not funded was a correction, or had no effect.
	for index := range log {
		record, number := &log[index], uint64(index+1)
		if !record.Kind.IsPayoutApproval() || record.Kind == ledger.KindFundPayout || !record.Outcomes.HasConfirmedRow() {
			continue
		}
		bounds := numberRange{highest: number}
		if log[0].HasOutcomes() { // Otherwise a record of format 1, which names no payout, may be the first.
			bounds.lowest = cmp.Or(o.numbers[record.Payout].lowest, number)
		}
		o.numbers[record.Payout] = bounds
	}
	for _, id := range sortPayoutIDs(s.Payouts) {
		payout := s.Payouts[id]
		if payout.IsFunded() {
			o.numbers[id] = numberRange{payout.ApprovalNumber, payout.ApprovalNumber}
		}
		if payout.IsApproved() {
			o.latestFirst = append(o.latestFirst, id)
		}
	}
	slices.SortStableFunc(o.latestFirst, func(a, b ledger.PayoutID) int { return cmp.Compare(o.numbers[b].highest, o.numbers[a].highest) })
	return o
}

// isEarlier reports whether the first approval of the payout with id certainly precedes that of the one with otherID.
func (o *approvalOrder) isEarlier(id, otherID ledger.PayoutID) bool {
	return o.numbers[id].highest < o.numbers[otherID].lowest
}

// needsInference reports whether p is from before format 4, and has the pages from which its names are inferred.
func (p *Payout) needsInference() bool { return p.approvalHeight == 0 && len(p.pages) > 0 }

// inferRepeatedIDs returns, if the payout with oldID needs inference, each earlier one of that kind that shares a row with
// it, or with the payout inferred last. Comparing all pairs would take quadratic time.
func (o *approvalOrder) inferRepeatedIDs(oldID ledger.PayoutID) (ids []ledger.PayoutID) {
	old := o.payouts[oldID]
	if !old.needsInference() {
		return nil
	}
	previous := old
	for _, id := range o.latestFirst {
		payout := o.payouts[id]
		if payout.needsInference() && o.isEarlier(id, oldID) && (payout.sharesOriginalRow(old) || previous != old && payout.sharesOriginalRow(previous)) {
			ids, previous = append(ids, id), payout
		}
	}
	return ids
}

// sharesOriginalRow reports whether p and other have an equal row that no correction of format 4 has given either.
func (p *Payout) sharesOriginalRow(other *Payout) bool {
	for pair := range p.listRowPairs(other) {
		if pair.own.Amount == pair.candidate.Amount && p.getRowHeight(pair.recipient) == 0 && other.getRowHeight(pair.recipient) == 0 {
			return true
		}
	}
	return false
}

// storeInferredNames stores what the pages of the payout with evictedID show, before they are deleted: the payouts that it
// acknowledges, and those that acknowledge it.
func (e *Editor) storeInferredNames(evictedID ledger.PayoutID, order *approvalOrder) {
	evicted := e.next.Payouts[evictedID]
	if !evicted.needsInference() {
		return
	}
	storeNames := func(id ledger.PayoutID, repeatedIDs ...ledger.PayoutID) {
		payout := e.editPayout(id)
		repeatedIDs = slices.Concat(payout.repeatedIDs, repeatedIDs)
		payout.repeatedIDs = repeatedIDs[:min(len(repeatedIDs), ledger.MaxRepeats)]
	}
	storeNames(evictedID, order.inferRepeatedIDs(evictedID)...)
	for _, id := range order.latestFirst {
		if later := e.next.Payouts[id]; later.needsInference() && order.isEarlier(evictedID, id) && evicted.sharesOriginalRow(later) {
			storeNames(id, evictedID)
		}
	}
}
