package system

import (
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// This file holds the rules by which an issue or a redemption repeats an earlier one.

// NewSupplyTransfer returns the effect of a confirmed issue or redemption of output.
func NewSupplyTransfer(kind ledger.Kind, output ledger.Output) Transfer {
	if kind == ledger.KindRedeem {
		return Transfer{output.Recipient, -int64(output.Amount)}
	}
	return Transfer{output.Recipient, int64(output.Amount)}
}

// FindEqualRecord returns the latest record of log that has kind and transfer, or nil. It skips those that reference,
// which may be zero, shows to be of another claim.
func FindEqualRecord(log []Record, kind ledger.Kind, transfer Transfer, reference ledger.Reference) *Record {
	for index := range slices.Backward(log) {
		record := &log[index]
		if record.Kind == kind && (Transfer{record.Account, record.Change}) == transfer && !reference.IsComparable(ledger.Reference(record.Payout)) {
			return record
		}
	}
	return nil
}

// MayFollow reports whether the block of r may have slot or a later one, given the latest saved block. r.Slot is only
// a lower bound, which a halt makes far too low. The upper bound counts one slot for each later block.
func (r *Record) MayFollow(slot, latestHeight, latestSlot uint64) bool {
	if r.Height > latestHeight || r.Slot >= slot {
		return true
	}
	return latestSlot >= slot && latestSlot-slot >= latestHeight-r.Height
}

// IsRepeatedBy reports whether r certainly rejects an equal transaction with knownHeight and repeatSlot, given the
// latest block.
func (r *Record) IsRepeatedBy(knownHeight, repeatSlot, latestHeight, latestSlot uint64) bool {
	if knownHeight == 0 {
		return r.Slot >= repeatSlot
	}
	return r.Height > knownHeight || repeatSlot != 0 && r.MayFollow(repeatSlot, latestHeight, latestSlot)
}

// IsUnacknowledged reports whether the record of an equal issue or redemption rejects contents.
func (e *Editor) IsUnacknowledged(record *Record, contents *ledger.UnsignedTransaction) bool {
	switch {
	case e.protocol.Format == chain.Format3:
		// A proposal of an earlier format has no RepeatSlot, and was signed before every record that has a transfer.
		return record.MayFollow(contents.RepeatSlot, e.height-1, e.GetParentSlot())
	case contents.KnownHeight != 0:
		return record.IsRepeatedBy(contents.KnownHeight, contents.RepeatSlot, e.height-1, e.GetParentSlot())
	}
	// A proposal of format 3 keeps the result that it had before the restart block, which repeats its parent's slot.
	upgradeHeight := e.protocol.GetFirstHeight(chain.Format4)
	return record.Height >= upgradeHeight || record.MayFollow(contents.RepeatSlot, upgradeHeight-2, e.next.upgradeSlot)
}

// MayRepeatFormat2 reports whether contents, an issue or a redemption, may repeat an equal one of
// format 1 or 2. Those records have no amount, and in format 1 no kind. log is the office log.
func MayRepeatFormat2(contents *ledger.UnsignedTransaction, log []Record) bool {
	// Only format 3 signs an issue with a RepeatSlot. That of a redemption cannot be compared with records without a slot.
	isLater := contents.KnownHeight != 0 || contents.Kind == ledger.KindIssue && contents.RepeatSlot != 0
	return !isLater && slices.ContainsFunc(log, func(record Record) bool {
		return !record.HasOutcomes() || record.Kind == contents.Kind && record.Slot == 0 && record.Outcomes.HasConfirmedRow()
	})
}

// GetParentSlot returns the slot of the previous block.
func (e *Editor) GetParentSlot() uint64 { return e.next.recentSlots[0] }
