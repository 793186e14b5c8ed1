package orderbook

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// This file finds what other copies have executed under an order's key.

// orderIdentity recognises the parts that other copies have signed for an order, as the ledger does.
type orderIdentity struct {
	order        *Order
	tags         map[string]bool
	fingerprints []ledger.Fingerprint
}

func (b *Book) buildIdentity(order *Order) orderIdentity {
	identity := orderIdentity{order, map[string]bool{}, order.ListFingerprints()}
	for _, span := range order.listParts() {
		for _, seed := range [][]byte{order.Seed, b.deriveSeed(order.Key, 0)} {
			tag := computeTag(seed, span)
			identity.tags[string(tag[:])] = true
		}
	}
	return identity
}

// hasKey reports whether part was signed for the order's key, whatever its rows.
func (i orderIdentity) hasKey(part ForeignPart) bool {
	if len(part.ID) > 0 && len(i.order.ID) > 0 {
		return bytes.Equal(part.ID, i.order.ID)
	}
	return i.tags[string(part.Tag)]
}

// findPart returns the index of the order's part that equals part, or -1.
func (i orderIdentity) findPart(part ForeignPart) int {
	if len(part.ID) == 0 || len(i.order.ID) == 0 {
		return slices.Index(i.fingerprints, part.Fingerprint)
	}
	if i.hasKey(part) && slices.Equal(part.Rows, i.order.ListOutputs(0, 1)) {
		return 0
	}
	return -1
}

// hasForeignConflict reports whether an entry of Foreign has paid other rows under the key of order.
func (b *Book) hasForeignConflict(order *Order) bool {
	identity := b.buildIdentity(order)
	isConflict := func(part ForeignPart) bool {
		return identity.hasKey(part) && identity.findPart(part) < 0 && slices.ContainsFunc(part.Outcomes, isPaid)
	}
	return slices.ContainsFunc(b.Foreign, func(entry *ForeignEntry) bool { return slices.ContainsFunc(entry.Parts, isConflict) })
}

// adoptForeignOutcomes gives each queued part that a foreign entry has executed the outcomes of a repeat, which the
// ledger may no longer give it.
func (b *Book) adoptForeignOutcomes(order *Order) {
	identity, outcomes := b.buildIdentity(order), map[int]ledger.Outcome{}
	for _, entry := range b.Foreign {
		for _, part := range entry.Parts {
			partIndex := identity.findPart(part)
			if partIndex < 0 {
				continue
			}
			for offset, outcome := range part.Outcomes {
				switch index := order.listParts()[partIndex].FirstRow + offset; {
				case isPaid(outcome) || outcomes[index] == ledger.OutcomePaidBefore:
					outcomes[index] = ledger.OutcomePaidBefore
				case outcome == ledger.OutcomeCancelled || outcome == ledger.OutcomePaidOtherAmount || outcome == ledger.OutcomePayoutClosed:
					outcomes[index] = outcome
				default:
					outcomes[index] = ledger.OutcomeRejectedBefore
				}
			}
		}
	}
	for index := range order.Rows {
		if outcome, found := outcomes[index]; found && order.Rows[index].Status == StatusQueued {
			order.Rows[index].setOutcome(outcome)
		}
	}
}

