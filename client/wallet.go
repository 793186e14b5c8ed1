package client

import (
	"crypto/ed25519"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/connection"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// wallet drives the state machine of package orderbook: it stores its changes, fills packets and verifies proofs.
// The connection never waits for its mutex, so neither signing nor storage can shift a datagram.
//
//	orders.go, buyer.go ────> book ──> outbox ── requests.go ──> packet
//	carried.go: other accounts' codes ───┘         └── queries.go
//	reply ──> parts.go ──> answers.go ──> book, carrier.go, incoming.go, latest_list.go
//
// Invariant: a change is in the Store before it is sent or reported. After a failed
// commit the wallet signs nothing more and the phone sends only cover.
type wallet struct {
	config *Config
	key    ed25519.PrivateKey
	link   link
	// awaitsHeader tells the connection to call retryAnswers after the next header.
	awaitsHeader atomic.Bool
	// hasCheckedClock is set once storeFirstSession has run with a session.
	hasCheckedClock atomic.Bool
	staged          stagedRequest

	mutex   queueMutex
	failure error // ErrClosed, ErrStorage, ErrFork or ErrWrongAccount
	fork    forkRecord
	book    *orderbook.Book
	account accountState
	// viewKey is zero if unknown. It is unverified unless account.ViewKey holds it.
	viewKey ledger.ViewKey
	// isViewKeyCurrent is the HasViewKey of queries and codes, and hasViewKey that of submissions.
	isViewKeyCurrent bool
	hasViewKey       outbox.Lagged[bool]

	keys      orderbook.KeySource
	history   paymentHistory
	deadlines deadlineQueue
	carrier   carrierState
	incoming  []IncomingPayment // newest first
	clock     blockClock

	// listReader is nil unless the wallet is reading the account's latest list, or has read it and entered none since.
	listReader *orderbook.ListReader

	codeTransitions []chain.Transition

	outbox  outbox.Outbox
	packets packetState
	queries queryState
	parts   partState
	waiting []waitingAnswer

	// These accumulate until commit.
	changes          map[string][]byte
	isAccountChanged bool
	notifications    []func()
	isNotifying      bool
}

// link is what the wallet uses of its connection.
type link interface {
	FindHeader(height uint64) (chain.BlockProof, []chain.Transition, bool)
	HoldHeader(id connection.HeaderID) error
	GetLatestHeader() (chain.Header, []chain.Transition)
	GetParameters() chain.Parameters
	IsConnected() bool
	GetAcknowledgedCount() uint32
	GetScheduledTime() time.Duration
	GetNetworkTime() time.Time
	GetFirstSessionTime() time.Time
	GetWorkingSince() time.Time
	CountSlotsWithoutBlock() uint64
	RouteToGuard(number uint64)
	RecordQueryProgress(number uint64)
	RecordQueryPart(isValid bool)
	ResetGuard(number uint64)
}

// unlock releases the mutex, and starts the goroutine of the queued callbacks unless it is running. A callback never
// runs on a caller's goroutine, which may hold locks of its own.
func (w *wallet) unlock() {
	if !w.isNotifying && len(w.notifications) > 0 {
		w.isNotifying = true
		go w.runCallbacks()
	}
	w.mutex.Unlock()
}

// runCallbacks calls the queued callbacks in order, and returns when there are none.
func (w *wallet) runCallbacks() {
	for {
		w.mutex.Lock()
		queued := w.notifications
		w.notifications, w.isNotifying = nil, len(queued) > 0
		w.mutex.Unlock()
		if len(queued) == 0 {
			return
		}
		for _, notify := range queued {
			notify()
		}
	}
}

// queueCallback makes runCallbacks call callback, which may be nil, with value.
func queueCallback[T any](w *wallet, callback func(T), value T) {
	if callback != nil {
		w.notifications = append(w.notifications, func() { callback(value) })
	}
}

// stage adds a record to the next commit. A nil value deletes the record.
func (w *wallet) stage(key string, value []byte) {
	if w.changes == nil {
		w.changes = make(map[string][]byte)
	}
	w.changes[key] = value
}

func (w *wallet) stageAccount() { w.isAccountChanged = true }

// stageBook adds the book's changes to the next commit, and returns the changed orders.
func (w *wallet) stageBook() []*orderbook.Order {
	changes := w.book.TakeChanges()
	for sequence, transaction := range changes.Transactions {
		var record []byte
		if transaction != nil {
			record = encodeRecord(transaction)
		}
		w.stage(formatRecordKey(transactionPrefix, sequence), record)
		w.setUnacknowledged(sequence, transaction != nil)
	}
	for _, order := range changes.Orders {
		var record []byte
		if order.IsFinal() && !order.IsTakeover() {
			w.addFinal(order)
		}
		if !order.IsTakeover() || order.Status == orderbook.StatusSent { // Each session schedules its own takeover.
			record = encodeRecord(order)
		}
		w.stage(formatRecordKey(paymentPrefix, order.Number), record)
	}
	return changes.Orders
}

// commit makes all changes durable, then queues their notifications.
func (w *wallet) commit() error {
	startTime := time.Now()
	orders := w.stageBook()
	w.pruneHistory()
	w.stageScans()
	if w.isAccountChanged {
		w.stage(accountKey, encodeRecord(accountRecord{w.book.Account, w.account}))
	}
	changes := w.changes
	w.changes, w.isAccountChanged = nil, false
	if len(changes) == 0 {
		return nil
	}
	if err := w.config.Store.Commit(changes); err != nil {
		w.failure = fmt.Errorf("%w: %w", ErrStorage, err)
		return w.failure
	}
	w.account.CommitTime = max(time.Since(startTime), w.account.CommitTime*3/4)
	for _, order := range orders {
		w.publishOrder(order)
	}
	w.publishCarried()
	return nil
}

// saveDirectory stores the light client's state.
func (w *wallet) saveDirectory(state []byte) {
	w.mutex.Lock()
	defer w.unlock()
	if w.failure == nil {
		w.stage(directoryKey, encodeRecord(state))
		_ = w.commit() // Recorded in w.failure.
	}
}

func (w *wallet) close() {
	w.mutex.Lock()
	defer w.unlock()
	w.failure = ErrClosed
	if w.deadlines.timer != nil {
		w.deadlines.timer.Stop()
	}
}
