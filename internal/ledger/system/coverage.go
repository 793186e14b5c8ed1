package system

import (
	"cmp"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// getApprovalNumber orders the approved payouts. Those of format 1 all get 0, since their records name no payout.
func (s *State) getApprovalNumber(id ledger.PayoutID, log []Record) uint64 {
	if payout := s.Payouts[id]; payout.IsFunded() {
		return payout.ApprovalNumber
	}
	isApproval := func(record Record) bool { return record.Payout == id && record.Kind.IsPayoutApproval() }
	return uint64(slices.IndexFunc(log, isApproval) + 1)
}

// coverage holds the payouts that an approval covers.
type coverage struct {
	payouts map[ledger.PayoutID]*Payout
	// numbers holds getApprovalNumber of each approved payout.
	numbers map[ledger.PayoutID]uint64
	// heights holds the greatest row height that is covered in each of the covered payouts.
	heights map[ledger.PayoutID]uint64
}

func (s *State) newCoverage(log []Record) *coverage {
	c := &coverage{s.Payouts, make(map[ledger.PayoutID]uint64), make(map[ledger.PayoutID]uint64)}
	for id, payout := range s.Payouts {
		if payout.IsApproved() {
			c.numbers[id] = s.getApprovalNumber(id, log)
		}
	}
	return c
}

// addNamed covers the payout with namedID for approvers who saw knownHeight. Without one they agree to all its rows, and
// to the rows that the payouts which it covers had at its first approval.
func (c *coverage) addNamed(namedID ledger.PayoutID, knownHeight uint64) {
	named := c.payouts[namedID]
	if !named.IsApproved() {
		return
	}
	height := cmp.Or(knownHeight, named.approvalHeight)
	// An approval before format 4 has stored no names, so it covers all earlier ones of that kind.
	var oldNumberEnd uint64
	visited := map[ledger.PayoutID]bool{namedID: true}
	for pending := []ledger.PayoutID{namedID}; len(pending) > 0; pending = pending[1:] {
		id, payout := pending[0], c.payouts[pending[0]]
		if c.heights[id] = max(c.heights[id], height); payout.approvalHeight == 0 {
			oldNumberEnd = max(oldNumberEnd, c.numbers[id]+1)
		}
		for _, repeatedID := range payout.repeatedIDs {
			if !visited[repeatedID] {
				visited[repeatedID], pending = true, append(pending, repeatedID)
			}
		}
	}
	for id, number := range c.numbers {
		if number < oldNumberEnd && c.payouts[id].approvalHeight == 0 {
			c.heights[id] = max(c.heights[id], height)
		}
	}
	if knownHeight == 0 {
		c.heights[namedID] = math.MaxUint64
	}
}

// coversRows reports whether the payout with id is covered, and so are its rows of recipients.
func (c *coverage) coversRows(id ledger.PayoutID, recipients []uint32) bool {
	height, isCovered := c.heights[id]
	return isCovered && !slices.ContainsFunc(recipients, func(recipient uint32) bool { return c.payouts[id].getRowHeight(recipient) > height })
}
