// Package orderbook is the wallet's state machine. It turns orders into signed transactions, and proofs into outcomes.
// It has no I/O, lock, clock or goroutine.
//
//	AddOrder ──> queued ──SignQueued, SignCode──> sent ──ApplyProof──> confirmed, rejected or cancelled
//	               ^  └──> held ──ResolveHeld──┐    │
//	               └───────────────────────────┴────┘ another transaction took the sequence number
//
// A Book never asks whether it is a copy. These rules make every copy safe (journal/order-tags.md):
//
//  1. Each part of an order has a tag that every copy derives alike, and the ledger executes it at most once.
//  2. A row becomes final only by the ledger's outcome for its part. A cancellation is such an outcome.
//  3. An order is signed, any number of times, only with sequence numbers up to its limit. The ledger then still has
//     the record of any earlier execution (ledger.OrderSpan).
//  4. The limit rises only while every entry of the sent history, from 64 before the order on, is the Book's own.
//     Otherwise an order that reaches its limit is held.
//  5. Every part of a list signs the length of Base, and the ledger refuses it after a conflicting entry that is newer.
//     The other parts of an order with NeedsStart wait for the first one's outcome (journal/list-starts.md). A single
//     payment has an ID instead, under which the ledger pays one row (journal/bug-copies-pay-twice.md).
//  6. An order that another copy may have entered is first compared with every foreign entry, and is held unless it is
//     new or the ledger would recognise it (comparison.go).
//
// The caller stores TakeChanges before it sends or shows anything that they hold.
package orderbook

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// Config holds what a Book needs of its wallet.
type Config struct {
	ChainID chain.Hash
	Key     ed25519.PrivateKey
	// IsKeyGenerated says that Key had signed nothing when the wallet was created.
	IsKeyGenerated bool
	// IsOwn, if not nil, reports whether an unread entry is a transaction of one of the wallet's final orders.
	IsOwn func(entry *ledger.SentEntry) bool
	// FindOrder returns the wallet's open or final order with key, or nil.
	FindOrder func(key string) *Order
	// Outbox receives the transactions that this phone sends, in outbox.OwnGroup.
	Outbox *outbox.Outbox
	// EncodeCode returns the text form of a transaction that another phone is to send.
	EncodeCode func(signed ledger.Transaction, opening ledger.NonceOpening, saleID string) string
}

// Account is the stored view of the account's sent history.
type Account struct {
	Number uint32 `json:"number"`
	// Synchronized is false until a restored wallet has learned Number and Base.
	Synchronized bool `json:"synchronized"`
	// Base is the position up to which every entry is known to be the Book's own, or to be foreign.
	Base ledger.Checkpoint `json:"base"`
	// BaseSequenceEnd is at most 1 + the highest sequence number before Base.
	BaseSequenceEnd uint64 `json:"base_sequence_end,omitempty"`
	// Settled holds the Book's own entries after Base.
	Settled []SettledEntry `json:"settled,omitempty"`
	// ProvenCount is the greatest length of the sent history in any proof.
	ProvenCount  uint64 `json:"proven_count,omitempty"`
	NextSequence uint64 `json:"next_sequence,omitempty"`
	// ProvenHeight is at least the height of each of the ProvenCount entries, or 0 if it is unknown.
	ProvenHeight uint64 `json:"proven_height,omitempty"`
	// NeedsCheck keeps orders with needsCheck from being signed until a new proof has accounted for every entry.
	NeedsCheck bool `json:"needs_check,omitempty"`
	// FirstUnchecked exempts the orders with a lower Number from NeedsCheck, so later orders cannot starve them.
	FirstUnchecked uint64 `json:"first_unchecked,omitempty"`
	// ForeignEnd is the length of the sent history when it was last found to have new entries of another copy.
	ForeignEnd uint64 `json:"foreign_end,omitempty"`
	// Unread holds the foreign entries before Base that the Book has not read, in ascending order.
	Unread []IndexRange `json:"unread_ranges,omitempty"`
	// Cursor is the end of the next page to read, or zero if a statement must come first. Its height is an exit's hint.
	// If that is false, the caller returns to PreviousCursor.
	Cursor         ledger.Checkpoint `json:"cursor,omitzero"`
	PreviousCursor ledger.Checkpoint `json:"previous_cursor,omitzero"`
	// PublicKey has signed the entries from index KeyStart on. Earlier ones may have the tags of another key.
	PublicKey []byte `json:"public_key,omitempty"`
	KeyStart  uint64 `json:"key_start,omitempty"`
	// ReplacedEnd is the number of entries that precede a replacement of the account's key, or may if an earlier
	// release stored the account.
	ReplacedEnd uint64 `json:"replaced_end,omitempty"`
	// RerunHeight is the first block whose entries an order with MayBeRerun waits for. The caller advances it.
	RerunHeight uint64 `json:"rerun_height,omitempty"`
	// OnlineCount is the clock of Order.LeavesAt, in slots of online time. The caller advances it.
	OnlineCount uint64 `json:"online_count,omitempty"`
}