// adoptForeignRows marks each queued row as paid before if a foreign entry has paid it under the order's key, in a part
// with other rows. If that part's tag may match by chance, the row is dismissed: it may have been paid.
func (b *Book) adoptForeignRows(order *Order) {
	if len(order.PayoutID) > 0 {
		return
	}
	paidCounts, uncertainCounts, outputs := map[ledger.Output]int{}, map[ledger.Output]int{}, order.ListOutputs(0, len(order.Rows))
	for _, part := range selectPartsOfKey(order, b.listPartsSinceKey(order)) {
		counts := uncertainCounts
		if part.isCorroborated {
			counts = paidCounts
		}
		for index, row := range part.Rows {
			if part.Outcomes[index] == ledger.OutcomeConfirmed {
				counts[row]++
			}
		}
	}
	for index, output := range outputs {
		if order.Rows[index].Outcome == ledger.OutcomePaidBefore {
			paidCounts[output]--
		} else if order.Rows[index].Status == StatusDismissed {
			uncertainCounts[output]--
		}
	}
	for index, output := range outputs {
		switch row := &order.Rows[index]; {
		case row.Status != StatusQueued || paidCounts[output]+uncertainCounts[output] <= 0:
		case paidCounts[output] > 0:
			row.setOutcome(ledger.OutcomePaidBefore)
			paidCounts[output]--
		default:
			row.Status = StatusDismissed
			uncertainCounts[output]--
		}
	}
}

