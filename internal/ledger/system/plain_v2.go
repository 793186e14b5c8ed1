package system

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The payers of a payout that is not funded hold its money. This file keeps them from paying its rows with a plain
// payment, which the payout would not record. See journal/payout-corrections.md. From format 6 on, it also finds the
// funded payouts whose rows a plain payment would pay.

// payerEntry describes the payouts that an account pays, or did pay.
type payerEntry struct {
	ids            []ledger.PayoutID // of those that have their rows
	hasDeletedRows bool              // another one has paid rows that are deleted
	fundedIDs      []ledger.PayoutID // of the open funded payouts, which the two fields above omit
}

func (s *State) indexPayers() {
	s.payoutsByPayer = map[uint32]payerEntry{}
	for id, payout := range s.Payouts {
		if payout.IsFunded() && payout.Closed {
			continue
		}
		for _, payer := range slices.Concat(payout.Payers, payout.removedPayers) {
			entry := s.payoutsByPayer[payer]
			switch {
			case payout.IsFunded():
				entry.fundedIDs = append(entry.fundedIDs, id)
			case len(payout.pages) > 0:
				entry.ids = append(entry.ids, id)
			case payout.PaidCount > 0:
				entry.hasDeletedRows = true
			}
			s.payoutsByPayer[payer] = entry
		}
	}
}

func (s *State) getPayerEntry(payer uint32) payerEntry {
	if s.payoutsByPayer == nil {
		s.indexPayers()
	}
	return s.payoutsByPayer[payer]
}

// FindListedPayouts returns, from format 3 on, the open payouts of payer that are not funded and have one of rows.
// rows may then be a superseded file of theirs, whose other amounts must not reach their recipients either.
func (e *Editor) FindListedPayouts(payer uint32, rows []ledger.Output) []*Payout {
	if e.protocol.Format < chain.Format3 || len(rows) < 2 {
		return nil
	}
	return e.selectOpenPayouts(e.next.getPayerEntry(payer).ids, rows)
}

// FindFundedPayouts is FindListedPayouts for the funded payouts, from format 6 on. Unless isList is set, rows is a single
// payment. That may be a purchase, so only an unpaid row of a payout counts for it.
func (e *Editor) FindFundedPayouts(payer uint32, rows []ledger.Output, isList bool) []*Payout {
	if e.protocol.Format < chain.Format6 {
		return nil
	}
	return slices.DeleteFunc(e.selectOpenPayouts(e.next.getPayerEntry(payer).fundedIDs, rows), func(payout *Payout) bool {
		return !isList && payout.GetRow(rows[0].Recipient).Paid
	})
}

// selectOpenPayouts returns the open payouts with ids that have one of rows.
func (e *Editor) selectOpenPayouts(ids []ledger.PayoutID, rows []ledger.Output) (payouts []*Payout) {
	for _, id := range ids {
		payout := e.next.Payouts[id]
		isApproved := func(row ledger.Output) bool { return payout.GetRow(row.Recipient).Amount == row.Amount }
		if payout != nil && !payout.Closed && slices.ContainsFunc(rows, isApproved) {
			payouts = append(payouts, payout)
		}
	}
	return payouts
}

// CheckPlainRow rejects output, one of rowCount rows, if it equals a row of a payout that is not funded and has or had
// payer. Format 2 also rejects every list once such a payout's rows are deleted. Format 3 ignores the payouts that
// were closed before it.
func (e *Editor) CheckPlainRow(payer uint32, output ledger.Output, rowCount int) ledger.Outcome {
	if e.isFormat1() {
		return ledger.OutcomeConfirmed
	}
	entry := e.next.getPayerEntry(payer)
	isFormat2 := e.protocol.Format == chain.Format2
	if isFormat2 && entry.hasDeletedRows && rowCount > 1 {
		return ledger.OutcomeListNeedsPayout
	}
	for _, id := range entry.ids {
		payout := e.next.Payouts[id]
		isProtected := isFormat2 || !payout.Closed || payout.CloseSlot != 0
		if isProtected && payout.GetRow(output.Recipient).Amount == output.Amount {
			return ledger.OutcomeNeedsPayout
		}
	}
	return ledger.OutcomeConfirmed
}