// SettledEntry is an opaque entry of the sent history, at Index.
type SettledEntry struct {
	Index    uint64     `json:"index"`
	Sequence uint64     `json:"sequence"`
	Digest   chain.Hash `json:"digest"`
}

// Changes is what a Book has changed since the last TakeChanges.
type Changes struct {
	Orders []*Order
	// Transactions is keyed by sequence number. A nil value means that the transaction is finished.
	Transactions map[uint64]*Transaction
	Foreign      []*ForeignEntry
}

// Book holds one account's open orders. The caller may read its fields, and stores Account after ApplyProof.
type Book struct {
	Account
	Orders       []*Order       // open, by number
	Transactions []*Transaction // by sequence number
	Foreign      []*ForeignEntry

	config  Config
	changes Changes
	// fingerprints holds those of every order that the wallet has had.
	fingerprints map[ledger.Fingerprint]struct{}
	// firstUnexplainedPacket is the first one that awaitsExplanation affects. An own entry can be unexplained, and a
	// reply must not change the next packet.
	firstUnexplainedPacket uint64
	// refused holds the open lists that the ledger has refused in this session.
	refused []refusedList
	// baseCount is Base.Count for a list start, which must not show whether the previous packet had a reply.
	baseCount outbox.Lagged[uint64]
}

// Load returns the Book with the stored open orders and transactions, and resumes sending those.
func Load(
	config Config, account Account, orders []*Order, transactions []*Transaction, foreign []*ForeignEntry,
) (*Book, error) {
	book := &Book{Account: account, Orders: orders, Transactions: transactions, Foreign: foreign, config: config}
	book.baseCount.Set(account.Base.Count, 0)
	for index, transaction := range transactions {
		err := book.checkTransaction(transaction)
		if index > 0 && transaction.Sequence <= transactions[index-1].Sequence {
			err = errors.New("its sequence number is out of order")
		}
		if err != nil {
			return nil, fmt.Errorf("transaction %d: %w", transaction.Sequence, err)
		}
		book.NextSequence = max(book.NextSequence, transaction.Sequence+1)
	}
	for _, order := range orders {
		order.isLoaded = true
		if len(order.Seed) == 0 {
			book.MarkChanged(order)
			book.assignSeed(order)
		} else if order.needsID() {
			book.MarkChanged(order)
			order.ID = deriveOrderID(order.Key, order.Seed)
		}
		book.AddFingerprints(order.ListFingerprints())
	}
	for _, transaction := range transactions {
		book.resumeTransaction(transaction)
	}
	book.loadForeign()
	book.holdExpired()
	return book, nil
}

// AddFingerprints registers those of a final order, so that no new order gets one of them.
func (b *Book) AddFingerprints(fingerprints []ledger.Fingerprint) {
	if b.fingerprints == nil {
		b.fingerprints = make(map[ledger.Fingerprint]struct{})
	}
	for _, fingerprint := range fingerprints {
		b.fingerprints[fingerprint] = struct{}{}
	}
}

// AddOrder queues the rows of order, whose Number must exceed every earlier one.
func (b *Book) AddOrder(order *Order) {
	b.assignSeed(order)
	b.AddFingerprints(order.ListFingerprints())
	b.Orders = append(b.Orders, order)
	b.MarkChanged(order)
	b.startLimit(order)
	b.RequireCheck(order)
	b.requireComparison(order)
	b.holdIfExpired(order)
}

// RequireCheck makes order wait for a new proof if it has needsCheck.
func (b *Book) RequireCheck(order *Order) {
	if order.needsCheck() && (!b.NeedsCheck || order.Number < b.FirstUnchecked) {
		b.NeedsCheck, b.FirstUnchecked = true, order.Number
	}
}

