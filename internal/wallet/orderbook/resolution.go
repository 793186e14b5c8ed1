package orderbook

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// A tag covers the index of its part's first row in the signer's file, so it cannot show that a part is of another key.
// One rule therefore applies to a resolved order, whatever the positions of its rows: it pays no account that another
// copy has paid since the order began. Tags only select between confirmed and dismissed for those rows.

// adoptForeignRows finishes one queued row for each row that listPartsSinceStart has paid: an equal one, or in a list
// one with its account. The row is confirmed if it is equal and proven to be of the order's key, and otherwise dismissed.
func (b *Book) adoptForeignRows(order *Order) {
	if len(order.PayoutID) > 0 {
		return
	}
	parts, outputs := b.listPartsSinceStart(order), order.ListOutputs(0, len(order.Rows))
	paidCounts, provenCounts := map[ledger.Output]int{}, map[ledger.Output]int{}
	for partIndex, isProven := range b.findPartsOfKey(order, parts) {
		for index, row := range parts[partIndex].Rows {
			if parts[partIndex].Outcomes[index] == ledger.OutcomeConfirmed {
				if paidCounts[row]++; isProven {
					provenCounts[row]++
				}
			}
		}
	}
	for index, output := range outputs {
		if row := order.Rows[index]; row.Outcome == ledger.OutcomePaidBefore {
			paidCounts[output]--
			provenCounts[output]--
		} else if row.Status == StatusDismissed {
			paidCounts[output]--
		}
	}
	for index, output := range outputs {
		row := &order.Rows[index]
		if row.Status != StatusQueued || paidCounts[output] <= 0 {
			continue
		}
		if row.Status = StatusDismissed; provenCounts[output] > 0 {
			row.setOutcome(ledger.OutcomePaidBefore)
		}
		paidCounts[output]--
		provenCounts[output]--
	}
	if len(order.Rows) > 1 { // The user has decided on the amount of a single row.
		dismissOtherAmounts(order, paidCounts)
	}
}

// dismissOtherAmounts dismisses one queued row for each payment to its account that no row equals.
func dismissOtherAmounts(order *Order, unmatchedCounts map[ledger.Output]int) {
	accountCounts := map[uint32]int{}
	for output, count := range unmatchedCounts {
		accountCounts[output.Recipient] += max(count, 0)
	}
	for index := range order.Rows {
		if row := &order.Rows[index]; row.Status == StatusQueued && accountCounts[row.Recipient] > 0 {
			row.Status = StatusDismissed
			accountCounts[row.Recipient]--
		}
	}
}

// findEqualStart returns the latest foreign entry that has paid the first of the order's several parts under any key, or nil.
func (b *Book) findEqualStart(order *Order) (start *ForeignEntry) {
	rows := order.ListOutputs(0, order.listParts()[0].RowCount)
	isEqual := func(part ForeignPart) bool {
		return slices.Equal(part.Rows, rows) && slices.ContainsFunc(part.Outcomes, isPaid)
	}
	for _, entry := range b.Foreign {
		if len(rows) < len(order.Rows) && (start == nil || entry.Index > start.Index) && slices.ContainsFunc(entry.Parts, isEqual) {
			start = entry
		}
	}
	return start
}

// isInterrupted reports whether the entries from start on are an unfinished payment of the order's file: each part of a
// list has the rows of a part of the order or none of its rows, and some part of the order has paid nothing. An earlier
// week's list is finished, or has other parts.
func (b *Book) isInterrupted(order *Order, start *ForeignEntry) bool {
	var partRows [][]ledger.Output
	for _, span := range order.listParts() {
		partRows = append(partRows, order.ListOutputs(span.FirstRow, span.RowCount))
	}
	isRow, unpaid := map[ledger.Output]bool{}, slices.Clone(partRows)
	for _, row := range slices.Concat(partRows...) {
		isRow[row] = true
	}
	for _, entry := range b.Foreign {
		for _, part := range entry.Parts {
			if entry.Index < start.Index || len(part.ID) > 0 || !slices.ContainsFunc(part.Outcomes, isPaid) {
				continue
			}
			if isEqual := func(rows []ledger.Output) bool { return slices.Equal(rows, part.Rows) }; slices.ContainsFunc(partRows, isEqual) {
				unpaid = slices.DeleteFunc(unpaid, isEqual)
			} else if slices.ContainsFunc(part.Rows, func(row ledger.Output) bool { return isRow[row] }) {
				return false
			}
		}
	}
	return len(unpaid) > 0
}

