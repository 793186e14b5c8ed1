package client

import (
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

// maxUsedKeys bounds the hashes of idempotency keys that outlive their payments.
const maxUsedKeys = 10_000

// payment is a paymentRecord with its volatile state.
type payment struct {
	paymentRecord
	startedAt time.Time // monotonic; StatusUnconfirmed counts from it
	isOverdue bool
}

// wallet holds everything that depends on the account. The connection never waits for
// its mutex, so neither signing nor storage can shift a datagram.
//
// Invariant: a change is in the Store before it is sent or reported. After a failed
// commit the wallet signs nothing more and the phone sends only cover.
type wallet struct {
	config *Config
	key    ed25519.PrivateKey
	// findHeader returns a header that this phone has verified.
	findHeader func(height uint64) (certifiedHeader, bool)
	// awaitsHeader tells the connection to call retryAnswers after the next header.
	awaitsHeader atomic.Bool

	mutex   sync.Mutex
	failure error // ErrClosed or a storage error
	account accountRecord

	open, history          []*payment // by number; by time of the outcome
	byKey                  map[string]*payment
	usedKeys               []string // record keys, oldest first
	nextNumber             uint64
	queuedRowCount         int
	readUnconfirmedTimeout func() time.Duration
	deadlineTimer          *time.Timer // nil while no deadline is pending

	// transactions has consecutive sequence numbers from account.Base.Count.
	transactions []*transactionRecord
	outbox       outbox.Outbox
	lastPacket   uint64
	// signFromPacket delays signing that a reply has caused by outbox.ReplyLag.
	signFromPacket uint64

	queries  queryState
	incoming []IncomingPayment // newest first
	waiting  []openedAnswer

	// changes and changed accumulate until commit.
	changes       map[string][]byte
	changed       []*payment
	notifications []func()
	isNotifying   bool
}

func loadWallet(config *Config, records map[string][]byte) (*wallet, error) {
	credentials := &config.Credentials
	networkID := config.Network.genesis.ID().String()
	w := &wallet{
		config:                 config,
		readUnconfirmedTimeout: func() time.Duration { return config.Network.genesis.Parameters.UnconfirmedAfter }, // until Open sets it
		key:                    ed25519.NewKeyFromSeed(credentials.AccountSeed[:]),
		byKey:                  make(map[string]*payment),
		account:                accountRecord{NetworkID: networkID, Number: credentials.Account, Synchronized: !credentials.Restored},
	}
	usedKeyNumbers := make(map[string]uint64)
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if err := w.loadRecord(key, records[key], usedKeyNumbers); err != nil {
			return nil, err
		}
	}
	w.usedKeys = slices.SortedFunc(maps.Keys(usedKeyNumbers), func(a, b string) int {
		return cmp.Compare(usedKeyNumbers[a], usedKeyNumbers[b])
	})
	if w.account.NetworkID != networkID {
		return nil, fmt.Errorf("client: store belongs to network %s, but genesis is %s", w.account.NetworkID, networkID)
	}
	if w.account.Number != credentials.Account && (credentials.Enrolled || !credentials.Restored) {
		return nil, fmt.Errorf("client: store belongs to account %d, but Credentials.Account is %d", w.account.Number, credentials.Account)
	}
	for i, transaction := range w.transactions {
		if err := w.restoreTransaction(w.account.Base.Count+uint64(i), transaction); err != nil {
			return nil, fmt.Errorf("%w: transaction %d: %w", ErrStoreCorrupt, transaction.Sequence, err)
		}
	}
	return w, nil
}

func (w *wallet) loadRecord(key string, data []byte, usedKeyNumbers map[string]uint64) error {
	switch {
	case key == accountKey:
		return decodeRecord(key, data, &w.account)
	case key == incomingKey:
		return decodeRecord(key, data, &w.incoming)
	case strings.HasPrefix(key, paymentPrefix):
		loaded := new(payment)
		if err := decodeRecord(key, data, &loaded.paymentRecord); err != nil {
			return err
		}
		if loaded.Number < w.nextNumber || (len(loaded.PayoutID) != 0 && len(loaded.PayoutID) != len(ledger.PayoutID{})) {
			return fmt.Errorf("%w: record %q has an invalid number or payout id", ErrStoreCorrupt, key)
		}
		if slices.ContainsFunc(loaded.Rows, func(row Row) bool { return !isValidAmount(row.Amount) }) {
			return fmt.Errorf("%w: record %q has an invalid amount", ErrStoreCorrupt, key)
		}
		w.addPayment(loaded, w.config.WallClock().Sub(loaded.CreatedAt))
	case strings.HasPrefix(key, transactionPrefix):
		transaction := new(transactionRecord)
		w.transactions = append(w.transactions, transaction)
		return decodeRecord(key, data, transaction)
	case strings.HasPrefix(key, usedKeyPrefix):
		var number uint64
		err := decodeRecord(key, data, &number)
		usedKeyNumbers[key], w.nextNumber = number, max(w.nextNumber, number+1)
		return err
	}
	return nil
}

