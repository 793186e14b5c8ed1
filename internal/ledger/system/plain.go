package system

import (
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// This file keeps a payer from paying a payout's rows with a plain payment, which has no payout ID. The payout would not
// record it, so a recipient could be paid twice. See journal/payout-corrections.md.

// Limits on the closed payouts that keep their rows. The first bounds the time of CheckPlainRow, and the second the
// memory to 38 MB, which holds two payouts to every account.
const (
	maxRetainedPayouts = 256
	maxRetainedPages   = 2 * ledger.MaxAccounts / payoutPageSize
)

// payerEntry describes the payouts that an account pays, or did pay.
type payerEntry struct {
	ids            []ledger.PayoutID // of those that have their rows
	hasDeletedRows bool              // another one has paid rows that are deleted
}

func (s *State) indexPayers() {
	s.payoutsByPayer = map[uint32]payerEntry{}
	for id, payout := range s.Payouts {
		for _, payer := range slices.Concat(payout.Payers, payout.removedPayers) {
			entry := s.payoutsByPayer[payer]
			if len(payout.pages) > 0 {
				entry.ids = append(entry.ids, id)
			} else if payout.PaidCount > 0 {
				entry.hasDeletedRows = true
			}
			s.payoutsByPayer[payer] = entry
		}
	}
}

// CheckPlainRow rejects output, one of rowCount rows, if it equals a row, paid or not, of a payout that has or had payer.
// If such a payout's rows are deleted, it rejects every row of a list.
func (e *Editor) CheckPlainRow(payer uint32, output ledger.Output, rowCount int) ledger.Outcome {
	if e.isFormat1() {
		return ledger.OutcomeConfirmed
	}
	if e.next.payoutsByPayer == nil {
		e.next.indexPayers()
	}
	entry := e.next.payoutsByPayer[payer]
	if entry.hasDeletedRows && rowCount > 1 {
		return ledger.OutcomeListNeedsPayout
	}
	for _, id := range entry.ids {
		if e.next.Payouts[id].GetRow(output.Recipient).Amount == output.Amount {
			return ledger.OutcomeNeedsPayout
		}
	}
	return ledger.OutcomeConfirmed
}

// evictClosedRows deletes the rows of the payouts that were closed first, until the others are within the limits.
func (e *Editor) evictClosedRows() {
	var ids []ledger.PayoutID
	payouts, pageCount := e.next.Payouts, 0
	for id, payout := range payouts {
		if payout.closeNumber != 0 {
			ids, pageCount = append(ids, id), pageCount+len(payout.pages)
		}
	}
	slices.SortFunc(ids, func(a, b ledger.PayoutID) int { return cmp.Compare(payouts[a].closeNumber, payouts[b].closeNumber) })
	for ; len(ids) > maxRetainedPayouts || pageCount > maxRetainedPages; ids = ids[1:] {
		oldest := e.editPayout(ids[0])
		pageCount -= len(oldest.pages)
		oldest.deleteRows()
	}
}

func (p *Payout) deleteRows() { p.pages, p.removedPayers, p.closeNumber = nil, nil, 0 }
