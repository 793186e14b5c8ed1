package system

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// acknowledgement holds the payouts that an approval acknowledges.
type acknowledgement struct {
	*approvalOrder
	// heights holds the greatest row height that is acknowledged in each of the acknowledged payouts.
	heights  map[ledger.PayoutID]uint64
	namedIDs []ledger.PayoutID
}

func newAcknowledgement(order *approvalOrder) *acknowledgement {
	return &acknowledgement{approvalOrder: order, heights: make(map[ledger.PayoutID]uint64)}
}

// isAcknowledgedByName reports whether p, which may be nil, has a first approval that is not above a non-zero knownHeight.
func (p *Payout) isAcknowledgedByName(knownHeight uint64) bool {
	return p.IsApproved() && (knownHeight == 0 || p.approvalHeight <= knownHeight)
}

// addNamed acknowledges the payout with namedID for approvers who saw knownHeight, unless its first approval is later.
// Without a known height, its name counts as knowledge of the block of that approval.
func (c *acknowledgement) addNamed(namedID ledger.PayoutID, knownHeight uint64) {
	named := c.payouts[namedID]
	if !named.isAcknowledgedByName(knownHeight) {
		return
	}
	c.namedIDs = append(c.namedIDs, namedID)
	height, visited := cmp.Or(knownHeight, named.approvalHeight), make(map[ledger.PayoutID]bool)
	pending := append(c.inferRepeatedIDs(namedID), namedID)
	isInferred := map[ledger.PayoutID]bool{namedID: true}
	for ; len(pending) > 0; pending = pending[1:] {
		id, payout := pending[0], c.payouts[pending[0]]
		if visited[id] {
			continue
		}
		visited[id], c.heights[id] = true, max(c.heights[id], height)
		for _, repeatedID := range payout.repeatedIDs {
			// Only a name that approvers signed starts an inference. One for each acknowledged payout would take quadratic time.
			if pending = append(pending, repeatedID); payout.approvalHeight != 0 && !isInferred[repeatedID] {
				isInferred[repeatedID], pending = true, append(pending, c.inferRepeatedIDs(repeatedID)...)
			}
		}
	}
}

// namesSuccessor reports whether a named payout is later than the one with id, and has one of rows. If that one had them
// all, the named payout would have had to acknowledge it.
func (c *acknowledgement) namesSuccessor(id ledger.PayoutID, rows *Payout) bool {
	return slices.ContainsFunc(c.namedIDs, func(namedID ledger.PayoutID) bool {
		return c.isEarlier(id, namedID) && c.payouts[namedID].sharesOriginalRow(rows)
	})
}

// listUnacknowledged returns those of recipients, the accounts in which rows repeats the payout with id, that are not
// acknowledged, and whether the payout and all of them are.
func (c *acknowledgement) listUnacknowledged(id ledger.PayoutID, recipients []uint32, rows *Payout) (unacknowledged []uint32, isAcknowledged bool) {
	height, isAcknowledged := c.heights[id]
	if !isAcknowledged {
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
			unacknowledged = append(unacknowledged, recipient)
		}
	}
	return unacknowledged, len(unacknowledged) == 0
}
