// Package orderbook is the wallet's state machine. It turns orders into signed transactions, and proofs into outcomes.
// It has no I/O, lock, clock or goroutine.
//
//	AddOrder ──> queued ──SignQueued, SignCode──> sent ──ApplyProof──> confirmed, rejected or cancelled
//	               ^                                │
//	               └────────────────────────────────┘ the transaction is proven void
//
// An account has one active wallet, and the ledger decides whether an order is paid (journal/one-active-wallet.md):
//
//	W1  An order has an ID that every copy derives alike. Only the ledger rejects or cancels a row.     order.go
//	W2  Rows are signed only with numbers less than ledger.WindowSize above the accounted prefix.       signing.go
//	W3  A foreign entry stops a wallet, unless it signed the highest used number.                       settlement.go
//	W4  A restored wallet signs far above the account's numbers, which closes those of the old one.     account.go
//	W5  If another wallet may have paid an order, the ledger must remember that wallet's entries.       account.go
//	W6  A wallet with unknown entries reads the recent ones before it pays what they may have paid.     history_reader.go
//	W7  A later attempt sends only what is unpaid, and never passes for a whole list.                   attempt.go
//
// The caller stores TakeChanges before it sends or shows anything that they hold.
//
// The package is a part of package client and no supported API: it may change in any release.
package orderbook

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// Config holds what a Book needs of its wallet.
type Config struct {
	ChainID chain.Hash
	Key     ed25519.PrivateKey
	// IsKeyGenerated says that Key had signed nothing when the wallet was created.
	IsKeyGenerated bool
	// Outbox receives the transactions that this phone sends, in outbox.OwnGroup.
	Outbox *outbox.Outbox
	// EncodeCode returns the text form of a transaction that another phone is to send.
	EncodeCode func(signed ledger.Transaction, opening ledger.NonceOpening, saleID string) string
}

// Changes is what a Book has changed since the last TakeChanges.
type Changes struct {
	Orders []*Order
	// Transactions is keyed by sequence number. A nil value means that the transaction is finished.
	Transactions map[uint64]*Transaction
}

// Book holds one account's open orders. The caller may read its fields, and stores Account after ApplyProof.
type Book struct {
	Account
	Orders       []*Order       // open, by number
	Transactions []*Transaction // by sequence number

	config  Config
	changes Changes
	state   outbox.Lagged[signingState]
	// hasNewProof is set once Base has reached a proof of this session.
	hasNewProof bool
	// endsWithCode is set if hasSequenceGap may hold. No reply changes it.
	endsWithCode bool
	// enteredTotal sums the own money of this session's orders. The balance funds them while it is at most fundedTotal.
	enteredTotal, fundedTotal uint64
}

// New returns an empty Book. Call Load before any other method.
func New(config Config) *Book { return &Book{config: config} }

// Load adopts the stored open orders and transactions, and resumes sending those.
func (b *Book) Load(account Account, orders []*Order, transactions []*Transaction) error {
	b.Account, b.Orders, b.Transactions = account, orders, transactions
	if !b.IsReplaced && !b.IsTakingOver() { // Version 0.5.0 and earlier stored no OwnSequenceEnd.
		b.OwnSequenceEnd = max(b.OwnSequenceEnd, b.BaseSequenceEnd)
	}
	for index, transaction := range transactions {
		err := b.checkTransaction(transaction)
		if index > 0 && transaction.Sequence <= transactions[index-1].Sequence {
			err = errors.New("its sequence number is out of order")
		}
		if err != nil {
			return fmt.Errorf("transaction %d: %w", transaction.Sequence, err)
		}
		b.NextSequence = max(b.NextSequence, transaction.Sequence+1)
	}
	for _, order := range orders {
		order.isLoaded, b.enteredTotal = true, order.addOwnMoney(b.enteredTotal)
	}
	for _, transaction := range transactions {
		b.resumeTransaction(transaction)
	}
	b.endsWithCode = b.hasSequenceGap()
	b.state.Set(b.getSigningState(), 0)
	return nil
}

// AddOrder queues a result of PrepareFirstAttempt or PrepareLaterAttempt, whose Number must exceed every earlier one.
func (b *Book) AddOrder(order *Order) {
	b.Orders, b.enteredTotal = append(b.Orders, order), order.addOwnMoney(b.enteredTotal)
	b.MarkChanged(order)
}

// RemoveOrder forgets an order that has no transaction. The caller deletes its record.
func (b *Book) RemoveOrder(order *Order) {
	b.Orders = slices.DeleteFunc(b.Orders, func(other *Order) bool { return other == order })
}

// Cancel makes the ledger record the pending rows of order as cancelled, unless it executes them first. It dismisses
// the held rows.
func (b *Book) Cancel(order *Order) {
	b.MarkChanged(order)
	order.CancelRequested, order.NeedsProof = true, false
	b.changeRows(order, StatusHeld, StatusDismissed)
	for _, transaction := range b.ListTransactions(order) {
		b.cancelParts(transaction)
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
		order.markReversedRows()
	}
	if slices.ContainsFunc(changes.Orders, (*Order).IsFinal) {
		b.Orders = slices.DeleteFunc(b.Orders, (*Order).IsFinal)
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
