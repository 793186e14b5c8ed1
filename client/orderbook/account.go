package orderbook

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// A takeover starts this far above the account's highest sequence number. Its last number must still be open.
const (
	minTakeoverJump = 8 * ledger.WindowSize
	maxTakeoverJump = ledger.MaxSequenceJump - ledger.WindowSize - 1
)

// Account is the stored view of the account's sent history.
type Account struct {
	Number uint32 `json:"number"`
	// Synchronized is false until a restored wallet has learned Number and Base.
	Synchronized bool `json:"synchronized"`
	// Base is the end of the accounted prefix: each entry before it is the Book's own, or precedes UnknownEnd.
	Base ledger.Checkpoint `json:"base"`
	// BaseSequenceEnd is at most 1 + the highest sequence number before Base.
	BaseSequenceEnd uint64 `json:"base_sequence_end,omitempty"`
	// Settled holds the Book's own entries after Base.
	Settled []SettledEntry `json:"settled,omitempty"`
	// ProvenCount is the greatest length of the sent history in any proof.
	ProvenCount  uint64 `json:"proven_count,omitempty"`
	NextSequence uint64 `json:"next_sequence,omitempty"`

	// UnknownEnd is 1 + the index of the last entry that the Book did not sign, or 0. UnknownHeight is at least that
	// entry's height.
	UnknownEnd    uint64 `json:"unknown_end,omitempty"`
	UnknownHeight uint64 `json:"unknown_height,omitempty"`
	// ForgottenEnd is the least Order.Since for which the ledger may still execute a single payment.
	ForgottenEnd uint64 `json:"forgotten_end,omitempty"`
	// AreKeysNew is set by the caller once the user has confirmed that no key of another wallet will be reused.
	AreKeysNew bool `json:"keys_are_new,omitempty"`

	// TakeoverSequence is the first sequence number of a restored wallet, until one of its transactions has executed.
	TakeoverSequence uint64 `json:"takeover_sequence,omitempty"`
	// IsTakeoverRequested is set once the user has asked for the takeover, which no later session may delay.
	IsTakeoverRequested bool `json:"takeover_requested,omitempty"`
	// OwnSequenceEnd is 1 + the highest sequence number that has executed as the Book's own.
	OwnSequenceEnd uint64 `json:"own_sequence_end,omitempty"`
	// IsReplaced is set once another wallet has signed an entry that the Book does not tolerate, unless the account's
	// highest sequence number is the Book's own.
	IsReplaced bool `json:"replaced,omitempty"`
	// IsUpgrading is set in the account of an earlier release, until Base has reached a proof of format 5.
	IsUpgrading bool `json:"upgrading,omitempty"`

	// OnlineCount is the clock of Order.LeavesAt, in slots of online time. The caller advances it.
	OnlineCount uint64 `json:"online_count,omitempty"`
}

// SettledEntry is an opaque entry of the sent history, at Index.
type SettledEntry struct {
	Index    uint64     `json:"index"`
	Sequence uint64     `json:"sequence"`
	Digest   chain.Hash `json:"digest"`
}

// signingState holds all that signing reads of the proofs. A packet uses the one from before the reply to its predecessor.
type signingState struct {
	// sequenceLimit is the first number that must not pay, or 0 before the first proof.
	sequenceLimit         uint64
	baseCount, unknownEnd uint64
	fundedTotal           uint64
	// isActive reports that the ledger remembers every entry after Base, as long as a number below sequenceLimit is open.
	isActive       bool
	isReplaced     bool
	hasUnexplained bool
	// hasOldTransaction reports a transaction of an earlier release without an outcome.
	hasOldTransaction bool
}

func (b *Book) getSigningState() signingState {
	state := signingState{
		baseCount: b.Base.Count, unknownEnd: b.UnknownEnd, isActive: !b.IsTakingOver() && !b.IsUpgrading, isReplaced: b.IsReplaced,
		hasUnexplained: b.countUnexplained() > 0, hasOldTransaction: slices.ContainsFunc(b.Transactions, (*Transaction).isOld),
		fundedTotal: b.fundedTotal,
	}
	if b.Synchronized {
		state.sequenceLimit = max(b.BaseSequenceEnd, b.TakeoverSequence) + ledger.WindowSize
	}
	return state
}