// listPartsSinceKey returns the tagged foreign parts that may follow the first use of the order's key, by this Book or
// for row 0 by another, in the order of their signing. Among the many earlier ones, some would match a 24-bit tag by chance.
func (b *Book) listPartsSinceKey(order *Order) (parts []ForeignPart) {
	firstTag, firstIndex := order.getTag(Span{}), uint64(math.MaxUint64)
	if !order.FinalAt.IsZero() {
		firstIndex = order.ExecutionBase
	}
	isComparable := func(part ForeignPart) bool {
		return len(part.Tag) == len(firstTag) && (len(part.ID) == 0 || len(order.ID) == 0 || bytes.Equal(part.ID, order.ID))
	}
	for _, entry := range b.Foreign {
		if slices.ContainsFunc(entry.Parts, func(part ForeignPart) bool { return isComparable(part) && bytes.Equal(part.Tag, firstTag[:]) }) {
			firstIndex = min(firstIndex, entry.Index)
		}
	}
	bySequence := func(a, b *ForeignEntry) int { return cmp.Compare(a.Sequence, b.Sequence) }
	for _, entry := range slices.SortedFunc(slices.Values(b.Foreign), bySequence) {
		for _, part := range entry.Parts {
			if entry.Index+ledger.WindowSize >= firstIndex && isComparable(part) {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// maxRowShift is the distance by which the rows of a part may have moved if nothing else relates it to the order.
const maxRowShift = 128

// matchedPart is a foreign part with the order's tag for some first row.
type matchedPart struct {
	ForeignPart
	isCorroborated bool
}

// selectPartsOfKey returns the parts that have the order's tag for some first row. With thousands of rows that happens
// by chance, so a part must also be a list start, be signed next to another such part, follow one, or be near the
// index of its rows in the order.
func selectPartsOfKey(order *Order, parts []ForeignPart) (selected []matchedPart) {
	rowIndexes, firstRowsByTag := map[ledger.Output]int{}, map[ledger.OrderTag][]int{}
	for index, output := range slices.Backward(order.ListOutputs(0, len(order.Rows))) {
		rowIndexes[output] = index
	}
	for firstRow := range 2*len(order.Rows) + maxRowShift { // The other copy's file may be longer.
		tag := order.getTag(Span{FirstRow: firstRow})
		firstRowsByTag[tag] = append(firstRowsByTag[tag], firstRow)
	}
	var pending []int
	for _, span := range order.listParts() {
		pending = append(pending, span.FirstRow)
	}
	listed := slices.DeleteFunc(slices.Clone(parts), func(part ForeignPart) bool { return len(part.ID) > 0 })
	listFirstRows := func(position int) []int {
		if position < 0 || position >= len(listed) {
			return nil
		}
		return firstRowsByTag[ledger.OrderTag(listed[position].Tag)]
	}
	for position, part := range listed {
		for _, firstRow := range listFirstRows(position) {
			isPlausible := part.IsListStart || len(listFirstRows(position-1))+len(listFirstRows(position+1)) > 0
			for offset, row := range part.Rows {
				index, found := rowIndexes[row]
				shift := firstRow + offset - index
				isPlausible = isPlausible || found && max(shift, -shift) <= maxRowShift
			}
			if isPlausible {
				pending = append(pending, firstRow)
			}
		}
	}
	partsByTag := map[ledger.OrderTag][]ForeignPart{}
	for _, part := range parts {
		partsByTag[ledger.OrderTag(part.Tag)] = append(partsByTag[ledger.OrderTag(part.Tag)], part)
	}
	firstRows := map[ledger.OrderTag]int{}
	for ; len(pending) > 0; pending = pending[1:] {
		tag := order.getTag(Span{FirstRow: pending[0]})
		for _, part := range partsByTag[tag] {
			selected, pending = append(selected, matchedPart{ForeignPart: part}), append(pending, pending[0]+len(part.Rows))
			firstRows[tag] = pending[0]
		}
		delete(partsByTag, tag)
	}
	isAdjacent := findAdjacentTags(listed, firstRows)
	for index, part := range selected {
		tag := ledger.OrderTag(part.Tag)
		selected[index].isCorroborated = isAdjacent[tag] || hasExpectedFirstRow(part.ForeignPart, firstRows[tag], rowIndexes)
	}
	return selected
}

// findAdjacentTags returns the tags in firstRows of consecutive parts whose rows are within maxRowShift of each other.
func findAdjacentTags(parts []ForeignPart, firstRows map[ledger.OrderTag]int) map[ledger.OrderTag]bool {
	isAdjacent := map[ledger.OrderTag]bool{}
	for index := 1; index < len(parts); index++ {
		previousTag, tag := ledger.OrderTag(parts[index-1].Tag), ledger.OrderTag(parts[index].Tag)
		previousRow, hasPrevious := firstRows[previousTag]
		firstRow, found := firstRows[tag]
		gap := firstRow - previousRow - len(parts[index-1].Rows)
		if hasPrevious && found && tag != previousTag && max(gap, -gap) <= maxRowShift {
			isAdjacent[previousTag], isAdjacent[tag] = true, true
		}
	}
	return isAdjacent
}

// hasExpectedFirstRow reports whether firstRow is 0, or the index that rowIndexes gives part. A list start may be
// maxRowShift from either, since a list has one. The number of such values does not grow with the order.
func hasExpectedFirstRow(part ForeignPart, firstRow int, rowIndexes map[ledger.Output]int) bool {
	distance := firstRow
	for offset, row := range part.Rows {
		if index, found := rowIndexes[row]; found {
			shift := firstRow + offset - index
			distance = min(distance, max(shift, -shift))
			break
		}
	}
	return distance == 0 || part.IsListStart && distance <= maxRowShift
}

// limitRepeatedPayout holds a payout whose key has paid from the account's own money, in an entry of Foreign. The ledger
// does not count those rows as the payout's.
func (b *Book) limitRepeatedPayout(order *Order) {
	if len(order.PayoutID) == 0 || order.IsKeyNew || order.IsResolved {
		return
	}
	tag := order.getTag(Span{})
	isPayment := func(part ForeignPart) bool {
		return bytes.Equal(part.Tag, tag[:]) && slices.ContainsFunc(part.Outcomes, isPaid) &&
			part.Fingerprint == ledger.ComputeFingerprint(tag, ledger.PayoutID{}, part.Rows)
	}
	if slices.ContainsFunc(b.Foreign, func(entry *ForeignEntry) bool { return slices.ContainsFunc(entry.Parts, isPayment) }) {
		b.MarkChanged(order)
		order.Limit, order.IsLimitFixed = 0, true
	}
}

// mayHaveForeignExecution reports whether an entry before Base may have executed a part of order.
func (b *Book) mayHaveForeignExecution(order *Order) bool {
	identity := b.buildIdentity(order)
	return len(b.Unread) > 0 || slices.ContainsFunc(b.Foreign, func(entry *ForeignEntry) bool {
		return entry.IsWithheld || slices.ContainsFunc(entry.Parts, identity.hasKey)
	})
}
