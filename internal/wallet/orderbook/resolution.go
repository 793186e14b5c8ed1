package orderbook

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// The history does not show which list a foreign payment belongs to: tags depend on the account's key, the order's key
// and the positions of the rows. So a resolved list pays no account that another copy has ever paid (holdPaidAccounts).
// Order.PaysAllAccounts lifts that rule, except for the payments since the first use of its key (adoptForeignRows). For
// a retry or correction it lifts it only for the payments that are known to precede its list (findListStart).

// holdPaidAccounts holds each queued row whose account a foreign entry from firstIndex on has paid, or may have.
// A payout ignores the parts of payouts, which the ledger checks.
func (b *Book) holdPaidAccounts(order *Order, firstIndex uint64) {
	isAccountPaid, hasUnknownEntry := map[uint32]bool{}, b.CountUnread(firstIndex, b.ForeignEnd) > 0
	for _, entry := range b.Foreign {
		if entry.Index < firstIndex {
			continue
		}
		hasUnknownEntry = hasUnknownEntry || len(entry.Parts) == 0
		for _, part := range entry.Parts {
			if part.IsPayout && len(order.PayoutID) > 0 {
				continue
			}
			for index, row := range part.Rows {
				if outcome := part.Outcomes[index]; isPaid(outcome) || outcome == ledger.OutcomePaidOtherAmount {
					isAccountPaid[row.Recipient] = true
				}
			}
		}
	}
	for index := range order.Rows {
		if row := &order.Rows[index]; row.Status == StatusQueued && (hasUnknownEntry || isAccountPaid[row.Recipient]) {
			row.Status = StatusHeld
		}
	}
}

// findListStart returns the index of the first entry of the list that order amends, or 0 if that is unknown. Another copy
// may have paid the list under another key, and then amended it. Its start is known only if the list's rows exclude that.
func (b *Book) findListStart(order *Order) uint64 {
	list := b.config.FindOrder(order.List.Key)
	lacksOutcome := func(row Row) bool { return !row.Status.IsFinal() || row.Status == StatusDismissed }
	if list == nil || slices.ContainsFunc(list.Rows, lacksOutcome) {
		return 0
	}
	// A file that pays nobody is not held, although another copy may have had the same rows rejected.
	if list.IsFirstExecution() && list.List != nil && !list.HasRow(StatusConfirmed) && !list.PaysAllAccounts {
		return 0
	}
	// An unread or withheld entry may be the start of another copy.
	if !list.IsFirstExecution() && (len(b.Unread) > 0 || b.hasWithheldEntry()) {
		return 0
	}
	// A list that took every outcome from foreign entries has FinalAt, but no ExecutionIndex.
	hasOwnEntry := slices.ContainsFunc(list.Rows, func(row Row) bool { return row.TransactionID != "" })
	firstIndex, _ := b.findFirstUse(b.buildIdentity(list), hasOwnEntry)
	if list.IsFirstExecution() {
		return min(firstIndex, b.findEarlierAttempt(list))
	}
	return firstIndex
}

// findEarlierAttempt returns the lowest index of a foreign part that has accounts of list and paid none of them, or
// math.MaxUint64. It may be this list under another key, which that copy has then amended. No decision of the user excludes
// that: PaysAllAccounts and IsRepeat only say that a part which did pay an account of list is of another week.
func (b *Book) findEarlierAttempt(list *Order) uint64 {
	firstIndex, recipients := uint64(math.MaxUint64), list.mapRecipients()
	if list.List == nil {
		return firstIndex
	}
	for _, entry := range b.Foreign {
		for _, part := range entry.Parts {
			hasRecipient, hasPaidRecipient := false, false
			for index, row := range part.Rows {
				if recipients[row.Recipient] {
					hasRecipient, hasPaidRecipient = true, hasPaidRecipient || isPaid(part.Outcomes[index])
				}
			}
			if hasRecipient && !hasPaidRecipient {
				firstIndex = min(firstIndex, entry.Index)
			}
		}
	}
	return firstIndex
}

func (b *Book) hasWithheldEntry() bool {
	return slices.ContainsFunc(b.Foreign, func(entry *ForeignEntry) bool { return entry.IsWithheld })
}