// getSince returns ledger.UnsignedTransaction.Since and HasSince for order.
func (s signingState) getSince(order *Order) (since uint64, hasSince bool) {
	switch {
	case order.Since < s.unknownEnd:
		return order.Since, true
	case s.isActive:
		return 0, false
	}
	return s.baseCount, true
}

// countUnexplained returns the number of proven entries that are not yet known to be own or unknown.
func (b *Book) countUnexplained() int {
	return int(b.ProvenCount) - int(b.Base.Count) - len(b.Settled)
}

// HasUnexplained reports whether a proven entry is not yet known to be the Book's own or another wallet's.
func (b *Book) HasUnexplained() bool { return b.countUnexplained() > 0 }

// IsTakingOver reports whether the wallet is restored, and none of its transactions is known to have executed.
func (b *Book) IsTakingOver() bool {
	return !b.IsReplaced && (b.TakeoverSequence > 0 || !b.Synchronized && !b.config.IsKeyGenerated)
}

// IsStopped reports whether packet must not hold any transaction, because the wallet is replaced.
func (b *Book) IsStopped(packet uint64) bool { return b.state.Get(packet).isReplaced }

// Synchronize starts a restored wallet at the end of its account's history. isKeyUsed says that Config.Key is proven to
// have signed an entry. If that key was generated for this wallet, a copy or a restored wallet has the account.
func (b *Book) Synchronize(packet uint64, statement *ledger.Statement, isKeyUsed bool) {
	count := statement.Sent.Count
	b.Number, b.Synchronized = statement.Number, true
	b.Base, b.BaseSequenceEnd, b.NextSequence = statement.Sent, statement.Sequences.End, statement.Sequences.End
	b.UnknownEnd, b.UnknownHeight = count, statement.Sent.Height
	if b.config.IsKeyGenerated { // No transaction of the replaced key can execute, so nothing needs to be closed.
		b.ForgottenEnd, b.IsReplaced = count, isKeyUsed
	} else {
		var random [8]byte
		_, _ = rand.Read(random[:]) // Documented never to return an error.
		b.NextSequence += minTakeoverJump + binary.BigEndian.Uint64(random[:])%(maxTakeoverJump-minTakeoverJump+1)
		b.TakeoverSequence = b.NextSequence
	}
	for _, order := range b.Orders {
		// A copy of the store may have paid any order that was not entered just now.
		if !order.isLoaded && !order.IsOverdue {
			b.MarkChanged(order)
			order.Since = b.computeSince(order)
		}
	}
	b.state.Set(b.getSigningState(), packet)
}

// computeSince returns Order.Since for an order that is entered now.
func (b *Book) computeSince(order *Order) uint64 {
	saleHeight, isSale := readSaleHeight(order.Key)
	if order.IsKeyNew || isSale && saleHeight >= b.UnknownHeight {
		return b.Base.Count
	}
	return 0
}

// IsForgotten reports whether the ledger is known to answer order, a single payment, with ledger.OutcomeForgotten. It may
// remember a list of any age.
func (b *Book) IsForgotten(order *Order) bool {
	isOld := order.Since < b.ForgottenEnd || order.Since+2*ledger.RememberedCount <= b.Base.Count
	return !order.IsList && order.Since < b.UnknownEnd && isOld && order.HasRow(StatusQueued)
}

// AddTakeover queues the cancel that takes the account over if no payment does so first. The order need not be stored
// before it is signed.
func (b *Book) AddTakeover(number, leavesAt uint64) {
	order := &Order{Number: number, Status: StatusQueued, Rows: NewRows([]ledger.Output{{Amount: 1}}), LeavesAt: leavesAt}
	b.Orders = append(b.Orders, order)
}

// FindTakeover returns the result of AddTakeover while it is open, or nil.
func (b *Book) FindTakeover() *Order {
	if index := slices.IndexFunc(b.Orders, (*Order).IsTakeover); index >= 0 {
		return b.Orders[index]
	}
	return nil
}

// finishTakeover ends the result of AddTakeover once it has no purpose, unless it is signed. Any own entry has closed the old
// numbers, also while earlier entries are unexplained.
func (b *Book) finishTakeover() {
	if order := b.FindTakeover(); order != nil && (!b.IsTakingOver() || len(b.Settled) > 0) {
		b.changeRows(order, StatusQueued, StatusCancelled)
	}
}
