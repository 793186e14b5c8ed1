package system

import (
	"math"
	"slices"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// slotPeak is a block whose slot no later block has reached. While slots ascend, only the last block is one.
type slotPeak struct{ height, slot uint64 }

func (p slotPeak) Append(buffer []byte) []byte { return appendUvarints(buffer, p.height, p.slot) }

func readSlotPeaks(reader *wire.Reader) []slotPeak {
	return wire.ReadList(reader, math.MaxInt, func(reader *wire.Reader) slotPeak { return slotPeak{reader.Uvarint(), reader.Uvarint()} })
}

// recordParent notes the slot of the block before the edited one.
func (e *Editor) recordParent(slot uint64) {
	if !e.isFormat1() {
		copy(e.next.recentSlots[1:], e.next.recentSlots[:])
		e.next.recentSlots[0] = slot
	}
	if e.protocol.Format < chain.Format4 {
		return
	}
	peaks := e.next.slotPeaks
	if len(peaks) == 0 {
		e.next.upgradeSlot = slot
	}
	higher := slices.DeleteFunc(slices.Clone(peaks), func(peak slotPeak) bool { return peak.slot <= slot })
	e.next.slotPeaks = slices.Concat(higher, []slotPeak{{e.height - 1, slot}})
}

// GetExpirySlot returns the first slot in which contents must not take effect, or math.MaxUint64.
func (e *Editor) GetExpirySlot(contents *ledger.UnsignedTransaction) uint64 {
	switch {
	case contents.ExpirySlot != 0:
		return contents.ExpirySlot
	case contents.Kind.CountSigners() == ledger.ApproverQuorum && e.next.defaultExpirySlot != 0:
		return e.next.defaultExpirySlot
	}
	return math.MaxUint64
}

// IsExpired reports whether the parent, or any block from the KnownHeight of contents on, has reached its expiry.
// So a step back in time revives no proposal.
func (e *Editor) IsExpired(contents *ledger.UnsignedTransaction) bool {
	expirySlot := e.GetExpirySlot(contents)
	if e.protocol.Format < chain.Format4 {
		slots := e.next.recentSlots
		slices.Sort(slots[:])
		return expirySlot != math.MaxUint64 && slots[len(slots)/2] >= expirySlot
	}
	return e.GetParentSlot() >= expirySlot || slices.ContainsFunc(e.next.slotPeaks, func(peak slotPeak) bool {
		return peak.height >= contents.KnownHeight && peak.slot >= expirySlot
	})
}
