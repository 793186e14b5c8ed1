package state

import (
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// This file replays the parts of formats 3 and 4.

// rotateOrdersV4 drops the older generation if the current transaction's sequence number starts a new one.
func (e *executor) rotateOrdersV4(window ledger.SequenceWindow) {
	if (e.contents.Sequence+1)/ledger.OrderGeneration > window.End/ledger.OrderGeneration {
		e.rotateGenerations(e.editOrders(), nil)
	}
}

func (e *executor) findRecord(edit *orderEdit, query recordQuery) (orderRecord, bool) {
	record, found := e.orders.added[edit.firstAdded:].findRecord(query)
	for index := edit.rotationCount; index <= newerGeneration && !found; index++ {
		record, found = e.state.orders.findRecord(edit.account, index, query)
	}
	return record, found
}

func (e *executor) addRecord(edit *orderEdit, record orderRecord) {
	e.orders.added = binary.BigEndian.AppendUint64(e.orders.added, uint64(record))
	edit.digest = extendDigest(edit.digest, e.orders.added[len(e.orders.added)-recordSize:])
}

// findPartRecord returns the low byte of the group record of an earlier execution of part, or of its first group.
func (e *executor) findPartRecord(edit *orderEdit, part ledger.Part, rows []ledger.Output) (orderRecord, bool) {
	if part.HasID() {
		if record, found := e.findRecord(edit, buildIDQuery(part.ID, rows[0])); found {
			return record.getIDResult(), true
		}
	}
	record, found := e.findRecord(edit, buildGroupQuery(e.computeGroupKey(part, rows)))
	return record % recordStep, found
}

func (e *executor) computeGroupKey(part ledger.Part, rows []ledger.Output) orderRecord {
	return orderRecord(ledger.ComputeFingerprint(part.Tag, e.contents.Payout, rows))
}

// listParts yields each part of the current transaction and its rows.
func (e *executor) listParts(yield func(ledger.Part, []ledger.Output) bool) {
	rows := e.contents.Outputs
	for _, part := range e.contents.Parts {
		if !yield(part, rows[:part.RowCount]) {
			return
		}
		rows = rows[part.RowCount:]
	}
}

// executeParts gives each part its recorded result if it has one, and otherwise executes and records it.
func (e *executor) executeParts() {
	edit := e.editOrders()
	if e.lacksOrderID(edit) || !e.runCheck(edit) {
		e.outcomes = append(e.outcomes, slices.Repeat([]ledger.Outcome{ledger.OutcomeStaleCheck}, len(e.contents.Outputs))...)
		return
	}
	for part, rows := range e.listParts {
		listedPayouts := e.editor.FindListedPayouts(e.contents.Account, rows)
		if part.HasID() {
			e.executeIdentifiedPart(edit, part, rows, listedPayouts)
			continue
		}
		key := e.computeGroupKey(part, rows)
		for group := range slices.Chunk(rows, recordRowCount) {
			if record, found := e.findRecord(edit, buildGroupQuery(key)); found {
				e.repeatRecord(record, group)
			} else {
				e.addRecord(edit, key|e.executeGroup(group, part.IsCancelled, listedPayouts))
				e.recordRows(edit, part, group)
			}
			key += recordStep
		}
		e.recordListTag(edit, part)
	}
}

func (e *executor) executeIdentifiedPart(edit *orderEdit, part ledger.Part, rows []ledger.Output, listedPayouts []*system.Payout) {
	if record, found := e.findPartRecord(edit, part, rows); found {
		e.repeatRecord(record, rows)
	} else if !part.IsCancelled && !part.IsForced && e.hasPaidOtherRow(edit, part, rows[0]) {
		e.outcomes = append(e.outcomes, ledger.OutcomeOrderConflict)
	} else {
		e.addRecord(edit, buildIDRecord(part.ID, rows[0], e.executeGroup(rows, part.IsCancelled, listedPayouts)))
		e.recordRows(edit, part, rows)
	}
}

// executeGroup returns the low byte of the rows' record.
func (e *executor) executeGroup(
	rows []ledger.Output, isCancelled bool, listedPayouts []*system.Payout,
) (result orderRecord) {
	if isCancelled {
		e.repeatRecord(recordCancelled, rows)
		return recordCancelled
	}
	for index, row := range rows {
		outcome := e.executeRow(row, listedPayouts)
		if outcome == ledger.OutcomeConfirmed || outcome == ledger.OutcomeAlreadyPaid {
			result |= 1 << index
		}
		e.outcomes = append(e.outcomes, outcome)
	}
	return result
}

func (e *executor) repeatRecord(record orderRecord, rows []ledger.Output) {
	for index, row := range rows {
		outcome := ledger.OutcomePaidBefore
		if record&recordCancelled != 0 {
			outcome = ledger.OutcomeCancelled
		} else if record>>index&1 == 0 {
			outcome = e.repeatRejection(row)
		}
		e.outcomes = append(e.outcomes, outcome)
	}
}
