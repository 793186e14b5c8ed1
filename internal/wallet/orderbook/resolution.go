package orderbook

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// A tag covers the index of its part's first row in the signer's file, so it cannot show that a part is of another key.
// One rule therefore applies to a resolved order, whatever the positions of its rows: it pays no row that another copy
// has paid since the first use of its key. Tags only select between confirmed and dismissed for those rows.

// adoptForeignRows finishes one queued row for each equal row that listPartsSinceKey has paid. The row is confirmed if
// that payment is proven to be of the order's key, and otherwise dismissed.
func (b *Book) adoptForeignRows(order *Order) {
	if len(order.PayoutID) > 0 {
		return
	}
	parts, outputs := b.listPartsSinceKey(order), order.ListOutputs(0, len(order.Rows))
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
}

// listPartsSinceKey returns the foreign parts that were signed or executed from the first use of the order's key on, by
// this Book or another, in the order of their signing. It omits single payments whose ID differs from the order's.
func (b *Book) listPartsSinceKey(order *Order) (parts []ForeignPart) {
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
	if !isUsed {
		return nil
	}
	bySequence, followsKey := func(a, b *ForeignEntry) int { return cmp.Compare(a.Sequence, b.Sequence) }, false
	for _, entry := range slices.SortedFunc(slices.Values(b.Foreign), bySequence) {
		for _, part := range entry.Parts {
			followsKey = followsKey || isFirstUse(part)
			hasOtherID := len(part.ID) > 0 && len(order.ID) > 0 && !bytes.Equal(part.ID, order.ID)
			if (followsKey || entry.Index > firstIndex) && !hasOtherID {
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
