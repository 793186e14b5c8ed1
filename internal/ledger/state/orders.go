package state

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// This file executes the parts of format 5, by the rules L1 to L5 of journal/one-active-wallet.md.
//
// Invariant: of two overlapping rows that an account's log has, at most one is paid, and none is paid after the other's
// refusal unless its signer had seen that.

// orderMatches holds what the account's log says about the orders of the current transaction.
type orderMatches struct {
	// rows includes every recorded row that overlaps one of the transaction.
	rows []orderRow
	// recordedIDs holds the IDs with an entry, and wholeLists those with entryStartsList.
	recordedIDs, wholeLists []ledger.OrderID
}

func addID(ids []ledger.OrderID, id ledger.OrderID) []ledger.OrderID {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}

func (m *orderMatches) noteEntry(id ledger.OrderID, startsList bool) {
	if m.recordedIDs = addID(m.recordedIDs, id); startsList {
		m.wholeLists = addID(m.wholeLists, id)
	}
}

// loadMatches reads the log once for all parts of the current transaction.
func (e *executor) loadMatches(edit *orderEdit) {
	matches, parts := &e.matches, e.contents.Orders
	matches.rows, matches.recordedIDs, matches.wholeLists = matches.rows[:0], matches.recordedIDs[:0], matches.wholeLists[:0]
	const recipientFilterSize = 1024
	var recipients [recipientFilterSize / 64]uint64
	for _, row := range e.contents.Outputs {
		recipients[row.Recipient%recipientFilterSize/64] |= 1 << (row.Recipient % 64)
	}
	hasSingle := slices.ContainsFunc(parts, func(part ledger.OrderPart) bool { return !part.IsList })
	addMatches := func(records recordList) {
		for entry := range records.listEntries() {
			if id := entry.getID(); !slices.ContainsFunc(parts, func(part ledger.OrderPart) bool { return part.ID == id }) {
				continue
			}
			flags, _ := entry.readHeader()
			matches.noteEntry(entry.getID(), flags&entryStartsList != 0)
			for row := range entry.listRows() {
				if hasSingle || !row.isList || recipients[row.Recipient%recipientFilterSize/64]>>(row.Recipient%64)&1 == 1 {
					matches.rows = append(matches.rows, row)
				}
			}
		}
	}
	for index := edit.rotationCount; index <= newerGeneration; index++ {
		generation := &e.parentOrders.getLog(edit.account).generations[index]
		if slices.ContainsFunc(parts, func(part ledger.OrderPart) bool { return generation.mayHaveStored(getFilterKey(part.ID)) }) {
			addMatches(e.parentOrders.readGeneration(edit.account, index))
		} else {
			addMatches(generation.pending)
		}
	}
	addMatches(e.orders.added[edit.firstAdded:])
}

// executeOrders gives each row of the current transaction its outcome, and records it.
func (e *executor) executeOrders() {
	edit, matches, rows := e.editOrders(), &e.matches, e.contents.Outputs
	e.loadMatches(edit)
	sentIndex := e.peekAccount(edit.account).Sent.Count
	for index := range e.contents.Orders {
		part, firstRecorded := &e.contents.Orders[index], len(matches.rows)
		isForgotten := e.contents.HasSince && e.contents.Since < edit.horizon.start && !slices.Contains(matches.wholeLists, part.ID)
		listedPayouts := e.editor.FindListedPayouts(edit.account, rows[:part.RowCount])
		for rowIndex, output := range rows[:part.RowCount] {
			row := orderRow{Output: output, offset: part.GetOffset(rowIndex), sentIndex: sentIndex, id: part.ID, isList: part.IsList}
			paid, refusal := matches.findOverlaps(&row, part.After)
			var outcome ledger.Outcome
			switch {
			case paid != nil && paid.Output == row.Output && paid.offset == row.offset:
				outcome = ledger.OutcomePaidBefore
			case paid != nil:
				outcome = ledger.OutcomeOrderConflict
			case isForgotten:
				outcome = ledger.OutcomeForgotten
			case part.IsCancelled || refusal != nil && refusal.state == rowCancelled:
				outcome = ledger.OutcomeCancelled
			case refusal != nil:
				outcome = e.repeatRejection(output)
			default:
				outcome = e.executeRow(output, listedPayouts)
			}
			if e.outcomes = append(e.outcomes, outcome); paid == nil && !isForgotten {
				matches.rows = append(matches.rows, e.applyOutcome(row, outcome))
			}
		}
		if recorded := matches.rows[firstRecorded:]; len(recorded) > 0 {
			startsList := part.IsList && part.After == 0 && !part.IsContinuation && !slices.Contains(matches.recordedIDs, part.ID)
			matches.noteEntry(part.ID, startsList)
			e.entryBody = appendOrderBody(e.entryBody[:0], startsList, recorded)
			e.addEntry(edit, part.ID, e.entryBody)
		}
		rows = rows[part.RowCount:]
	}
}

// findOverlaps returns a paid row that overlaps row, an equal one if there is any, and the latest unpaid one whose
// sent entry has at least the index after. Either may be nil.
func (m *orderMatches) findOverlaps(row *orderRow, after uint64) (paid, refusal *orderRow) {
	for index := range m.rows {
		switch other := &m.rows[index]; {
		case !row.overlaps(other):
		case other.state == rowPaid:
			if paid = other; other.Output == row.Output && other.offset == row.offset {
				return paid, nil
			}
		case other.sentIndex >= after && (refusal == nil || other.sentIndex >= refusal.sentIndex):
			refusal = other
		}
	}
	return paid, refusal
}

// applyOutcome returns the record of row. What a payout has already paid the recipient counts as paid under the row's ID.
func (e *executor) applyOutcome(row orderRow, outcome ledger.Outcome) orderRow {
	switch outcome {
	case ledger.OutcomeConfirmed:
		row.state = rowPaid
	case ledger.OutcomeAlreadyPaid, ledger.OutcomePaidOtherAmount:
		row.state, row.offset, row.Amount = rowPaid, 0, e.editor.GetPayout(e.contents.Payout).GetRow(row.Recipient).Amount
	case ledger.OutcomeCancelled:
		row.state = rowCancelled
	default:
		row.state = rowRejected
	}
	return row
}
