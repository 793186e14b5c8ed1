package client

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// paymentHistory indexes the payments, and holds those that have left the book.
type paymentHistory struct {
	byKey       map[string]*orderbook.Order // open and final
	final       []*orderbook.Order          // by time of the outcome
	usedKeys    map[string]struct{}         // by record key
	prunedLists map[string]time.Time        // by record key
	nextNumber  uint64
	// maxPrunedNumber is the highest number of a payment that has left the history, or 0.
	maxPrunedNumber uint64
}

// ListMatch describes an earlier list with the same rows.
type ListMatch struct {
	// Key is empty once the list has left the history.
	Key       string    `json:"key,omitempty"`
	CreatedAt time.Time `json:"created_at"`
}

// indexOrder adds a stored payment that was created age ago.
func (w *wallet) indexOrder(order *orderbook.Order, age time.Duration) {
	w.history.byKey[order.Key], w.history.nextNumber = order, max(w.history.nextNumber, order.Number+1)
	if order.IsFinal() {
		return
	}
	w.addDeadline(age, func() {
		order.IsOverdue = true
		if Status(order.GetStored().Status).markOverdue() == StatusUnconfirmed {
			w.notifyPayment(order)
		}
	})
}

// FindMatchingList returns the latest list of this wallet, however old, that has the same rows in any order
// and that moved money or still may. Pay does not refuse such a list, because a repeat can be intended.
func (c *Client) FindMatchingList(outputs []Output) (ListMatch, bool) {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	rows := make([]ledger.Output, len(outputs))
	for index, output := range outputs {
		rows[index] = ledger.Output{Recipient: output.Recipient.GetIndex(), Amount: output.Amount}
	}
	recordKey := w.formatListKey(rows)
	for _, other := range slices.Backward(w.listOrders()) {
		isCandidate := len(other.Rows) == len(rows) && isPaidList(other)
		if isCandidate && w.formatListKey(other.ListOutputs(0, len(rows))) == recordKey {
			return ListMatch{other.Key, other.CreatedAt}, true
		}
	}
	createdAt, found := w.history.prunedLists[recordKey]
	return ListMatch{CreatedAt: createdAt}, found
}

func isPaidList(order *orderbook.Order) bool {
	return len(order.Rows) > 1 && order.Status != orderbook.StatusRejected && order.Status != orderbook.StatusCancelled
}

// pruneHistory replaces the oldest final payments by keyed hashes of their idempotency keys and lists, which
// stay for ever.
func (w *wallet) pruneHistory() {
	history := &w.history
	excess := len(history.final) - w.config.HistoryLimit
	if excess <= 0 {
		return
	}
	for _, pruned := range history.final[:excess] {
		usedKey := w.formatUsedKey(pruned.Key)
		w.stage(formatRecordKey(paymentPrefix, pruned.Number), nil)
		w.stage(usedKey, encodeRecord(usedKeyRecord{pruned.Number, pruned.ListFingerprints()}))
		history.usedKeys[usedKey] = struct{}{}
		history.maxPrunedNumber = max(history.maxPrunedNumber, pruned.Number)
		delete(history.byKey, pruned.Key)
		if isPaidList(pruned) {
			listKey := w.formatListKey(pruned.ListOutputs(0, len(pruned.Rows)))
			w.stage(listKey, encodeRecord(pruned.CreatedAt))
			history.prunedLists[listKey] = pruned.CreatedAt
		}
	}
	if ids := listTransactionIDs(history.final[:excess]...); !w.config.DiscardReceipts && len(ids) > 0 {
		retained := listTransactionIDs(slices.Concat(history.final[excess:], w.book.Orders)...)
		for _, id := range ids {
			if !slices.Contains(retained, id) {
				w.stage(receiptPrefix+id, nil)
			}
		}
	}
	history.final = slices.Delete(history.final, 0, excess)
}

func (w *wallet) isUsedKey(idempotencyKey string) bool {
	if len(w.history.usedKeys) == 0 {
		return false
	}
	_, found := w.history.usedKeys[w.formatUsedKey(idempotencyKey)]
	return found
}

func (w *wallet) formatHashedKey(prefix string, data []byte) string {
	hash := hmac.New(sha256.New, []byte(w.account.NetworkID))
	hash.Write(data)
	return prefix + hex.EncodeToString(hash.Sum(nil)[:12])
}

func (w *wallet) formatUsedKey(idempotencyKey string) string {
	return w.formatHashedKey(usedKeyPrefix, []byte(idempotencyKey))
}

// formatListKey sorts rows.
func (w *wallet) formatListKey(rows []ledger.Output) string {
	slices.SortFunc(rows, func(a, b ledger.Output) int {
		return cmp.Or(cmp.Compare(a.Recipient, b.Recipient), cmp.Compare(a.Amount, b.Amount))
	})
	var data []byte
	for _, row := range rows {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, row.Recipient), row.Amount)
	}
	return w.formatHashedKey(listPrefix, data)
}

// listTransactionIDs returns the ids of the transactions that hold the orders' rows, without adjacent repeats.
func listTransactionIDs(orders ...*orderbook.Order) (ids []string) {
	for _, order := range orders {
		for _, row := range order.Rows {
			if row.TransactionID != "" && (len(ids) == 0 || ids[len(ids)-1] != row.TransactionID) {
				ids = append(ids, row.TransactionID)
			}
		}
	}
	return ids
}