// Cancel makes the ledger record the open rows of order as cancelled, unless it executes them first.
func (b *Book) Cancel(order *Order) {
	b.MarkChanged(order)
	order.CancelRequested = true
	if order.needsWholeHistory() && order.ComparisonEnd > 0 { // The reading can take hours, so the list is held again.
		b.compareOrder(order)
		b.holdIfExpired(order)
	}
	for _, transaction := range b.ListTransactions(order) {
		b.replaceTransaction(transaction)
		b.sendTransaction(transaction)
	}
}

// SendDirectly makes this phone send order, without a delay.
func (b *Book) SendDirectly(order *Order) {
	wasSent := order.IsSentByPhone()
	b.MarkChanged(order)
	order.IsSentDirectly, order.LeavesAt = true, 0
	if !wasSent {
		for _, transaction := range b.ListTransactions(order) {
			b.sendTransaction(transaction)
		}
	}
}

// Decision is the user's choice for held rows.
type Decision int

// The values of Decision.
const (
	DecisionDismiss Decision = iota
	// DecisionPay leaves those rows of a list held whose account another copy has paid.
	DecisionPay
	DecisionPayAll
)

// ResolveHeld dismisses the held rows of order, or queues them for a comparison (resolution.go). It requires
// order.IsHeld, because the new limit would also cover the other open rows.
func (b *Book) ResolveHeld(order *Order, decision Decision) {
	if decision == DecisionDismiss {
		b.changeRows(order, StatusHeld, StatusDismissed)
		return
	}
	b.changeRows(order, StatusHeld, StatusQueued)
	// A new start makes the ledger check these rows and another copy's unfinished list against each other.
	order.NeedsStart = order.NeedsStart || order.getCheckOfRows() == ledger.CheckRecipients
	order.CancelRequested, order.IsUntagged = false, false
	order.IsForced = len(order.ID) > 0 && (order.HasConflict || b.hasForeignConflict(order))
	order.IsResolved, order.HasSeenForeign, order.ComparisonEnd = true, true, b.ForeignEnd
	order.PaysAllAccounts = decision == DecisionPayAll
	b.resetLimit(order)
	b.RequireCheck(order)
	if len(order.Rows) == 1 && !order.isResolvedList() && !order.skipsRowsOfKey() {
		b.compareOrder(order) // The user has decided on this very row.
	}
	b.holdExpired()
}

func (b *Book) changeRows(order *Order, from, to Status) {
	for index := range order.Rows {
		if row := &order.Rows[index]; row.Status == from {
			b.MarkChanged(order)
			row.Status = to
		}
	}
}

// MarkChanged adds order to the Changes. It must precede the change.
func (b *Book) MarkChanged(order *Order) {
	if order.stored == nil {
		stored := *order
		stored.Rows = slices.Clone(order.Rows)
		order.stored, b.changes.Orders = &stored, append(b.changes.Orders, order)
	}
}

func (b *Book) markTransaction(sequence uint64, transaction *Transaction) {
	if b.changes.Transactions == nil {
		b.changes.Transactions = make(map[uint64]*Transaction)
	}
	b.changes.Transactions[sequence] = transaction
}

// HasUnstoredTransactions reports whether the outbox may hold a transaction that is not stored.
func (b *Book) HasUnstoredTransactions() bool { return len(b.changes.Transactions) > 0 }

// TakeChanges removes the final orders from the Book. Once the changes are stored, call MarkStored on each order.
func (b *Book) TakeChanges() Changes {
	changes := b.changes
	b.changes = Changes{}
	for _, order := range changes.Orders {
		order.Status = order.summarizeRows()
	}
	if slices.ContainsFunc(changes.Orders, (*Order).IsFinal) {
		b.Orders = slices.DeleteFunc(b.Orders, (*Order).IsFinal)
		b.refused = slices.DeleteFunc(b.refused, func(list refusedList) bool { return list.order.IsFinal() })
	}
	return changes
}

func (b *Book) findOrder(number uint64) *Order {
	index, found := slices.BinarySearchFunc(b.Orders, number, func(order *Order, number uint64) int {
		return cmp.Compare(order.Number, number)
	})
	if !found {
		return nil
	}
	return b.Orders[index]
}
