package client

import (
	"bytes"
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
	byKey      map[string]*orderbook.Order // open and final
	final      []*orderbook.Order          // by time of the outcome
	usedKeys   map[string]prunedOutcome    // by record key
	nextNumber uint64
	finalCount uint64 // the highest Order.FinalNumber
}

// indexOrder adds a stored payment that was created age ago.
func (w *wallet) indexOrder(order *orderbook.Order, age time.Duration) {
	if w.history.nextNumber = max(w.history.nextNumber, order.Number+1); order.IsTakeover() {
		return
	}
	if w.history.byKey[order.Key] = order; order.IsFinal() {
		return
	}
	w.addDeadline(age, func() {
		order.IsOverdue = true
		if Status(order.GetStored().Status).markOverdue() == StatusUnconfirmed && !w.book.IsReplaced {
			w.notifyPayment(order)
		}
	})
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

func (h *paymentHistory) removeFinal(removed ...*orderbook.Order) {
	h.final = slices.DeleteFunc(h.final, func(order *orderbook.Order) bool { return slices.Contains(removed, order) })
}

func getListKey(order *orderbook.Order) string { return cmp.Or(order.ListKey, order.Key) }

// buildRetentionFilter returns whether a final order that precedes recent stays. The latest list always does. The
// age of any other must be RepeatWindow by the network's clock and by the phone's, which shows when the wallet learned
// the outcome, unless it was set back.
func (w *wallet) buildRetentionFilter(recent []*orderbook.Order) func(*orderbook.Order) bool {
	isRetained := make(map[string]bool) // by list, since an earlier release stored one as several payments
	for _, order := range append(slices.Concat(recent, w.book.Orders), w.history.findLatestList(w.book.Orders)) {
		if order != nil {
			isRetained[getListKey(order)] = true
		}
	}
	filter := func(order *orderbook.Order) bool { return isRetained[getListKey(order)] }
	if !w.config.KeepRepeatablePayments {
		return filter
	}
	provenTime, phoneTime, listKeys := w.getProvenTime(), readWallClock(w.config), make(map[string]bool)
	for _, order := range slices.Backward(w.history.final) {
		if order.IsList {
			listKeys[getListKey(order)] = true
		}
		age := min(provenTime.Sub(order.FinalAt), phoneTime.Sub(order.FinalPhoneTime).Abs())
		if age < RepeatWindow || order.IsList && len(listKeys) <= w.config.HistoryLimit {
			isRetained[getListKey(order)] = true
		}
	}
	return filter
}

// pruneHistory replaces the oldest final payments by keyed hashes of their idempotency keys, which stay for ever.
func (w *wallet) pruneHistory() {
	excess := len(w.history.final) - w.config.HistoryLimit
	if excess <= 0 {
		return
	}
	pruned := slices.DeleteFunc(slices.Clone(w.history.final[:excess]), w.buildRetentionFilter(w.history.final[excess:]))
	for _, order := range pruned {
		merged := order
		if order.ListKey != "" {
			merged, _ = w.mergeAttempts(order)
		}
		var status Status
		if !slices.ContainsFunc(merged.Rows, orderbook.Row.MayBePaid) && !merged.HasForgottenRow() {
			status = StatusRejected
		} else if !slices.ContainsFunc(order.Rows, func(row orderbook.Row) bool { return row.Status != orderbook.StatusConfirmed }) {
			status = StatusConfirmed
		}
		w.stageUsedKey(order, prunedOutcome{Status: status})
	}
	w.removeOrders(pruned, nil)
}

// replaceOrders removes the earlier attempts of successor. Their other keys cannot be used again.
func (w *wallet) replaceOrders(replaced []*orderbook.Order, successor *orderbook.Order) {
	for _, order := range replaced {
		if w.book.RemoveOrder(order); order.Key != successor.Key {
			w.stageUsedKey(order, prunedOutcome{SuccessorID: successor.ID})
		}
	}
	w.removeOrders(replaced, successor)
}

func (w *wallet) stageUsedKey(order *orderbook.Order, outcome prunedOutcome) {
	usedKey := w.formatUsedKey(order.Key)
	outcome.Digest = w.computeOrderDigest(order.Key, order.PayoutID, ledger.SortOutputs(order.ListOutputs()))
	w.stage(usedKey, encodeRecord(usedKeyRecord{order.Number, outcome}))
	w.history.usedKeys[usedKey] = outcome
	delete(w.history.byKey, order.Key)
}

// removeOrders deletes the records of orders, and the receipts that neither another order nor successor needs.
func (w *wallet) removeOrders(orders []*orderbook.Order, successor *orderbook.Order) {
	if len(orders) == 0 {
		return
	}
	w.history.removeFinal(orders...)
	for _, order := range orders {
		w.stage(formatRecordKey(paymentPrefix, order.Number), nil)
	}
	if w.config.DiscardReceipts {
		return
	}
	retained := slices.Concat(w.history.final, w.book.Orders)
	if successor != nil {
		retained = append(retained, successor)
	}
	retainedIDs := listTransactionIDs(retained...)
	for _, id := range listTransactionIDs(orders...) {
		if !slices.Contains(retainedIDs, id) {
			w.stage(receiptPrefix+id, nil)
		}
	}
}

// checkUsedKey returns an error if a payment that has left the history had the key of order.
func (w *wallet) checkUsedKey(order Order) error {
	if len(w.history.usedKeys) == 0 {
		return nil
	}
	hasDigest := func(digest string, rows []ledger.Output) bool { // Earlier releases did not sort the rows.
		return digest == w.computeOrderDigest(order.Key, order.PayoutID, rows) ||
			digest == w.computeOrderDigest(order.Key, order.PayoutID, ledger.SortOutputs(rows))
	}
	switch outcome, found := w.history.usedKeys[w.formatUsedKey(order.Key)]; {
	case !found:
		return nil
	case outcome.SuccessorID != nil:
		return w.newSuccessorError(outcome, ErrAlreadyFinal)
	case outcome.Digest != "" && !hasDigest(outcome.Digest, convertOutputs(order.Outputs)):
		return fmt.Errorf("%w (%w)", ErrKeyReused, ErrAlreadyFinal)
	case outcome.Status == StatusConfirmed:
		return ErrPaidEarlier
	case outcome.Status == StatusRejected:
		return ErrUnpaidEarlier
	}
	return ErrAlreadyFinal
}

// newSuccessorError returns an *OtherKeyError if the history has the successor of outcome, and otherwise prunedErr.
func (w *wallet) newSuccessorError(outcome prunedOutcome, prunedErr error) error {
	for _, order := range w.listOrders() {
		if outcome.SuccessorID != nil && bytes.Equal(order.ID, outcome.SuccessorID) {
			return &OtherKeyError{order.Key, prunedErr}
		}
	}
	return prunedErr
}

// computeOrderDigest covers the key, so that a search over rows must guess that too.
func (w *wallet) computeOrderDigest(key string, payoutID []byte, rows []ledger.Output) string {
	return w.formatHashedKey("", appendRows(wire.AppendSized(wire.AppendSized(nil, []byte(key)), payoutID), rows))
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

// listTransactionIDs returns the distinct ids of the transactions that hold the orders' rows.
func listTransactionIDs(orders ...*orderbook.Order) (ids []string) {
	isListed := map[string]bool{"": true}
	for _, order := range orders {
		for _, row := range order.Rows {
			if !isListed[row.TransactionID] {
				ids, isListed[row.TransactionID] = append(ids, row.TransactionID), true
			}
		}
	}
	return ids
}
