package client

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"
)

// ListMatch describes an earlier list with the same rows.
type ListMatch struct {
	// Key is empty once the list has left the history.
	Key       string    `json:"key,omitempty"`
	CreatedAt time.Time `json:"created_at"`
}

// FindMatchingList returns the latest list of this wallet, however old, that has the same rows in any order
// and that moved money or still may. Pay does not refuse such a list, because a repeat can be intended.
func (c *Client) FindMatchingList(outputs []Output) (ListMatch, bool) {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	recordKey := w.formatListKey(outputs)
	var latest *payment
	for _, other := range slices.Concat(w.history, w.open) {
		if len(other.Rows) == len(outputs) && other.isPaidList() && (latest == nil || other.Number > latest.Number) &&
			w.formatListKey(other.listOutputs()) == recordKey {
			latest = other
		}
	}
	if latest != nil {
		return ListMatch{latest.Key, latest.CreatedAt}, true
	}
	createdAt, found := w.prunedLists[recordKey]
	return ListMatch{CreatedAt: createdAt}, found
}

func (p *payment) isPaidList() bool {
	return len(p.Rows) > 1 && p.Status != StatusRejected && p.Status != StatusCancelled
}

func (p *payment) listOutputs() []Output {
	outputs := make([]Output, len(p.Rows))
	for i, row := range p.Rows {
		outputs[i] = row.Output
	}
	return outputs
}

// pruneHistory replaces the oldest final payments by keyed hashes of their idempotency keys and lists, which stay for ever.
func (w *wallet) pruneHistory() {
	excess := len(w.history) - w.config.HistoryLimit
	if excess <= 0 {
		return
	}
	if w.usedKeys == nil {
		w.usedKeys = make(map[string]struct{})
	}
	for _, pruned := range w.history[:excess] {
		usedKey := w.formatUsedKey(pruned.Key)
		w.stage(formatRecordKey(paymentPrefix, pruned.Number), nil)
		w.stage(usedKey, encodeRecord(pruned.Number))
		w.usedKeys[usedKey] = struct{}{}
		delete(w.byKey, pruned.Key)
		if pruned.isPaidList() {
			listKey := w.formatListKey(pruned.listOutputs())
			w.stage(listKey, encodeRecord(pruned.CreatedAt))
			w.addPrunedList(listKey, pruned.CreatedAt)
		}
	}
	if ids := listTransactionIDs(w.history[:excess]...); !w.config.DiscardReceipts && len(ids) > 0 {
		retained := listTransactionIDs(slices.Concat(w.history[excess:], w.open)...)
		for _, id := range ids {
			if !slices.Contains(retained, id) {
				w.stage(receiptPrefix+id, nil)
			}
		}
	}
	w.history = slices.Delete(w.history, 0, excess)
}

func (w *wallet) addPrunedList(recordKey string, createdAt time.Time) {
	if w.prunedLists == nil {
		w.prunedLists = make(map[string]time.Time)
	}
	w.prunedLists[recordKey] = createdAt
}

func (w *wallet) isUsedKey(idempotencyKey string) bool {
	if len(w.usedKeys) == 0 {
		return false
	}
	_, found := w.usedKeys[w.formatUsedKey(idempotencyKey)]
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

func (w *wallet) formatListKey(outputs []Output) string {
	compare := func(a, b Output) int {
		return cmp.Or(cmp.Compare(a.Recipient, b.Recipient), cmp.Compare(a.Amount, b.Amount))
	}
	var data []byte
	for _, output := range slices.SortedFunc(slices.Values(outputs), compare) {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, output.Recipient), output.Amount)
	}
	return w.formatHashedKey(listPrefix, data)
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
