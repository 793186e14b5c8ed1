package orderbook

import (
	"bytes"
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
// with other rows. A copy that did the same has signed the remaining spans, so those are looked up in turn.
func (b *Book) adoptForeignRows(order *Order) {
	var firstRows []int
	for isChanged := len(order.PayoutID) == 0; isChanged; {
		for _, span := range slices.Concat(order.listParts(), order.listQueuedSpans()) {
			firstRows = append(firstRows, span.FirstRow)
		}
		paidCounts := b.countRowsPaidUnderKey(order, firstRows)
		outputs := order.ListOutputs(0, len(order.Rows))
		for index, output := range outputs {
			if order.Rows[index].Outcome == ledger.OutcomePaidBefore {
				paidCounts[output]--
			}
		}
		isChanged = false
		for index, output := range outputs {
			if order.Rows[index].Status == StatusQueued && paidCounts[output] > 0 {
				order.Rows[index].setOutcome(ledger.OutcomePaidBefore)
				paidCounts[output], isChanged = paidCounts[output]-1, true
			}
		}
	}
}

// countRowsPaidUnderKey counts the paid rows of the foreign parts that have the order's tag for one of firstRows, or
// that follow such a part. It requires one for row 0, since among many 24-bit tags some would match by chance.
func (b *Book) countRowsPaidUnderKey(order *Order, firstRows []int) map[ledger.Output]int {
	partsByTag, counts := map[ledger.OrderTag][]ForeignPart{}, map[ledger.Output]int{}
	for _, entry := range b.Foreign {
		for _, part := range entry.Parts {
			isOtherOrder := len(part.ID) > 0 && len(order.ID) > 0 && !bytes.Equal(part.ID, order.ID)
			if len(part.Tag) == len(ledger.OrderTag{}) && !isOtherOrder {
				partsByTag[ledger.OrderTag(part.Tag)] = append(partsByTag[ledger.OrderTag(part.Tag)], part)
			}
		}
	}
	if len(partsByTag[order.getTag(Span{})]) == 0 {
		return counts
	}
	isCounted := map[ledger.Fingerprint]bool{}
	for pending := slices.Clone(firstRows); len(pending) > 0; pending = pending[1:] {
		for _, part := range partsByTag[order.getTag(Span{FirstRow: pending[0]})] {
			if isCounted[part.Fingerprint] {
				continue
			}
			isCounted[part.Fingerprint], pending = true, append(pending, pending[0]+len(part.Rows))
			for index, row := range part.Rows {
				if isPaid(part.Outcomes[index]) {
					counts[row]++
				}
			}
		}
	}
	return counts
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
