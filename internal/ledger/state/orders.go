package state

import (
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// editOrders returns the edit of the current transaction's account. Accounts execute in ascending order.
func (e *executor) editOrders() *orderEdit {
	edits, account, end := &e.orders.edits, e.contents.Account, len(e.orders.added)
	if edits.length == 0 || edits.getElement(edits.length-1).account != account {
		*edits.addElement() = orderEdit{account: account, firstAdded: end, firstNewer: end, digest: e.state.orders.getLog(account).digest}
	}
	return edits.getElement(edits.length - 1)
}

// rotateOrders drops the older generation if the current transaction's sequence number starts a new one.
func (e *executor) rotateOrders(window ledger.SequenceWindow) {
	isNewGeneration := (e.contents.Sequence+1)/ledger.OrderGeneration > window.End/ledger.OrderGeneration
	if !isNewGeneration || e.summary.Format < chain.Format3 {
		return
	}
	edit := e.editOrders()
	e.orders.added = slices.Delete(e.orders.added, edit.firstAdded, edit.firstNewer)
	older := e.orders.added[edit.firstAdded:]
	if edit.rotationCount == 0 {
		older = slices.Concat(e.state.orders.readGeneration(edit.account, newerGeneration), older)
	}
	edit.rotationCount, edit.firstNewer, edit.digest = min(edit.rotationCount+1, 2), len(e.orders.added), hashGeneration(older)
}

func (e *executor) findRecord(edit *orderEdit, key orderRecord) (orderRecord, bool) {
	record, found := e.orders.added[edit.firstAdded:].findRecord(key)
	for index := edit.rotationCount; index <= newerGeneration && !found; index++ {
		record, found = e.state.orders.findRecord(edit.account, index, key)
	}
	return record, found
}

func (e *executor) addRecord(edit *orderEdit, record orderRecord) {
	e.orders.added = binary.BigEndian.AppendUint64(e.orders.added, uint64(record))
	edit.digest = extendDigest(edit.digest, e.orders.added[len(e.orders.added)-recordSize:])
}

// recordListStart records that the current transaction starts a list.
func (e *executor) recordListStart(edit *orderEdit) {
	e.addRecord(edit, orderRecord(e.peekAccount(edit.account).Sent.Count*recordStep|listStartMarker))
}

// hasUnknownList reports whether a list started after the first KnownCount sent entries of the current transaction.
func (e *executor) hasUnknownList(edit *orderEdit) bool {
	sentCount := e.peekAccount(edit.account).Sent.Count
	unknownCount := uint64(uint8(sentCount) - e.contents.KnownCount)
	listEnd := e.orders.added[edit.firstAdded:].findListEnd()
	for _, generation := range e.state.orders.getLog(edit.account).generations[edit.rotationCount:] {
		listEnd = max(listEnd, generation.listEnd)
	}
	return listEnd > 0 && sentCount-listEnd < unknownCount
}

// hasNewPart reports whether the current transaction has a part that is neither a cancellation nor a repeat.
func (e *executor) hasNewPart(edit *orderEdit) bool {
	rows := e.contents.Outputs
	for _, part := range e.contents.Parts {
		key := orderRecord(ledger.ComputeFingerprint(part.Tag, e.contents.Payout, rows[:part.RowCount]))
		if _, isRepeat := e.findRecord(edit, key); !isRepeat && !part.IsCancelled {
			return true
		}
		rows = rows[part.RowCount:]
	}
	return false
}

// executeParts gives each part its recorded result if it has one, and otherwise executes and records it.
func (e *executor) executeParts() {
	edit, rows := e.editOrders(), e.contents.Outputs
	if e.contents.IsListStart && e.hasNewPart(edit) {
		if e.hasUnknownList(edit) {
			e.outcomes = append(e.outcomes, slices.Repeat([]ledger.Outcome{ledger.OutcomeStaleCheck}, len(rows))...)
			return
		}
		e.recordListStart(edit)
	}
	for _, part := range e.contents.Parts {
		key := orderRecord(ledger.ComputeFingerprint(part.Tag, e.contents.Payout, rows[:part.RowCount]))
		listedPayouts := e.editor.FindListedPayouts(e.contents.Account, rows[:part.RowCount])
		for group := range slices.Chunk(rows[:part.RowCount], recordRowCount) {
			if record, found := e.findRecord(edit, key); found {
				e.repeatRecord(record, len(group))
			} else {
				e.addRecord(edit, key|e.executeGroup(group, part.IsCancelled, listedPayouts))
			}
			key += recordStep
		}
		rows = rows[part.RowCount:]
	}
}

// executeGroup returns the low byte of the rows' record.
func (e *executor) executeGroup(
	rows []ledger.Output, isCancelled bool, listedPayouts []*system.Payout,
) (result orderRecord) {
	if isCancelled {
		e.repeatRecord(recordCancelled, len(rows))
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

func (e *executor) repeatRecord(record orderRecord, rowCount int) {
	for index := range rowCount {
		outcome := ledger.OutcomeRejectedBefore
		if record&recordCancelled != 0 {
			outcome = ledger.OutcomeCancelled
		} else if record>>index&1 == 1 {
			outcome = ledger.OutcomePaidBefore
		}
		e.outcomes = append(e.outcomes, outcome)
	}
}
