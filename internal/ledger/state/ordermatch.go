package state

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"github.com/bilvana/mixledger/internal/ledger"
)

// This file compares the rows of a transaction with its account's log. The rows that it compares do not overlap each
// other, and neither do those of an entry, so the work is linear in the size of the log whatever a payer signs.

// rowMatch is a row of the current transaction, and what the log says about it.
type rowMatch struct {
	orderRow
	after uint64
	// isPaid reports an equal paid row. isConflicting reports any overlapping row that is paid, or is in this transaction.
	isPaid, isConflicting bool
	// isPayout marks the row of a payout. For that, a record with rowPaidByPayout sets the next two fields in place of the two above.
	isPayout, hasEqualPayoutRecord, hasPayoutRecord bool
	// refusal is the state of the latest overlapping row from the sent index after on, or rowPaid if none was refused.
	refusal      rowState
	refusalIndex uint64
}

// orderMatches holds what the account's log says about the orders of the current transaction.
type orderMatches struct {
	rows []rowMatch
	// disjoint points into rows, and is sorted by ID, recipient and offset.
	disjoint []*rowMatch
	// firstBytes has the bit of each ID's first byte modulo 64, which saves most entries a search.
	firstBytes uint64
	// recordedIDs holds the IDs with an entry, and wholeLists those with entryStartsList.
	recordedIDs, wholeLists []ledger.OrderID
}

// loadMatches reads the log once for all parts of the current transaction.
func (e *executor) loadMatches(edit *orderEdit) {
	matches, parts := &e.matches, e.contents.Orders
	matches.setRows(&e.contents, e.peekAccount(edit.account).Sent.Count)
	mayBeRecorded := false
	for index := range parts {
		mayBeRecorded = mayBeRecorded || e.parentOrders.mayHaveRecord(edit.account, getFilterKey(parts[index].ID[:]))
	}
	for index := edit.rotationCount; mayBeRecorded && index <= newerGeneration; index++ {
		matches.compareEntries(e.parentOrders.readGeneration(edit.account, index))
	}
	matches.compareEntries(e.orders.added[edit.firstAdded:])
}

func (m *orderMatches) setRows(contents *ledger.UnsignedTransaction, sentIndex uint64) {
	m.rows, m.disjoint, m.firstBytes, m.recordedIDs, m.wholeLists = m.rows[:0], m.disjoint[:0], 0, m.recordedIDs[:0], m.wholeLists[:0]
	for partIndex := range contents.Orders {
		part := &contents.Orders[partIndex]
		m.firstBytes |= 1 << (part.ID[0] % 64)
		for index := range part.RowCount {
			row := orderRow{Output: contents.Outputs[len(m.rows)], offset: part.GetOffset(index), sentIndex: sentIndex, id: part.ID, isList: part.IsList}
			m.rows = append(m.rows, rowMatch{orderRow: row, after: part.After, isPayout: contents.Kind == ledger.KindPayout})
		}
	}
	for index := range m.rows {
		m.disjoint = append(m.disjoint, &m.rows[index])
	}
	if len(m.rows) == 1 {
		return
	}
	slices.SortStableFunc(m.disjoint, func(a, b *rowMatch) int {
		return cmp.Or(bytes.Compare(a.id[:], b.id[:]), cmp.Compare(a.Recipient, b.Recipient), cmp.Compare(a.offset, b.offset))
	})
	var previous *rowMatch
	m.disjoint = slices.DeleteFunc(m.disjoint, func(row *rowMatch) bool {
		if row.isConflicting = previous != nil && previous.overlaps(&row.orderRow); !row.isConflicting {
			previous = row
		}
		return row.isConflicting
	})
}

func (m *orderMatches) compareEntries(records recordList) {
	var recorded orderRow
	var rows []*rowMatch // those with recorded.id
	for entry := range records.listEntries() {
		if m.firstBytes>>(entry[0]%64)&1 == 0 {
			continue
		}
		isNewID := entry.getID() != recorded.id
		if isNewID {
			recorded.id, rows = entry.getID(), m.findRows(entry.getID())
		}
		if len(rows) == 0 {
			continue
		}
		flags, sentIndex, offset := entry.readHeader()
		if isNewID || flags&entryStartsList != 0 {
			m.noteEntry(recorded.id, flags&entryStartsList != 0)
		}
		for recorded.isList, recorded.sentIndex, recorded.offset = flags&entryIsList != 0, sentIndex, 0; offset < len(entry); {
			offset = entry.readRow(&recorded, offset)
			compareRecorded(rows, &recorded)
		}
	}
}

// findRows returns the part of m.disjoint that has id.
func (m *orderMatches) findRows(id ledger.OrderID) []*rowMatch {
	first, _ := slices.BinarySearchFunc(m.disjoint, id, func(row *rowMatch, id ledger.OrderID) int { return bytes.Compare(row.id[:], id[:]) })
	rows := m.disjoint[first:]
	return rows[:sort.Search(len(rows), func(index int) bool { return rows[index].id != id })]
}

// compareRecorded updates the rows that overlap recorded. They are consecutive in rows, which have its ID.
func compareRecorded(rows []*rowMatch, recorded *orderRow) {
	if len(rows) > 1 {
		rows = rows[sort.Search(len(rows), func(index int) bool {
			row := rows[index]
			return !row.isList || !recorded.isList || row.Recipient > recorded.Recipient ||
				row.Recipient == recorded.Recipient && row.offset+row.Amount > recorded.offset
		}):]
	}
	for _, row := range rows {
		switch isEqual := row.Output == recorded.Output && row.offset == recorded.offset; {
		case !row.overlapsWithinID(recorded):
			return
		case recorded.state == rowPaidByPayout && row.isPayout:
			row.hasEqualPayoutRecord, row.hasPayoutRecord = row.hasEqualPayoutRecord || isEqual, true
		case recorded.state == rowPaid || recorded.state == rowPaidByPayout:
			row.isPaid, row.isConflicting = row.isPaid || isEqual, true
		case recorded.sentIndex >= max(row.after, row.refusalIndex):
			row.refusal, row.refusalIndex = recorded.state, recorded.sentIndex
		}
	}
}

func (m *orderMatches) noteEntry(id ledger.OrderID, startsList bool) {
	if !slices.Contains(m.recordedIDs, id) {
		m.recordedIDs = append(m.recordedIDs, id)
	}
	if startsList {
		m.wholeLists = append(m.wholeLists, id)
	}
}
