package client

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// payment is a paymentRecord with its volatile state.
type payment struct {
	paymentRecord
	// committed is the payment as the Store has it, from markChanged until a commit succeeds.
	committed *Payment
	isOverdue bool
	// isLoaded marks a payment that was open before Open. A later copy of the Store may have paid it.
	isLoaded bool
	// isScreened is set while the queued rows have been compared with every foreign entry.
	isScreened bool
	// firstPacket is the first one that may sign queued rows.
	firstPacket uint64
}

// wallet holds everything that depends on the account. The connection never waits for
// its mutex, so neither signing nor storage can shift a datagram.
//
//	payments.go: queue ── signing.go ── requests.go ──> packet <── carrier.go: other accounts' codes
//	reply ──> answers.go ── settlement.go: outcomes ── recovery.go: transactions of other copies
//
// Invariant: a change is in the Store before it is sent or reported. After a failed
// commit the wallet signs nothing more and the phone sends only cover.
type wallet struct {
	config *Config
	key    ed25519.PrivateKey
	// Open sets these functions, which read the connection.
	findHeader             func(height uint64) (certifiedHeader, bool)
	readLightClient        func() (chain.Header, []chain.Transition)
	readUnconfirmedTimeout func() time.Duration
	// awaitsHeader tells the connection to call retryAnswers after the next header.
	awaitsHeader atomic.Bool

	mutex   sync.Mutex
	failure error // ErrClosed or ErrStorage
	account accountRecord
	// viewKey is zero if unknown. It is unverified unless account.ViewKey holds it.
	viewKey ledger.ViewKey
	// isViewKeyCurrent is the HasViewKey of queries and codes, and hasViewKey that of submissions.
	isViewKeyCurrent bool
	hasViewKey       outbox.Lagged[bool]

	open, history  []*payment // by number; by time of the outcome
	byKey          map[string]*payment
	usedKeys       map[string]struct{}  // by record key
	prunedLists    map[string]time.Time // by record key
	nextNumber     uint64
	queuedRowCount int
	deadlines      []deadline  // oldest first
	deadlineTimer  *time.Timer // nil while no deadline is pending

	transactions []*transactionRecord // by sequence number
	// isChecked is set once a proof of this session has left no entry of a later copy unexplained.
	isChecked bool
	// isCopy is set while the Store has the record copiedKey.
	isCopy  bool
	foreign []foreignRecord // the latest entries that the wallet did not sign
	carrier carrierState

	outbox           outbox.Outbox
	lastPacket       uint64
	sentRequests     []*sentRequest // oldest first
	halt             haltDetector
	turn, storedTurn turnRecord

	queries  queryState
	scanKeys []string          // of the scans that the Store has
	incoming []IncomingPayment // newest first
	clock    blockClock
	waiting  []waitingAnswer

	// These accumulate until commit.
	changes          map[string][]byte
	changed          []*payment
	isAccountChanged bool
	notifications    []func()
	isNotifying      bool
}

// addPayment indexes a payment that was created age ago.
func (w *wallet) addPayment(added *payment, age time.Duration) {
	w.byKey[added.Key], w.nextNumber = added, added.Number+1
	if added.Status.IsFinal() {
		w.history = append(w.history, added)
		return
	}
	w.open = append(w.open, added)
	w.queuedRowCount += countOpenRows(added.Rows)
	w.addDeadline(age, func() {
		if added.isOverdue = true; w.byKey[added.Key] == added && added.takeSnapshot().Status == StatusUnconfirmed {
			w.notifyPayment(added)
		}
	})
}

// removePayment undoes addPayment after a failed commit.
func (w *wallet) removePayment(added *payment) {
	isAdded := func(other *payment) bool { return other == added }
	delete(w.byKey, added.Key)
	w.open, w.history = slices.DeleteFunc(w.open, isAdded), slices.DeleteFunc(w.history, isAdded)
	w.queuedRowCount -= countOpenRows(added.Rows)
}

func countOpenRows(rows []Row) (count int) {
	for _, row := range rows {
		if !row.Status.IsFinal() {
			count++
		}
	}
	return count
}

func (w *wallet) findOpenPayment(number uint64) *payment {
	index, found := slices.BinarySearchFunc(w.open, number, func(p *payment, number uint64) int { return cmp.Compare(p.Number, number) })
	if !found {
		return nil
	}
	return w.open[index]
}

// unlock releases the mutex and runs the queued callbacks. One goroutine runs them at a
// time, so they are ordered and may call the Client.
func (w *wallet) unlock() {
	if !w.isNotifying {
		w.isNotifying = true
		for len(w.notifications) > 0 {
			queued := w.notifications
			w.notifications = nil
			w.mutex.Unlock()
			for _, notify := range queued {
				notify()
			}
			w.mutex.Lock()
		}
		w.isNotifying = false
	}
	w.mutex.Unlock()
}

// queueCallback makes unlock call callback, which may be nil, with value.
func queueCallback[T any](w *wallet, callback func(T), value T) {
	if callback != nil {
		w.notifications = append(w.notifications, func() { callback(value) })
	}
}

func (w *wallet) notifyPayment(changed *payment) {
	queueCallback(w, w.config.OnUpdate, changed.takeSnapshot())
}

// stage adds a record to the next commit. A nil value deletes the record.
func (w *wallet) stage(key string, value []byte) {
	if w.changes == nil {
		w.changes = make(map[string][]byte)
	}
	w.changes[key] = value
}

func (w *wallet) stageAccount() { w.isAccountChanged = true }

func (w *wallet) stageTransaction(transaction *transactionRecord) {
	w.stage(formatRecordKey(transactionPrefix, transaction.Sequence), encodeRecord(transaction))
}

// markChanged adds an open payment to the next commit. It must precede the change.
func (w *wallet) markChanged(changed *payment) {
	if changed.committed == nil {
		changed.committed = new(changed.Payment)
		changed.committed.Rows, w.changed = slices.Clone(changed.Rows), append(w.changed, changed)
	}
}

// commit makes the staged records and changed payments durable, then queues their notifications.
func (w *wallet) commit() error {
	changed, historyCount := w.changed, len(w.history)
	for _, entry := range changed {
		entry.Status = entry.summarizeRows()
		w.stage(formatRecordKey(paymentPrefix, entry.Number), encodeRecord(&entry.paymentRecord))
		if entry.Status.IsFinal() {
			w.history = append(w.history, entry)
		}
	}
	if len(w.history) > historyCount {
		w.open = slices.DeleteFunc(w.open, func(p *payment) bool { return p.Status.IsFinal() })
	}
	if w.pruneHistory(); w.isAccountChanged {
		w.stage(accountKey, encodeRecord(&w.account))
	}
	w.stageScans()
	changes := w.changes
	w.changes, w.changed, w.isAccountChanged = nil, nil, false
	if len(changes) == 0 {
		return nil
	}
	if err := w.config.Store.Commit(changes); err != nil {
		w.failure = fmt.Errorf("%w: %w", ErrStorage, err)
		return w.failure
	}
	for _, entry := range changed {
		entry.committed = nil
		w.notifyPayment(entry)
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
	if w.deadlineTimer != nil {
		w.deadlineTimer.Stop()
	}
}
