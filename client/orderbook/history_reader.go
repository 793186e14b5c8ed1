package orderbook

import (
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// MaxReadCount bounds the entries that a HistoryReader passes. It exceeds the transactions of a list of 10,000 rows.
const MaxReadCount = 400

// PastOrder is an order that the wallet no longer has, or one part of an entry that it has read. It has no Key, and one
// that release 0.4.0 or earlier signed has no ID either.
type PastOrder struct {
	Order
	// IsRead marks a part of an entry. That entry's index is OutcomeEnd - 1, and Number is 0.
	IsRead bool `json:"read,omitempty"`
	// StartsOrder reports that neither the part nor its outcomes show an earlier entry of its order.
	StartsOrder bool `json:"starts_order,omitempty"`
	// HasOtherKey reports that ID may not be the result of Book.DeriveOrderID for the order's key.
	HasOtherKey bool `json:"other_key,omitempty"`
}

// HistoryReader reads the sent history in pages, newest first. It can be stored.
type HistoryReader struct {
	// End is the length of the history at which the reading began, or 0 if a statement must come first.
	End uint64 `json:"end,omitempty"`
	// Cursor is the end of the next page. Its height is an exit's hint. If that is false, the caller returns to PreviousCursor.
	Cursor         ledger.Checkpoint `json:"cursor,omitzero"`
	PreviousCursor ledger.Checkpoint `json:"previous_cursor,omitzero"`
	// UnreadCount is the index of the oldest entry that was read.
	UnreadCount uint64 `json:"unread_count,omitempty"`
	// GapEnd is 1 + the index of the newest entry whose page did not disclose it, or 0. GapHeight bounds its height.
	GapEnd    uint64 `json:"gap_end,omitempty"`
	GapHeight uint64 `json:"gap_height,omitempty"`
}

// NewHistoryReader returns a reader that begins at end, the verified end of a statement's sent history.
func NewHistoryReader(end ledger.Checkpoint) HistoryReader {
	return HistoryReader{End: end.Count, Cursor: end, PreviousCursor: end, UnreadCount: end.Count}
}

// IsAtLimit reports whether the reader has passed MaxReadCount entries.
func (r *HistoryReader) IsAtLimit() bool { return r.End-r.UnreadCount >= MaxReadCount }

// ReadPage consumes a verified page that ends at Cursor, and returns the orders in its entries below the index end. After
// a return to PreviousCursor the page may repeat entries.
func (r *HistoryReader) ReadPage(page *ledger.Page, end uint64, book *Book) (orders []*PastOrder) {
	for offset, entry := range slices.Backward(page.Sent) {
		index := page.Start.Count + uint64(offset)
		if index >= min(r.UnreadCount, end) {
			continue
		}
		if outcomes, verdict := entry.Match(entry.Transaction); verdict == ledger.VerdictSame {
			orders = append(orders, book.readEntry(index, &entry, outcomes)...)
		} else if r.GapEnd == 0 {
			r.GapEnd, r.GapHeight = index+1, r.Cursor.Height
		}
	}
	r.Cursor, r.PreviousCursor, r.UnreadCount = page.Start, r.Cursor, min(r.UnreadCount, page.Start.Count)
	return orders
}

// readEntry returns one order for each part of a disclosed entry.
func (b *Book) readEntry(index uint64, entry *ledger.SentEntry, outcomes []ledger.Outcome) (orders []*PastOrder) {
	contents, _ := entry.Transaction.Decode() // Match has decoded it.
	parts, hasOtherKey := contents.Orders, true
	if len(parts) > 0 {
		signed, _, err := contents.SignHedged(b.config.ChainID, b.config.Key, nil, nil) // As signContents, which is deterministic.
		hasOtherKey = err != nil || signed.ComputeID() != entry.ID
	} else {
		parts = listPartsWithoutID(&contents)
	}
	first := 0
	for _, part := range parts {
		order := &PastOrder{Order: Order{IsList: part.IsList, OutcomeEnd: index + 1}, IsRead: true, HasOtherKey: hasOtherKey}
		order.StartsOrder = part.After == 0 && !part.IsContinuation && !slices.ContainsFunc(outcomes[first:][:part.RowCount], followsEarlierEntry)
		if len(contents.Orders) > 0 {
			order.ID = part.ID[:]
		}
		if contents.Kind == ledger.KindPayout {
			order.PayoutID = contents.Payout[:]
		}
		for offset, output := range contents.Outputs[first:][:part.RowCount] {
			row := Row{Recipient: output.Recipient, Amount: output.Amount, Offset: part.GetOffset(offset)}
			row.TransactionID, row.OutputIndex = entry.ID.String(), first+offset
			if row.setOutcome(outcomes[first+offset]); !row.isForgotten() && row.Outcome != ledger.OutcomeStaleCheck { // Neither has a record.
				order.Rows = append(order.Rows, row)
			}
		}
		if first += part.RowCount; len(order.Rows) > 0 {
			orders = append(orders, order)
		}
	}
	return orders
}

// followsEarlierEntry reports whether an earlier entry had the row's order. Another wallet enters that as a first attempt.
func followsEarlierEntry(outcome ledger.Outcome) bool {
	return outcome == ledger.OutcomePaidBefore || outcome == ledger.OutcomeRejectedBefore || outcome == ledger.OutcomeOrderConflict
}

// listPartsWithoutID divides a transaction of an earlier format. A part counts as a list unless something marks it as a
// single payment.
func listPartsWithoutID(contents *ledger.UnsignedTransaction) (parts []ledger.OrderPart) {
	mayBeList := len(contents.Outputs) > 1 || contents.Kind == ledger.KindPayout
	for _, part := range contents.Parts {
		parts = append(parts, ledger.OrderPart{RowCount: part.RowCount, IsList: contents.Check != ledger.CheckNone || !part.HasID() && mayBeList})
	}
	if len(parts) == 0 {
		return []ledger.OrderPart{{RowCount: len(contents.Outputs), IsList: mayBeList}}
	}
	return parts
}

// JoinParts returns the previous attempt that parts, the orders with one ID, stand for. Of each row it has the paid
// attempt, or else the one that comes first in parts.
func JoinParts(parts []*PastOrder) *Order {
	type rowKey struct {
		ledger.Output
		offset uint64
	}
	joined, indexes := &Order{ID: parts[0].ID, HasOldID: true}, map[rowKey]int{}
	for _, part := range parts {
		joined.IsList, joined.OutcomeEnd, joined.CreatedAt = joined.IsList || part.IsList, max(joined.OutcomeEnd, part.OutcomeEnd), part.CreatedAt
		if len(joined.PayoutID) == 0 {
			joined.PayoutID = part.PayoutID
		}
		for _, row := range part.ListRowsWithSource() {
			key := rowKey{row.GetOutput(), row.Offset}
			if index, found := indexes[key]; !found {
				indexes[key], joined.Rows = len(joined.Rows), append(joined.Rows, row)
			} else if later := joined.Rows[index]; row.MayBePaid() && later.Status != StatusConfirmed || row.hasMovedMoney() && !later.hasMovedMoney() {
				joined.Rows[index] = row
			}
		}
	}
	joined.Status = joined.summarizeRows()
	return joined
}
