package system

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// getApprovalNumber orders the approved payouts by their first approvals. Those of format 1 get 0, since their records
// name no payout.
func (s *State) getApprovalNumber(id ledger.PayoutID, log []Record) uint64 {
	if payout := s.Payouts[id]; payout.IsFunded() {
		return payout.ApprovalNumber
	}
	// A KindFundPayout of a payout that is not funded was a correction, or had no effect.
	return uint64(slices.IndexFunc(log, func(record Record) bool {
		return record.Payout == id && record.Kind.IsPayoutApproval() && record.Kind != ledger.KindFundPayout && record.Outcomes.HasConfirmedRow()
	}) + 1)
}

// coverage holds the payouts that an approval covers.
type coverage struct {
	payouts map[ledger.PayoutID]*Payout
	// numbers holds getApprovalNumber of each approved payout.
	numbers map[ledger.PayoutID]uint64
	// heights holds the greatest row height that is covered in each of the covered payouts.
	heights  map[ledger.PayoutID]uint64
	namedIDs []ledger.PayoutID
}

func (s *State) newCoverage(log []Record) *coverage {
	c := &coverage{payouts: s.Payouts, numbers: make(map[ledger.PayoutID]uint64), heights: make(map[ledger.PayoutID]uint64)}
	for id, payout := range s.Payouts {
		if payout.IsApproved() {
			c.numbers[id] = s.getApprovalNumber(id, log)
		}
	}
	return c
}

// listLatestFirst returns the IDs of the approved payouts.
func (c *coverage) listLatestFirst() []ledger.PayoutID {
	ids := slices.DeleteFunc(sortPayoutIDs(c.payouts), func(id ledger.PayoutID) bool { return !c.payouts[id].IsApproved() })
	slices.SortStableFunc(ids, func(a, b ledger.PayoutID) int { return cmp.Compare(c.numbers[b], c.numbers[a]) })
	return ids
}

// addNamed covers the payout with namedID for approvers who saw knownHeight. Without one, its name shows only that
// they knew the block of its first approval.
func (c *coverage) addNamed(namedID ledger.PayoutID, knownHeight uint64) {
	named := c.payouts[namedID]
	if !named.IsApproved() {
		return
	}
	height := cmp.Or(knownHeight, named.approvalHeight)
	c.namedIDs = append(c.namedIDs, namedID)
	visited := map[ledger.PayoutID]bool{namedID: true}
	for pending := []ledger.PayoutID{namedID}; len(pending) > 0; pending = pending[1:] {
		id, payout := pending[0], c.payouts[pending[0]]
		if c.heights[id] = max(c.heights[id], height); payout.approvalHeight == 0 {
			c.addOldPredecessors(id, height)
		}
		for _, repeatedID := range payout.repeatedIDs {
			if !visited[repeatedID] {
				visited[repeatedID], pending = true, append(pending, repeatedID)
			}
		}
	}
}

// addOldPredecessors covers, up to height, what the payout with oldID covers. Its approval precedes format 4 and has stored no
// names, so they are inferred: each earlier payout of that kind that shares a row with it, or with the payout inferred
// last. Comparing all pairs would take quadratic time. Where either has lost its pages, nothing shows that they were unrelated.
func (c *coverage) addOldPredecessors(oldID ledger.PayoutID, height uint64) {
	old := c.payouts[oldID]
	previous := old
	for _, id := range c.listLatestFirst() {
		payout := c.payouts[id]
		switch {
		case payout.approvalHeight != 0 || c.numbers[id] > c.numbers[oldID] || id == oldID:
		case len(old.pages) == 0 || len(payout.pages) == 0:
			c.heights[id] = max(c.heights[id], height)
		case payout.sharesOriginalRow(old) || previous != old && payout.sharesOriginalRow(previous):
			c.heights[id], previous = max(c.heights[id], height), payout
		}
	}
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

// listUncovered returns those of recipients, the accounts in which rows repeats the payout with id, that are not
// covered, and whether the payout and all of them are.
func (c *coverage) listUncovered(id ledger.PayoutID, recipients []uint32, rows *Payout) (uncovered []uint32, isCovered bool) {
	height, isCovered := c.heights[id]
	if !isCovered {
		return recipients, false
	}
	payout := c.payouts[id]
	for _, recipient := range recipients {
		if payout.getRowHeight(recipient) <= height {
			continue
		}
		// A later row at another amount is no sign of a copy if the approvers have named a payout that pays its account.
		paysAccount := func(namedID ledger.PayoutID) bool {
			named := c.payouts[namedID]
			return named.isPayment(named.GetRow(recipient)) && named.getRowHeight(recipient) <= c.heights[namedID]
		}
		if payout.GetRow(recipient).Amount == rows.GetRow(recipient).Amount || !slices.ContainsFunc(c.namedIDs, paysAccount) {
			uncovered = append(uncovered, recipient)
		}
	}
	return uncovered, len(uncovered) == 0
}
