package client

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

// RepeatWindow is how long Config.KeepRepeatablePayments keeps a payment after its outcome, at least.
const RepeatWindow = time.Hour

// paymentHistory indexes the payments, and holds those that have left the book.
type paymentHistory struct {
	byKey       map[string]*orderbook.Order // open and final
	final       []*orderbook.Order          // by time of the outcome
	usedKeys    map[string]prunedOutcome    // by record key
	prunedLists map[string]time.Time        // by record key
	// prunedFingerprints holds those of the pruned payments.
	prunedFingerprints map[ledger.Fingerprint]bool
	// prunedRecipients holds the creation time of the first pruned list that may have paid each account.
	prunedRecipients map[prunedRecipient]time.Time
	nextNumber       uint64
	finalCount       uint64 // the highest Order.FinalNumber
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
	rows := convertOutputs(outputs)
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

// SetListLink durably replaces Payment.List of the payment with key.
func (c *Client) SetListLink(key string, link ListLink) error {
	if err := link.validate(); err != nil {
		return err
	}
	_, err := c.wallet.changePayment(key, func(target *orderbook.Order) error {
		target.List = (*orderbook.ListLink)(link.clone())
		c.wallet.stage(formatRecordKey(paymentPrefix, target.Number), encodeRecord(target))
		return nil
	})
	return err
}

// addFinal moves an order to the history. A final status without a proof gets the time of the latest one.
func (w *wallet) addFinal(order *orderbook.Order) {
	w.history.finalCount++
	order.FinalNumber, order.FinalPhoneTime = w.history.finalCount, readWallClock(w.config)
	if order.FinalAt.IsZero() || order.HasRow(orderbook.StatusDismissed) {
		order.FinalAt = w.getProvenTime()
	}
	w.history.final = append(w.history.final, order)
}

// getProvenTime returns a certified time that has passed.
func (w *wallet) getProvenTime() time.Time {
	header, _ := w.link.GetLatestHeader()
	times := []time.Time{w.config.Network.genesis.GetSlotStart(header.Slot), w.account.Balance.Time}
	if final := w.history.final; len(final) > 0 {
		times = append(times, final[len(final)-1].FinalAt)
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// sortFinal restores the order of the outcomes after loading. Earlier releases stored only their times.
func (h *paymentHistory) sortFinal() {
	slices.SortStableFunc(h.final, func(a, b *orderbook.Order) int {
		return cmp.Or(cmp.Compare(a.FinalNumber, b.FinalNumber), a.FinalPhoneTime.Compare(b.FinalPhoneTime))
	})
}

func isList(order *orderbook.Order) bool { return order.List != nil || len(order.Rows) > 1 }

func getListKey(order *orderbook.Order) string {
	if order.List != nil {
		return order.List.Key
	}
	return order.Key
}

// buildRetentionFilter returns whether a final order beyond Config.HistoryLimit stays. Its age must be RepeatWindow
// by the network's clock and by the phone's, which shows when the wallet learned the outcome, unless it was set back.
func (w *wallet) buildRetentionFilter() func(*orderbook.Order) bool {
	if !w.config.KeepRepeatablePayments {
		return func(*orderbook.Order) bool { return false }
	}
	provenTime, phoneTime := w.getProvenTime(), readWallClock(w.config)
	isRetained, listCount := make(map[string]bool), 0
	for _, order := range w.book.Orders {
		isRetained[getListKey(order)] = true
	}
	for _, order := range slices.Backward(w.history.final) {
		key := getListKey(order)
		if isList(order) && !isRetained[key] {
			listCount++
		}
		age := min(provenTime.Sub(order.FinalAt), phoneTime.Sub(order.FinalPhoneTime).Abs())
		if age < RepeatWindow || isList(order) && listCount <= w.config.HistoryLimit {
			isRetained[key] = true
		}
	}
	return func(order *orderbook.Order) bool { return isRetained[getListKey(order)] }
}

// pruneHistory replaces the oldest final payments by keyed hashes of their idempotency keys and lists, which
// stay for ever.
func (w *wallet) pruneHistory() {
	history := &w.history
	excess := len(history.final) - w.config.HistoryLimit
	if excess <= 0 {
		return
	}
	pruned := slices.DeleteFunc(slices.Clone(history.final[:excess]), w.buildRetentionFilter())
	if len(pruned) == 0 {
		return
	}
	for _, order := range pruned {
		w.pruneOrder(order)
	}
	history.final = slices.DeleteFunc(history.final, func(order *orderbook.Order) bool { return history.byKey[order.Key] == nil })
	if ids := listTransactionIDs(pruned...); !w.config.DiscardReceipts && len(ids) > 0 {
		retained := listTransactionIDs(slices.Concat(history.final, w.book.Orders)...)
		for _, id := range ids {
			if !slices.Contains(retained, id) {
				w.stage(receiptPrefix+id, nil)
			}
		}
	}
}

func (w *wallet) pruneOrder(order *orderbook.Order) {
	history, usedKey, rows := &w.history, w.formatUsedKey(order.Key), order.ListOutputs(0, len(order.Rows))
	outcome := prunedOutcome{Digest: w.computeOrderDigest(order.Key, order.PayoutID, rows)}
	if !slices.ContainsFunc(order.Rows, mayBePaid) && !w.mayBePaidLater(order) {
		outcome.Status = StatusRejected
	} else if !slices.ContainsFunc(order.Rows, func(row orderbook.Row) bool { return row.Status != orderbook.StatusConfirmed }) {
		outcome.Status = StatusConfirmed
	}
	w.stage(formatRecordKey(paymentPrefix, order.Number), nil)
	w.stage(usedKey, encodeRecord(usedKeyRecord{order.Number, order.ListFingerprints(), outcome}))
	history.usedKeys[usedKey], history.maxPrunedNumber = outcome, max(history.maxPrunedNumber, order.Number)
	delete(history.byKey, order.Key)
	for _, fingerprint := range order.ListFingerprints() {
		history.prunedFingerprints[fingerprint] = true
	}
	w.stagePrunedRecipients(order)
	if isPaidList(order) {
		listKey := w.formatListKey(rows)
		w.stage(listKey, encodeRecord(order.CreatedAt))
		history.prunedLists[listKey] = order.CreatedAt
	}
}

// mayBePaidLater reports whether a later payment of the order's list, such as a retry, may have paid a row or still can.
func (w *wallet) mayBePaidLater(order *orderbook.Order) bool {
	return slices.ContainsFunc(slices.Concat(w.history.final, w.book.Orders), func(other *orderbook.Order) bool {
		isLater := other.Number > order.Number && getListKey(other) == getListKey(order)
		return isLater && (!other.IsFinal() || slices.ContainsFunc(other.Rows, mayBePaid))
	})
}

// checkUsedKey returns an error if a payment that has left the history had the key of order.
func (w *wallet) checkUsedKey(order Order) error {
	if len(w.history.usedKeys) == 0 {
		return nil
	}
	switch outcome, found := w.history.usedKeys[w.formatUsedKey(order.Key)]; {
	case !found:
		return nil
	case outcome.Digest != "" && outcome.Digest != w.computeOrderDigest(order.Key, order.PayoutID, convertOutputs(order.Outputs)):
		return fmt.Errorf("%w (%w)", ErrKeyReused, ErrAlreadyFinal)
	case outcome.Status == StatusConfirmed:
		return ErrPaidEarlier
	case outcome.Status == StatusRejected:
		return ErrUnpaidEarlier
	}
	return ErrAlreadyFinal
}

// computeOrderDigest covers the key, so that a search over rows must guess that too.
func (w *wallet) computeOrderDigest(key string, payoutID []byte, rows []ledger.Output) string {
	return w.formatHashedKey("", appendRows(wire.AppendSized(wire.AppendSized(nil, []byte(key)), payoutID), rows))
}

func convertOutputs(outputs []Output) []ledger.Output {
	rows := make([]ledger.Output, len(outputs))
	for index, output := range outputs {
		rows[index] = ledger.Output{Recipient: output.Recipient.GetIndex(), Amount: output.Amount}
	}
	return rows
}

func appendRows(data []byte, rows []ledger.Output) []byte {
	for _, row := range rows {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, row.Recipient), row.Amount)
	}
	return data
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
	return w.formatHashedKey(listPrefix, appendRows(nil, rows))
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