// listPartsSinceStart returns the foreign parts that were signed or executed since the order began, in the order of
// their signing. It began with the first use of its key, by this Book or another, or with an interrupted payment of its
// file under any key. Single payments whose ID differs from the order's are omitted.
func (b *Book) listPartsSinceStart(order *Order) (parts []ForeignPart) {
	identity, firstIndex, isUsed := b.buildIdentity(order), order.ExecutionIndex, !order.FinalAt.IsZero()
	secondPart := order.listParts()[min(1, len(order.listParts())-1)] // Version 0.3.0 can execute it without the first.
	isFirstUse := func(part ForeignPart) bool {
		return identity.isFirstPart(part) || identity.findPart(part) >= 0 || len(part.ID) == 0 && identity.hasTag(part, secondPart.FirstRow)
	}
	for _, entry := range b.Foreign {
		if (!isUsed || entry.Index < firstIndex) && slices.ContainsFunc(entry.Parts, isFirstUse) {
			firstIndex, isUsed = entry.Index, true
		}
	}
	if start := b.findEqualStart(order); start != nil {
		// A copy that has continued the list of another key has used this one only for later parts.
		isContinuation := isUsed && order.FinalAt.IsZero() &&
			!slices.ContainsFunc(b.Foreign, func(entry *ForeignEntry) bool { return slices.ContainsFunc(entry.Parts, identity.isFirstPart) })
		if isContinuation || !start.IsContinued && b.isInterrupted(order, start) {
			// Next week's list has the same rows, and Foreign does not show that this Book has paid the rest.
			start.IsContinued, b.changes.Foreign = true, append(b.changes.Foreign, start)
			if !isUsed || start.Index < firstIndex {
				firstIndex, isUsed = start.Index, true
			}
		}
	}
	if !isUsed {
		return nil
	}
	bySequence, followsKey := func(a, b *ForeignEntry) int { return cmp.Compare(a.Sequence, b.Sequence) }, false
	for _, entry := range slices.SortedFunc(slices.Values(b.Foreign), bySequence) {
		for _, part := range entry.Parts {
			followsKey = followsKey || isFirstUse(part)
			hasOtherID := len(part.ID) > 0 && len(order.ID) > 0 && !bytes.Equal(part.ID, order.ID)
			if (followsKey || entry.Index >= firstIndex) && !hasOtherID {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// findPartsOfKey reports for each part whether it is of the order's key. It tries three first rows, so that a match by
// chance does not become likelier with the length of a list: 0, the end of the previous such part, and the one that
// gives the part's first known row its index in the order.
func (b *Book) findPartsOfKey(order *Order, parts []ForeignPart) []bool {
	identity, isOfKey, nextRow := b.buildIdentity(order), make([]bool, len(parts)), 0
	rowIndexes := map[ledger.Output]int{}
	for index, output := range slices.Backward(order.ListOutputs(0, len(order.Rows))) {
		rowIndexes[output] = index
	}
	for partIndex, part := range parts {
		if len(part.ID) > 0 {
			isOfKey[partIndex] = identity.isFirstPart(part)
			continue
		}
		firstRows := []int{0, nextRow}
		for offset, row := range part.Rows {
			if index, found := rowIndexes[row]; found {
				firstRows = append(firstRows, index-offset)
				break
			}
		}
		for _, firstRow := range firstRows {
			if identity.hasTag(part, firstRow) {
				isOfKey[partIndex], nextRow = true, firstRow+len(part.Rows)
			}
		}
	}
	return isOfKey
}