// restoreTransaction checks a loaded transaction and puts it into the outbox. It signs the
// same contents again, which gives the same bytes unless the account's key was replaced.
func (w *wallet) restoreTransaction(expectedSequence uint64, transaction *transactionRecord) error {
	if transaction.Sequence != expectedSequence {
		return fmt.Errorf("expected sequence number %d", expectedSequence)
	}
	for _, span := range transaction.Spans {
		owner := w.findOpenPayment(span.Payment)
		if owner == nil || span.FirstRow < 0 || span.RowCount < 0 || span.RowCount > len(owner.Rows)-span.FirstRow {
			return errors.New("its rows are not in an open payment")
		}
	}
	signAgain := func(signed *ledger.Transaction) error {
		contents, err := signed.Decode()
		if err == nil {
			*signed, err = contents.Sign(w.config.Network.genesis.ID(), w.key)
		}
		return err
	}
	if err := signAgain(&transaction.Signed); err != nil {
		return err
	}
	item := outbox.Item{Sequence: transaction.Sequence, Data: transaction.Signed}
	if transaction.Cancel != nil {
		if err := signAgain(&transaction.Cancel); err != nil {
			return err
		}
		item.Data = transaction.Cancel
	}
	w.outbox.Put(item)
	return nil
}

// addPayment indexes a durable payment that was created age ago.
func (w *wallet) addPayment(added *payment, age time.Duration) {
	w.byKey[added.Key], w.nextNumber = added, added.Number+1
	if added.Status.IsFinal() {
		w.history = append(w.history, added)
		return
	}
	w.open = append(w.open, added)
	w.queuedRowCount += countOpenRows(added.Rows)
	added.startedAt = time.Now().Add(-max(age, 0))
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
			batch := w.notifications
			w.notifications = nil
			w.mutex.Unlock()
			for _, notify := range batch {
				notify()
			}
			w.mutex.Lock()
		}
		w.isNotifying = false
	}
	w.mutex.Unlock()
}

func (w *wallet) notifyPayment(changed *payment) {
	if w.config.OnUpdate != nil {
		snapshot := changed.takeSnapshot()
		w.notifications = append(w.notifications, func() { w.config.OnUpdate(snapshot) })
	}
}

// stage adds a record to the next commit. A nil value deletes the record.
func (w *wallet) stage(key string, value []byte) {
	if w.changes == nil {
		w.changes = make(map[string][]byte)
	}
	w.changes[key] = value
}

// markChanged adds a payment to the next commit.
func (w *wallet) markChanged(changed *payment) {
	key := formatRecordKey(paymentPrefix, changed.Number)
	if _, found := w.changes[key]; !found {
		w.stage(key, nil)
		w.changed = append(w.changed, changed)
	}
}

// commit makes the staged records and changed payments durable, then queues their notifications.
func (w *wallet) commit() error {
	changed := w.changed
	for _, entry := range changed {
		entry.Status = summarizeRows(entry.Rows)
		w.stage(formatRecordKey(paymentPrefix, entry.Number), encodeRecord(&entry.paymentRecord))
		if entry.Status.IsFinal() {
			w.history = append(w.history, entry)
		}
	}
	w.open = slices.DeleteFunc(w.open, func(p *payment) bool { return p.Status.IsFinal() })
	w.pruneHistory()
	changes := w.changes
	w.changes, w.changed = nil, nil
	if len(changes) == 0 {
		return nil
	}
	if err := w.config.Store.Commit(changes); err != nil {
		w.failure = fmt.Errorf("client: storage failed, reopen the wallet: %w", err)
		return w.failure
	}
	for _, entry := range changed {
		w.notifyPayment(entry)
	}
	return nil
}

// pruneHistory replaces the oldest final payments by keyed hashes of their idempotency keys.
func (w *wallet) pruneHistory() {
	excess := len(w.history) - w.config.HistoryLimit
	if excess <= 0 {
		return
	}
	for _, pruned := range w.history[:excess] {
		usedKey := w.formatUsedKey(pruned.Key)
		w.stage(formatRecordKey(paymentPrefix, pruned.Number), nil)
		w.stage(usedKey, encodeRecord(pruned.Number))
		w.usedKeys = append(w.usedKeys, usedKey)
		delete(w.byKey, pruned.Key)
	}
	if !w.config.DiscardReceipts {
		retained := listTransactionIDs(slices.Concat(w.history[excess:], w.open)...)
		for _, id := range listTransactionIDs(w.history[:excess]...) {
			if !slices.Contains(retained, id) {
				w.stage(receiptPrefix+id, nil)
			}
		}
	}
	w.history = slices.Delete(w.history, 0, excess)
	for ; len(w.usedKeys) > maxUsedKeys; w.usedKeys = w.usedKeys[1:] {
		w.stage(w.usedKeys[0], nil)
	}
}

func (w *wallet) formatUsedKey(idempotencyKey string) string {
	hash := hmac.New(sha256.New, []byte(w.account.NetworkID))
	hash.Write([]byte(idempotencyKey))
	return usedKeyPrefix + hex.EncodeToString(hash.Sum(nil)[:12])
}

// listTransactionIDs returns the ids of the transactions that hold the payments' rows, without adjacent repeats.
func listTransactionIDs(payments ...*payment) (ids []string) {
	for _, entry := range payments {
		for _, row := range entry.Rows {
			if row.TransactionID != "" && (len(ids) == 0 || ids[len(ids)-1] != row.TransactionID) {
				ids = append(ids, row.TransactionID)
			}
		}
	}
	return ids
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
