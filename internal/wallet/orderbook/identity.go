package orderbook

import (
	"bytes"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
)

// This file finds what other copies have executed under an order's key.

// orderIdentity recognises the parts that other copies have signed for an order, as the ledger does.
type orderIdentity struct {
	order *Order
	// seeds holds the order's, and the one that a copy without its earlier orders derives.
	seeds        [][]byte
	tags         map[string]bool
	fingerprints []ledger.Fingerprint
	// id is that of a payment of one row under the order's key.
	id []byte
	// rowIndexes holds the lowest index of each row in the order.
	rowIndexes map[ledger.Output]int
}

func (b *Book) buildIdentity(order *Order) orderIdentity {
	seed := b.deriveSeed(order.Key, 0)
	identity := orderIdentity{order, [][]byte{order.Seed, seed}, map[string]bool{}, order.ListFingerprints(), order.ID, map[ledger.Output]int{}}
	for index, output := range slices.Backward(order.ListOutputs(0, len(order.Rows))) {
		identity.rowIndexes[output] = index
	}
	if len(order.ID) == 0 {
		identity.id = deriveOrderID(order.Key, seed)
	}
	for _, span := range order.listParts() {
		for _, seed := range identity.seeds {
			tag := computeTag(seed, span)
			identity.tags[string(tag[:])] = true
		}
	}
	return identity
}

// hasTag reports whether part has the tag of the order's key for firstRow.
func (i orderIdentity) hasTag(part ForeignPart, firstRow int) bool {
	return slices.ContainsFunc(i.seeds, func(seed []byte) bool {
		tag := computeTag(seed, Span{FirstRow: firstRow})
		return bytes.Equal(part.Tag, tag[:])
	})
}

// hasTagOfFirstRow reports whether part has the tag of the order's key for the index that its first row has in the
// order. A resolved list's parts start after any held row.
func (i orderIdentity) hasTagOfFirstRow(part ForeignPart) bool {
	index, found := i.rowIndexes[part.Rows[0]]
	return found && len(part.ID) == 0 && i.hasTag(part, index)
}

// isFirstPart reports whether part has the first row of a payment under the order's key, whatever its rows.
func (i orderIdentity) isFirstPart(part ForeignPart) bool {
	if len(part.ID) > 0 {
		return bytes.Equal(part.ID, i.id)
	}
	return i.hasTag(part, 0)
}

// mayBeFirstUse reports whether part is of the order's key, by the tests that suit the first part to execute.
func (i orderIdentity) mayBeFirstUse(part ForeignPart) bool {
	spans := i.order.listParts()
	secondSpan := spans[min(1, len(spans)-1)] // Version 0.3.0 can execute it without the first.
	return i.isFirstPart(part) || i.findPart(part) >= 0 || i.hasTagOfFirstRow(part) ||
		len(part.ID) == 0 && i.hasTag(part, secondSpan.FirstRow)
}

// hasKey reports whether part was signed for the order's key, whatever its rows.
func (i orderIdentity) hasKey(part ForeignPart) bool {
	if len(part.ID) > 0 && len(i.order.ID) > 0 {
		return bytes.Equal(part.ID, i.order.ID)
	}
	return i.tags[string(part.Tag)] || i.hasTagOfFirstRow(part)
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

// hasWithheldFirstPart reports whether a withheld entry is the first part of order. Signing is deterministic, so the Book
// reproduces its ID if the other copy had the same rows and account key, and knew all but ledger.WindowSize earlier entries.
func (b *Book) hasWithheldFirstPart(order *Order) bool {
	laterParts := hashFingerprints(order.ListFingerprints()[1:])
	isFirstPart := func(entry *ForeignEntry, check ledger.Check, knownCount uint64) bool {
		contents := order.newContents(b.Number, entry.Sequence)
		addPart(&contents, order, order.listParts()[0])
		contents.Check, contents.KnownCount = check, uint8(knownCount)
		var commitment []byte
		if check == ledger.CheckListStart {
			commitment = laterParts
		}
		signed, _ := b.signContents(&contents, commitment)
		return signed.ComputeID() == entry.transactionID
	}
	for _, entry := range b.Foreign {
		if !entry.IsWithheld {
			continue
		}
		if isFirstPart(entry, ledger.CheckNone, 0) { // Version 0.3.0 signs a caller's key without a check.
			return true
		}
		for unknownCount := range min(entry.Index, ledger.WindowSize) + 1 {
			if isFirstPart(entry, order.getCheck(), entry.Index-unknownCount) {
				return true
			}
		}
	}
	return false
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
// ledger may no longer give it. With isPaidOnly it omits the outcomes that paid nothing.
func (b *Book) adoptForeignOutcomes(order *Order, isPaidOnly bool) {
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
		if outcome, found := outcomes[index]; found && order.Rows[index].Status == StatusQueued && (!isPaidOnly || isPaid(outcome)) {
			order.Rows[index].setOutcome(outcome)
		}
	}
}

// hasUsableTag reports whether part has a tag that the Book's key can derive.
func (b *Book) hasUsableTag(entry *ForeignEntry, part ForeignPart) bool {
	return len(part.Tag) > 0 && entry.Index >= b.KeyStart
}

// mayRepeatOwnMoney reports whether an entry of Foreign may have paid rows of order, a payout, from the account's own
// money, which the ledger does not count as the payout's. A part that may be of the order's key counts even if it was
// rejected, since its retry has another key. A single payment of another amount is no row of a new list of several.
func (b *Book) mayRepeatOwnMoney(order *Order) bool {
	identity, recipients := b.buildIdentity(order), order.mapRecipients()
	countsAnyAmount := order.isAmendment() || len(order.Rows) == 1
	mayRepeat := func(entry *ForeignEntry, part ForeignPart) bool {
		for index, row := range part.Rows {
			_, isEqual := identity.rowIndexes[row]
			isComparable := isEqual || recipients[row.Recipient] && (countsAnyAmount || len(part.Rows) > 1 || part.IsListPart)
			if isComparable && (order.isNewPayoutList() && isPaid(part.Outcomes[index]) || !order.IsKeyNew && !b.hasUsableTag(entry, part)) {
				return true
			}
		}
		return identity.isFirstPart(part) || identity.hasTagOfFirstRow(part)
	}
	return slices.ContainsFunc(b.Foreign, func(entry *ForeignEntry) bool {
		return len(entry.Parts) == 0 ||
			slices.ContainsFunc(entry.Parts, func(part ForeignPart) bool { return !part.IsPayout && mayRepeat(entry, part) })
	})
}

// mayHaveForeignExecution reports whether an entry before Base may have executed a part of order.
func (b *Book) mayHaveForeignExecution(order *Order) bool {
	identity := b.buildIdentity(order)
	return len(b.Unread) > 0 || slices.ContainsFunc(b.Foreign, func(entry *ForeignEntry) bool {
		return entry.IsWithheld || slices.ContainsFunc(entry.Parts, identity.hasKey)
	})
}
