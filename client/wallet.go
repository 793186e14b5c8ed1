package client

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/chain"
)

// wallet joins the components that drive the state machine of package orderbook. It owns the mutex that guards all of them,
// and the commit that stores their changes together. wiring.go shows what each component may use.
//
//	Pay ────> orders ──> book ──> outbox ──> requests ──> packet
//	Carry ──> carrier ──────────────┘   planner ──┘
//	reply ──> answers ──> headers, fork ──> scanner ──> book; reader ──> incoming; carriedScanner ──> carrier
//
// The connection never waits for the mutex, so neither signing nor storage can shift a datagram.
//
// Invariant: a change is in the Store before it is sent or reported. After a failed
// commit the wallet signs nothing more and the phone sends only cover.
type wallet struct {
	config *Config
	key    ed25519.PrivateKey
	link   link
	// hasStoredFirstSession is set once storeFirstSession has run with a session.
	hasStoredFirstSession atomic.Bool
	staged                stagedRequest

	mutex   queueMutex
	failure error // ErrClosed, ErrStorage or ErrWrongAccount; see getFailure
	// commitTime is a decaying maximum of the durations of the Store's commits.
	commitTime time.Duration

	// Each component uses only those above it.
	batch          *recordBatch
	callbacks      *callbackQueue
	outbox         *outbox.Outbox
	book           *orderbook.Book
	blockClock     *blockClock
	packets        *packetLog
	deadlines      *deadlineQueue
	viewKeys       *viewKeyCache
	balance        *balanceTracker
	outage         *outageTracker
	parts          *partTable
	incoming       *incomingList
	carrier        *codeCarrier
	fork           *forkDetector
	headers        *headerWaitList
	carriedScanner *carriedScanner
	reporter       *paymentReporter
	paidLog        *paidLog
	history        *paymentHistory
	scanner        *sentScanner
	scanStore      *scanStore
	reader         *accountReader
	planner        *queryPlanner
	codes          *codeEncoder
	orders         *orderEntry
	requests       *requestBuilder
	answers        *answerProcessor
}

// link is what the wallet uses of its connection.
type link interface {
	headerSource
	headerHolder
	outageLink
	guardLink
	GetParameters() chain.Parameters
}

// committer is the wallet, for the two components that commit during a call.
type committer interface {
	commit() error
	checkActive() error
	getFailure() error
	hasFailed() bool
	recordFailure(err error) error
}

// callbackQueue holds the callbacks that wait for the mutex to be released.
type callbackQueue struct {
	pending   []func()
	isRunning bool
}

// queueCallback makes runCallbacks call callback, which may be nil, with value.
func queueCallback[T any](queue *callbackQueue, callback func(T), value T) {
	if callback != nil {
		queue.pending = append(queue.pending, func() { callback(value) })
	}
}

// getFailure returns the error that has stopped the wallet, or nil.
func (w *wallet) getFailure() error { return cmp.Or(w.failure, w.fork.err) }

func (w *wallet) hasFailed() bool { return w.getFailure() != nil }

// recordFailure stops the wallet, and returns err.
func (w *wallet) recordFailure(err error) error {
	w.failure = err
	return err
}

// checkActive returns an error unless the wallet may sign or carry transactions.
func (w *wallet) checkActive() error {
	if !w.hasFailed() && w.book.IsReplaced {
		return ErrReplaced
	}
	return w.getFailure()
}

// unlock releases the mutex, and starts the goroutine of the queued callbacks unless it is running. A callback never
// runs on a caller's goroutine, which may hold locks of its own.
func (w *wallet) unlock() {
	if !w.callbacks.isRunning && len(w.callbacks.pending) > 0 {
		w.callbacks.isRunning = true
		go w.runCallbacks()
	}
	w.mutex.Unlock()
}

// runCallbacks calls the queued callbacks in order, and returns when there are none.
func (w *wallet) runCallbacks() {
	for {
		w.mutex.Lock()
		queued := w.callbacks.pending
		w.callbacks.pending, w.callbacks.isRunning = nil, len(queued) > 0
		w.mutex.Unlock()
		if len(queued) == 0 {
			return
		}
		for _, notify := range queued {
			notify()
		}
	}
}

// stageBook adds the book's changes to the next commit, and returns the changed orders.
func (w *wallet) stageBook() []*orderbook.Order {
	changes := w.book.TakeChanges()
	for sequence, transaction := range changes.Transactions {
		var record []byte
		if transaction != nil {
			record = encodeRecord(transaction)
		}
		w.batch.stage(formatRecordKey(transactionPrefix, sequence), record)
		w.outage.setUnacknowledged(sequence, transaction != nil)
	}
	for _, order := range changes.Orders {
		var record []byte
		if order.IsFinal() && !order.IsTakeover() {
			w.history.addFinal(order)
		}
		if !order.IsTakeover() || order.Status == orderbook.StatusSent { // Each session schedules its own takeover.
			record = encodeRecord(order)
		}
		w.batch.stage(formatRecordKey(paymentPrefix, order.Number), record)
	}
	return changes.Orders
}

// commit makes all changes durable, then queues their notifications.
func (w *wallet) commit() error {
	startTime := time.Now()
	orders := w.stageBook()
	w.history.pruneHistory()
	w.paidLog.dropOldOrders()
	w.scanStore.stageScans()
	if w.batch.isAccountChanged {
		w.batch.stage(accountKey, encodeRecord(w.buildAccountRecord()))
	}
	changes := w.batch.changes
	w.batch.changes, w.batch.isAccountChanged = nil, false
	if len(changes) == 0 {
		return nil
	}
	if err := w.config.Store.Commit(changes); err != nil {
		return w.recordFailure(fmt.Errorf("%w: %w", ErrStorage, err))
	}
	w.commitTime = max(time.Since(startTime), w.commitTime*3/4)
	for _, order := range orders {
		w.reporter.publishOrder(order, w.history.byKey[order.Key] != order)
	}
	w.carrier.publishCarried()
	return nil
}

func (w *wallet) close() {
	w.mutex.Lock()
	defer w.unlock()
	w.failure = ErrClosed
	w.deadlines.stopTimer()
}

func (w *wallet) handleDeadlineTimer() {
	w.mutex.Lock()
	defer w.unlock()
	w.deadlines.expireAndRearm()
}
