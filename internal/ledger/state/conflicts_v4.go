package state

import (
	"iter"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// The rules of format 4 here refuse a payment that is no repeat, but may be another copy's form of an order that has executed.
// journal/bugs/copies-pay-twice.md has the design.

func (e *executor) hasRowRecords() bool {
	return e.summary.Format == chain.Format4 && e.contents.Kind == ledger.KindPayment
}

// recordRows adds the row records of part for rows, which have the latest outcomes.
func (e *executor) recordRows(edit *orderEdit, part ledger.Part, rows []ledger.Output) {
	if !e.hasRowRecords() {
		return
	}
	suffix := orderRecord(e.peekAccount(edit.account).Sent.Count%rowIndexCount)*recordStep | rowMarker
	if part.HasID() {
		suffix |= rowHasID
	} else if e.continuesLatestList(edit) {
		suffix |= rowIsOfLatestList
	}
	for index, outcome := range e.outcomes[len(e.outcomes)-len(rows):] {
		if record := buildRowPrefix(part.Tag, rows[index].Recipient) | suffix; outcome == ledger.OutcomeConfirmed {
			e.addRecord(edit, record)
		} else if part.HasID() {
			e.addRecord(edit, record|rowIsUnpaid)
		}
	}
}

// recordListTag adds the tag record of part, which has the latest outcomes, if it has paid a row and may be the first of
// its list. A payment of one row has the tag of that first part.
func (e *executor) recordListTag(edit *orderEdit, part ledger.Part) {
	mayBeFirst := e.contents.Check == ledger.CheckTags || e.contents.Check == ledger.CheckListStart
	if mayBeFirst && e.hasRowRecords() && slices.Contains(e.outcomes[len(e.outcomes)-part.RowCount:], ledger.OutcomeConfirmed) {
		e.addRecord(edit, e.computeGroupKey(part, nil)|recordPaid)
	}
}

// hasPaidOtherRow reports whether the order of a part with an ID and without a record has paid: under that ID, as a list
// under its tag, or without an ID under its tag and to its recipient.
func (e *executor) hasPaidOtherRow(edit *orderEdit, part ledger.Part, row ledger.Output) bool {
	_, found := e.findRecord(edit, buildPaidIDQuery(part.ID))
	if !found {
		_, found = e.findRecord(edit, buildGroupQuery(e.computeGroupKey(part, nil)))
	}
	if !found {
		_, found = e.findRecord(edit, buildRowQuery(part.Tag, row.Recipient, false))
	}
	return found
}

// lacksOrderID reports whether a new part of one row has no ID, but the tag and the recipient of one that had.
func (e *executor) lacksOrderID(edit *orderEdit) bool {
	for part, rows := range e.listParts {
		if part.HasID() || len(rows) > 1 || !e.hasRowRecords() {
			continue
		}
		if _, found := e.findRecord(edit, buildRowQuery(part.Tag, rows[0].Recipient, true)); found {
			if _, isRepeat := e.findPartRecord(edit, part, rows); !isRepeat {
				return true
			}
		}
	}
	return false
}

// runCheck reports whether the current transaction passes its Check, and then records any list start.
func (e *executor) runCheck(edit *orderEdit) bool {
	check := e.contents.Check
	if check == ledger.CheckNone {
		return true
	}
	// tags and recipients hold those fields of the row records that conflict.
	tags, recipients := map[orderRecord]bool{}, map[orderRecord]bool{}
	for part, rows := range e.listParts {
		if _, isRepeat := e.findPartRecord(edit, part, rows); isRepeat || part.IsCancelled {
			continue
		}
		tags[buildRowPrefix(part.Tag, 0)/rowTagStep] = true
		for _, row := range rows {
			recipients[orderRecord(row.Recipient)] = check >= ledger.CheckRecipients
		}
	}
	if len(tags) == 0 {
		return true
	}
	continuesLatestList := e.continuesLatestList(edit)
	for record := range e.listUnknownRows(edit) {
		isOwn := continuesLatestList && record&rowIsOfLatestList != 0
		if tags[record/rowTagStep] || !isOwn && recipients[record%rowTagStep/rowRecipientStep] {
			return false
		}
	}
	if check == ledger.CheckListStart {
		if e.hasUnknownList(edit) {
			return false
		}
		e.recordListStart(edit)
	}
	return true
}

// continuesLatestList reports whether the current transaction is a later part of a list, and its signer knew the latest
// list start. A wallet that finds another copy's start continues no list without a new one, so all such parts between
// two starts are one wallet's, and may share recipients.
func (e *executor) continuesLatestList(edit *orderEdit) bool {
	return e.contents.Check == ledger.CheckRecipients && !e.hasUnknownList(edit)
}

// countUnknown returns the number of sent entries after the first KnownCount of the current transaction.
func (e *executor) countUnknown() uint64 {
	return uint64(uint8(e.peekAccount(e.contents.Account).Sent.Count) - e.contents.KnownCount)
}

// listUnknownRows yields the records of the rows that the unknown entries have paid, newest first.
func (e *executor) listUnknownRows(edit *orderEdit) iter.Seq[orderRecord] {
	return func(yield func(orderRecord) bool) {
		lastIndex, unknownCount := e.peekAccount(edit.account).Sent.Count-1, e.countUnknown()
		if unknownCount == 0 || !e.hasRowRecords() {
			return
		}
		records := e.orders.added[edit.firstAdded:]
		for generation := newerGeneration; ; generation-- {
			for offset := len(records) - recordSize; offset >= 0; offset -= recordSize {
				record := records.getRecord(offset)
				if !record.isRow() {
					continue
				}
				if isKnown := (lastIndex-uint64(record/recordStep))%rowIndexCount >= unknownCount; isKnown || record&rowIsUnpaid == 0 && !yield(record) {
					return
				}
			}
			if generation < edit.rotationCount {
				return
			}
			records = e.state.orders.readGeneration(edit.account, generation)
		}
	}
}

// recordListStart records that the current transaction starts a list.
func (e *executor) recordListStart(edit *orderEdit) {
	e.addRecord(edit, orderRecord(e.peekAccount(edit.account).Sent.Count*recordStep|listStartMarker))
}

// hasUnknownList reports whether one of the unknown entries started a list.
func (e *executor) hasUnknownList(edit *orderEdit) bool {
	listEnd := e.orders.added[edit.firstAdded:].findListEnd()
	parentListEnds := e.state.orders.listEnds[edit.account]
	for _, parentListEnd := range parentListEnds[edit.rotationCount:] {
		listEnd = max(listEnd, parentListEnd)
	}
	return listEnd > 0 && e.peekAccount(edit.account).Sent.Count-listEnd < e.countUnknown()
}
