package orderbook

import (
	"bytes"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// ListReader finds the account's latest list in pages of the sent history, newest first. It can be stored.
//
// A list of an earlier format has no ID, so all such rows that the reader passes count as one list. They are dismissed,
// since each may be of an older list.
type ListReader struct {
	// Cursor is the end of the next page, or zero if a statement must come first. Its height is an exit's hint.
	// If that is false, the caller returns to PreviousCursor.
	Cursor         ledger.Checkpoint `json:"cursor,omitzero"`
	PreviousCursor ledger.Checkpoint `json:"previous_cursor,omitzero"`
	// List has no Key, and no Rows unless a list was found.
	List       Order `json:"list"`
	IsFinished bool  `json:"finished,omitempty"`
	// IsIncomplete reports that an entry which was not read may be of the latest list.
	IsIncomplete bool `json:"incomplete,omitempty"`

	// UnreadCount is the index of the oldest entry that was read.
	UnreadCount uint64 `json:"unread_count,omitempty"`
	// PassedCount is the number of entries since the last one with the ID of List, or else since its first row or the start.
	PassedCount int `json:"passed_count,omitempty"`
	// FirstSequence is the lowest sequence number of List, and HasFirstAttempt is set if that part can begin a list.
	FirstSequence   uint64 `json:"first_sequence,omitempty"`
	HasFirstAttempt bool   `json:"first_attempt,omitempty"`
	// Sequences holds the number of each entry that was read, and whether it is of another list.
	Sequences map[uint64]bool `json:"sequences,omitempty"`
}

// Start makes the reading begin at end, the verified end of a statement's sent history, unless it has begun.
func (r *ListReader) Start(end ledger.Checkpoint) {
	if r.Cursor.Count == 0 && !r.IsFinished {
		r.Cursor, r.PreviousCursor, r.UnreadCount, r.IsFinished = end, end, end.Count, end.Count == 0
	}
}

// Abandon ends a reading whose next page no exit supplies.
func (r *ListReader) Abandon() { r.IsFinished, r.IsIncomplete, r.Sequences = true, true, nil }

// ReadPage consumes a verified page that ends at Cursor. After a return to PreviousCursor it may repeat entries.
func (r *ListReader) ReadPage(page *ledger.Page) {
	for offset, entry := range slices.Backward(page.Sent) {
		index := page.Start.Count + uint64(offset)
		if index >= r.UnreadCount {
			continue
		}
		r.UnreadCount, r.PassedCount = index, r.PassedCount+1
		r.readEntry(index, &entry)
		if r.IsFinished = index == 0 || r.PassedCount >= ledger.RememberedCount || r.hasPassedStart(); r.IsFinished {
			lacksStart := len(r.List.Rows) == 0 || r.List.ID != nil && !r.HasFirstAttempt
			r.IsIncomplete, r.Sequences = r.IsIncomplete || index > 0 && lacksStart, nil
			return
		}
	}
	r.Cursor, r.PreviousCursor = page.Start, r.Cursor
}

// hasPassedStart reports whether every number between another list and the first attempt of List has been read. Numbers
// execute in any order, so meeting another list is not enough.
func (r *ListReader) hasPassedStart() bool {
	for sequence := r.FirstSequence; r.HasFirstAttempt && sequence > 0; sequence-- {
		if isOtherList, isRead := r.Sequences[sequence-1]; isOtherList || !isRead {
			return isOtherList
		}
	}
	return r.HasFirstAttempt
}

func (r *ListReader) readEntry(index uint64, entry *ledger.SentEntry) {
	if r.Sequences == nil {
		r.Sequences = make(map[uint64]bool)
	}
	r.Sequences[entry.Sequence] = false
	outcomes, verdict := entry.Match(entry.Transaction)
	if verdict != ledger.VerdictSame {
		r.IsIncomplete = r.IsIncomplete || !r.HasFirstAttempt || entry.Sequence+1 >= r.FirstSequence
		return
	}
	contents, _ := entry.Transaction.Decode() // Match has decoded it.
	if len(contents.Orders) == 0 {
		r.readRowsWithoutID(&contents, outcomes)
	}
	end := len(contents.Outputs)
	for _, part := range slices.Backward(contents.Orders) {
		first := end - part.RowCount
		if part.IsList && slices.ContainsFunc(outcomes[first:end], isRecorded) {
			r.readPart(index, entry, &contents, part, first, outcomes)
		}
		end = first
	}
}

// isRecorded reports whether the ledger knows a row's list after this outcome.
func isRecorded(outcome ledger.Outcome) bool { return outcome != ledger.OutcomeForgotten }

// followsEarlierEntry reports whether an earlier entry had the row's list. Another wallet enters that as a first attempt.
func followsEarlierEntry(outcome ledger.Outcome) bool {
	return outcome == ledger.OutcomePaidBefore || outcome == ledger.OutcomeRejectedBefore || outcome == ledger.OutcomeOrderConflict
}

func (r *ListReader) readPart(
	index uint64, entry *ledger.SentEntry, contents *ledger.UnsignedTransaction, part ledger.OrderPart, first int, outcomes []ledger.Outcome,
) {
	list := &r.List
	if len(list.Rows) == 0 {
		list.ID, list.OutcomeEnd, r.FirstSequence = part.ID[:], index+1, entry.Sequence
		r.startList(contents)
	}
	if !bytes.Equal(list.ID, part.ID[:]) {
		r.Sequences[entry.Sequence] = true
		return
	}
	if r.PassedCount = 0; entry.Sequence <= r.FirstSequence {
		isRepeat := slices.ContainsFunc(outcomes[first:][:part.RowCount], followsEarlierEntry)
		r.FirstSequence, r.HasFirstAttempt = entry.Sequence, part.After == 0 && !part.IsContinuation && !isRepeat
	}
	for offset, output := range contents.Outputs[first:][:part.RowCount] {
		row := Row{Recipient: output.Recipient, Amount: output.Amount, Offset: part.GetOffset(offset)}
		row.TransactionID, row.OutputIndex = entry.ID.String(), first+offset
		row.setOutcome(outcomes[first+offset])
		r.addRow(row)
	}
}

func (r *ListReader) startList(contents *ledger.UnsignedTransaction) {
	if r.List.IsList = true; contents.Kind == ledger.KindPayout {
		r.List.PayoutID = contents.Payout[:]
	}
}

// addRow keeps the paid attempt of a row, or else its latest.
func (r *ListReader) addRow(row Row) {
	rows := r.List.Rows
	index := slices.IndexFunc(rows, func(later Row) bool { return later.GetOutput() == row.GetOutput() && later.Offset == row.Offset })
	if index < 0 {
		r.List.Rows = append(r.List.Rows, row)
	} else if row.MayBePaid() {
		rows[index] = row
	}
}

// readRowsWithoutID takes the paid rows of a list of an earlier format, unless the latest list began later.
func (r *ListReader) readRowsWithoutID(contents *ledger.UnsignedTransaction, outcomes []ledger.Outcome) {
	for index, output := range contents.Outputs {
		row := Row{Recipient: output.Recipient, Amount: output.Amount}
		if row.setOutcome(outcomes[index]); !row.MayBePaid() || !mayBeListRow(contents, index) {
			continue
		}
		if r.HasFirstAttempt {
			r.Sequences[contents.Sequence] = true
			return
		}
		if len(r.List.Rows) == 0 {
			r.PassedCount = 0
			r.startList(contents)
		}
		r.List.Rows = append(r.List.Rows, Row{Recipient: row.Recipient, Amount: row.Amount, Status: StatusDismissed})
	}
}

// mayBeListRow reports whether nothing marks the row at index, of a transaction of an earlier format, as a single payment.
func mayBeListRow(contents *ledger.UnsignedTransaction, index int) bool {
	for _, part := range contents.Parts {
		if index -= part.RowCount; index < 0 {
			return contents.Check != ledger.CheckNone || !part.HasID() && (len(contents.Outputs) > 1 || contents.Kind == ledger.KindPayout)
		}
	}
	return len(contents.Outputs) > 1 || contents.Kind == ledger.KindPayout
}

// GetList returns the previous attempt for an order that continues the list, given the length of the accounted prefix.
// The ledger judges a list with an ID. It has no record of any other, of which the wallet has read all that it can.
func (r *ListReader) GetList(baseCount uint64) *Order {
	list := r.List
	if list.HasOldID = list.ID != nil; !list.HasOldID {
		list.Since, list.OutcomeEnd = baseCount, 1
	}
	return &list
}