// adoptForeignRows finishes one queued row for each row that listPartsSinceStart has paid: an equal one, or in a list
// one with its account. The row is confirmed if it is equal and proven to be of the order's key, and otherwise dismissed.
// A payout takes only the confirmations of parts without a payout.
func (b *Book) adoptForeignRows(order *Order) {
	isPayout := len(order.PayoutID) > 0
	if isPayout && (!order.skipsRowsOfKey() || !b.mayRepeatOwnMoney(order)) {
		return
	}
	parts, outputs := b.listPartsSinceStart(order), order.ListOutputs(0, len(order.Rows))
	parts = slices.DeleteFunc(parts, func(part ForeignPart) bool { return isPayout && part.IsPayout })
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
		if row.Status != StatusQueued || paidCounts[output] <= 0 || isPayout && provenCounts[output] <= 0 {
			continue
		}
		if row.Status = StatusDismissed; provenCounts[output] > 0 {
			row.setOutcome(ledger.OutcomePaidBefore)
		}
		paidCounts[output]--
		provenCounts[output]--
	}
	if isPayout || len(order.Rows) == 1 { // The user has decided on the amount of a single row.
		return
	}
	dismissOtherAmounts(order, paidCounts)
	if b.hasWithheldEntry() && (len(parts) > 0 || !order.FinalAt.IsZero() || order.PaysAllAccounts && b.hasWithheldFirstPart(order)) {
		b.changeRows(order, StatusQueued, StatusHeld) // The key is used, and that entry may be of it.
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

// listPartsSinceStart returns the foreign parts that were signed or executed since the first use of the order's key, by
// this Book or another, in the order of their signing. Single payments whose ID differs from the order's are omitted.
func (b *Book) listPartsSinceStart(order *Order) (parts []ForeignPart) {
	identity := b.buildIdentity(order)
	firstIndex, isUsed := b.findFirstUse(identity, !order.FinalAt.IsZero())
	if !isUsed {
		return nil
	}
	bySequence, followsKey := func(a, b *ForeignEntry) int { return cmp.Compare(a.Sequence, b.Sequence) }, false
	for _, entry := range slices.SortedFunc(slices.Values(b.Foreign), bySequence) {
		for _, part := range entry.Parts {
			followsKey = followsKey || identity.mayBeFirstUse(part)
			hasOtherID := len(part.ID) > 0 && len(order.ID) > 0 && !bytes.Equal(part.ID, order.ID)
			if (followsKey || entry.Index >= firstIndex) && !hasOtherID {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

// findFirstUse returns the index of the first entry with the identity's key, by this Book or another, or 0 and false.
// hasOwnEntry says that the order's ExecutionIndex is set.
func (b *Book) findFirstUse(identity orderIdentity, hasOwnEntry bool) (firstIndex uint64, isUsed bool) {
	firstIndex, isUsed = identity.order.ExecutionIndex, hasOwnEntry
	for _, entry := range b.Foreign {
		if (!isUsed || entry.Index < firstIndex) && slices.ContainsFunc(entry.Parts, identity.mayBeFirstUse) {
			firstIndex, isUsed = entry.Index, true
		}
	}
	if !isUsed {
		return 0, false
	}
	return min(firstIndex, b.findFirstOfAdjacentParts(identity)), true
}

// findFirstOfAdjacentParts returns the lowest entry index among the key's foreign parts that cover its file without a
// gap from row 0 on, or math.MaxUint64. Their tags do not depend on the order's rows, and a resolved list pays them in
// any sequence. Of parts with equal tags it takes the latest, so that a match by chance with an older list is ignored.
func (b *Book) findFirstOfAdjacentParts(identity orderIdentity) uint64 {
	type partLocation struct {
		entryIndex uint64
		rowCount   int
	}
	locations, firstIndex := map[string]partLocation{}, uint64(math.MaxUint64)
	for _, entry := range b.Foreign {
		for _, part := range entry.Parts {
			if len(part.ID) == 0 && entry.Index >= locations[string(part.Tag)].entryIndex {
				locations[string(part.Tag)] = partLocation{entry.Index, len(part.Rows)}
			}
		}
	}
	for _, seed := range identity.seeds {
		for firstRow := 0; ; {
			tag := computeTag(seed, Span{FirstRow: firstRow})
			location := locations[string(tag[:])]
			if location.rowCount == 0 {
				break
			}
			firstIndex, firstRow = min(firstIndex, location.entryIndex), firstRow+location.rowCount
		}
	}
	return firstIndex
}

// findPartsOfKey reports for each part whether it is of the order's key. It tries three first rows, so that a match by
// chance does not become likelier with the length of a list: 0, the end of the previous such part, and the one that
// gives the part's first known row its index in the order.
func (b *Book) findPartsOfKey(order *Order, parts []ForeignPart) []bool {
	identity, isOfKey, nextRow := b.buildIdentity(order), make([]bool, len(parts)), 0
	for partIndex, part := range parts {
		if len(part.ID) > 0 {
			isOfKey[partIndex] = identity.isFirstPart(part)
			continue
		}
		firstRows := []int{0, nextRow}
		for offset, row := range part.Rows {
			if index, found := identity.rowIndexes[row]; found {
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
