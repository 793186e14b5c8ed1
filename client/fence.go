package client

import (
	"crypto/rand"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// The history shows only what has executed. Another copy of the wallet may also have left a transaction in flight, or
// a code that nobody has carried yet. So before a copied or restored wallet sends its first payment, it sends a fence:
// a cancel whose sequence number moves the ledger's window past all of those. The history up to the fence is then
// everything that the other copy can ever have paid, until that copy has read the history itself.

// fenceDistance, less the window, exceeds the number of codes that a wallet plausibly signs while none of them
// executes. A greater one would lengthen the account's sequence numbers in every block.
const fenceDistance = 8 * ledger.WindowSize

// fenceRecord is a signed fence without a proven outcome.
type fenceRecord struct {
	Sequence uint64             `json:"sequence"`
	Signed   ledger.Transaction `json:"signed"`
}

func (f *fenceRecord) buildItem() outbox.Item { return outbox.Item{ID: f.Sequence, Data: f.Signed} }

// canSignCode is false while the history is unread or a fence is unproven. A code after a fence that never executes would
// be beyond the next copy's fence too, because that copy derives the same sequence number from the same history.
func (w *wallet) canSignCode() bool { return !w.isHistoryUnread() && w.account.Fence == nil }

// signFence returns no item if the fence exceeds freeBytes. Its nonce is random, so that the wallet never takes
// the fence of another copy for its own.
func (w *wallet) signFence(freeBytes int) []outbox.Item {
	account := &w.account
	contents := w.newCancel(max(account.NextSequence, account.BaseSequenceEnd+fenceDistance))
	if contents.ComputeSize() > freeBytes {
		return nil
	}
	signed, _ := w.signUnsigned(contents, []byte(rand.Text()), nil)
	account.Fence, account.NextSequence = &fenceRecord{contents.Sequence, signed}, contents.Sequence+1
	w.stageAccount()
	return []outbox.Item{account.Fence.buildItem()}
}

// restoreFence resumes sending a loaded fence. It drops one of a replaced key, and one that was copied with the
// Store, because another copy may have signed after it.
func (w *wallet) restoreFence() {
	switch fence := w.account.Fence; {
	case fence == nil:
	case w.isCopy || !w.isSignedByCurrentKey(fence.Signed):
		w.account.Fence = nil
	default:
		w.outbox.Put(fence.buildItem())
	}
}

// settleFence follows an advance of the base over foreign. A fence that lost its sequence number is signed again.
func (w *wallet) settleFence(packet uint64, foreign []foreignEntry) {
	account := &w.account
	fence := account.Fence
	if fence == nil {
		return
	}
	hasExecuted := slices.ContainsFunc(foreign, func(entry foreignEntry) bool { return entry.ID == fence.Signed.ComputeID() })
	isTaken := slices.ContainsFunc(foreign, func(entry foreignEntry) bool { return entry.Sequence == fence.Sequence })
	if isTaken || fence.Sequence+ledger.WindowSize < account.BaseSequenceEnd {
		account.Fence, account.NeedsFence = nil, !hasExecuted
		w.outbox.Resolve(outbox.OwnGroup, fence.Sequence, packet)
	}
}
