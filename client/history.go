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

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

// RepeatWindow is how long Config.KeepRepeatablePayments keeps a payment after its outcome, at least.
const RepeatWindow = time.Hour

// paymentHistory indexes the payments, and holds those that have left the book.
type paymentHistory struct {
	config    *Config
	genesis   *chain.Genesis
	networkID string
	wallClock wallClock
	link      headerSource
	batch     *recordBatch
	book      *orderbook.Book
	balance   *balanceTracker
	reporter  *paymentReporter
	paidLog   *paidLog

	byKey      map[string]*orderbook.Order // open and final
	final      []*orderbook.Order          // by time of the outcome
	usedKeys   map[string]prunedOutcome    // by record key
	nextNumber uint64
	finalCount uint64 // the highest Order.FinalNumber
	// prunedOldNumber is the highest number of a payment that an earlier release has pruned.
	prunedOldNumber uint64
}

// indexOrder adds a stored payment that was created age ago.
func (h *paymentHistory) indexOrder(order *orderbook.Order, age time.Duration) {
	if h.nextNumber = max(h.nextNumber, order.Number+1); order.IsTakeover() {
		return
	}
	if h.byKey[order.Key] = order; order.IsFinal() {
		return
	}
	h.reporter.watchDeadline(order, age)
}

// addFinal moves an order to the history. A final status without a proof gets the time of the latest one.
func (h *paymentHistory) addFinal(order *orderbook.Order) {
	h.finalCount++
	order.FinalNumber, order.FinalPhoneTime = h.finalCount, h.wallClock.readTime()
	if order.FinalAt.IsZero() || order.HasRow(orderbook.StatusDismissed) {
		order.FinalAt = h.getProvenTime()
	}
	h.final = append(h.final, order)
}

// getProvenTime returns a certified time that has passed.
func (h *paymentHistory) getProvenTime() time.Time {
	header, _ := h.link.GetLatestHeader()
	times := []time.Time{h.genesis.GetSlotStart(header.Slot), h.balance.Proven.Time}
	if final := h.final; len(final) > 0 {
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
func (h *paymentHistory) buildRetentionFilter(recent []*orderbook.Order) func(*orderbook.Order) bool {
	isRetained := make(map[string]bool) // by list, since an earlier release stored one as several payments
	for _, order := range append(slices.Concat(recent, h.book.Orders), h.findLatestList(h.book.Orders)) {
		if order != nil {
			isRetained[getListKey(order)] = true
		}
	}
	filter := func(order *orderbook.Order) bool { return isRetained[getListKey(order)] }
	if !h.config.KeepRepeatablePayments {
		return filter
	}
	provenTime, phoneTime, listKeys := h.getProvenTime(), h.wallClock.readTime(), make(map[string]bool)
	for _, order := range slices.Backward(h.final) {
		if order.IsList {
			listKeys[getListKey(order)] = true
		}
		age := min(provenTime.Sub(order.FinalAt), phoneTime.Sub(order.FinalPhoneTime).Abs())
		if age < RepeatWindow || order.IsList && len(listKeys) <= h.config.HistoryLimit {
			isRetained[getListKey(order)] = true
		}
	}
	return filter
}

// pruneHistory replaces the oldest final payments by keyed hashes of their idempotency keys, which stay for ever.
func (h *paymentHistory) pruneHistory() {
	excess := len(h.final) - h.config.HistoryLimit
	if excess <= 0 {
		return
	}
	pruned := slices.DeleteFunc(slices.Clone(h.final[:excess]), h.buildRetentionFilter(h.final[excess:]))
	for _, order := range pruned {
		merged := order
		if order.ListKey != "" {
			merged, _ = h.mergeAttempts(order)
		}
		var outcome prunedOutcome
		if !slices.ContainsFunc(merged.Rows, func(row orderbook.Row) bool { return !row.IsProvenUnpaid() }) {
			outcome = prunedOutcome{Status: StatusRejected, IsProven: true}
		} else if !slices.ContainsFunc(order.Rows, func(row orderbook.Row) bool { return row.Status != orderbook.StatusConfirmed }) {
			outcome.Status = StatusConfirmed
		}
		h.stageUsedKey(order, outcome)
		if h.findLatestList(h.book.Orders) != nil { // A phone that pays no lists keeps no record of its purchases.
			h.paidLog.addPruned(order)
		}
	}
	h.removeOrders(pruned, nil)
}

// replaceOrders removes the earlier attempts of successor. Their other keys cannot be used again.
func (h *paymentHistory) replaceOrders(replaced []*orderbook.Order, successor *orderbook.Order) {
	for _, order := range replaced {
		if h.book.RemoveOrder(order); order.Key != successor.Key {
			h.stageUsedKey(order, prunedOutcome{SuccessorID: successor.ID})
		}
	}
	h.removeOrders(replaced, successor)
}

func (h *paymentHistory) stageUsedKey(order *orderbook.Order, outcome prunedOutcome) {
	usedKey := h.formatUsedKey(order.Key)
	outcome.Digest = h.computeOrderDigest(order.Key, order.PayoutID, ledger.SortOutputs(order.ListOutputs()))
	h.batch.stage(usedKey, encodeRecord(usedKeyRecord{order.Number, outcome}))
	h.usedKeys[usedKey] = outcome
	delete(h.byKey, order.Key)
}

// removeOrders deletes the records of orders, and the receipts that neither another order nor successor needs.
func (h *paymentHistory) removeOrders(orders []*orderbook.Order, successor *orderbook.Order) {
	if len(orders) == 0 {
		return
	}
	h.removeFinal(orders...)
	for _, order := range orders {
		h.batch.stage(formatRecordKey(paymentPrefix, order.Number), nil)
	}
	if h.config.DiscardReceipts {
		return
	}
	retained := slices.Concat(h.final, h.book.Orders)
	if successor != nil {
		retained = append(retained, successor)
	}
	retainedIDs := listTransactionIDs(retained...)
	for _, id := range listTransactionIDs(orders...) {
		if !slices.Contains(retainedIDs, id) {
			h.batch.stage(receiptPrefix+id, nil)
		}
	}
}

// checkUsedKey returns an error if a payment that has left the history had the key of order.
func (h *paymentHistory) checkUsedKey(order Order) error {
	if len(h.usedKeys) == 0 {
		return nil
	}
	hasDigest := func(digest string, rows []ledger.Output) bool { // Earlier releases did not sort the rows.
		return digest == h.computeOrderDigest(order.Key, order.PayoutID, rows) ||
			digest == h.computeOrderDigest(order.Key, order.PayoutID, ledger.SortOutputs(rows))
	}
	switch outcome, found := h.usedKeys[h.formatUsedKey(order.Key)]; {
	case !found:
		return nil
	case outcome.SuccessorID != nil:
		return h.newSuccessorError(outcome, ErrAlreadyFinal)
	case outcome.Digest != "" && !hasDigest(outcome.Digest, convertOutputs(order.Outputs)):
		return fmt.Errorf("%w (%w)", ErrKeyReused, ErrAlreadyFinal)
	case outcome.Status == StatusConfirmed:
		return ErrPaidEarlier
	case outcome.Status == StatusRejected && (outcome.IsProven || h.book.UnknownEnd == 0):
		return ErrUnpaidEarlier
	}
	return ErrAlreadyFinal
}

// newSuccessorError returns an *OtherKeyError if the history has the successor of outcome, and otherwise prunedErr.
func (h *paymentHistory) newSuccessorError(outcome prunedOutcome, prunedErr error) error {
	for _, order := range h.listOrders() {
		if outcome.SuccessorID != nil && bytes.Equal(order.ID, outcome.SuccessorID) {
			return &OtherKeyError{order.Key, prunedErr}
		}
	}
	return prunedErr
}

// computeOrderDigest includes the key, so that a search over rows must guess that too.
func (h *paymentHistory) computeOrderDigest(key string, payoutID []byte, rows []ledger.Output) string {
	return h.formatHashedKey("", appendRows(wire.AppendSized(wire.AppendSized(nil, []byte(key)), payoutID), rows))
}

func appendRows(data []byte, rows []ledger.Output) []byte {
	for _, row := range rows {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(data, row.Recipient), row.Amount)
	}
	return data
}

func (h *paymentHistory) formatHashedKey(prefix string, data []byte) string {
	hash := hmac.New(sha256.New, []byte(h.networkID))
	hash.Write(data)
	return prefix + hex.EncodeToString(hash.Sum(nil)[:12])
}

func (h *paymentHistory) formatUsedKey(idempotencyKey string) string {
	return h.formatHashedKey(usedKeyPrefix, []byte(idempotencyKey))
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

// mergeAttempts returns order with the rows of every payment that an earlier release made for its list, and those payments.
func (h *paymentHistory) mergeAttempts(order *orderbook.Order) (merged *orderbook.Order, attempts []*orderbook.Order) {
	merged = new(orderbook.Order)
	*merged = *order
	merged.Rows = nil
	for _, other := range h.listOrders() {
		if getListKey(other) == getListKey(order) {
			merged.Rows, attempts = append(merged.Rows, other.ListRowsWithSource()...), append(attempts, other)
			merged.OutcomeEnd = max(merged.OutcomeEnd, other.OutcomeEnd)
		}
	}
	merged.IsList = attempts[0].IsList // Release 0.4.0 linked every retry to a list, also that of a single payment.
	return merged, attempts
}

// findLatestList returns the last list that was entered, of the final and the open orders, or nil.
func (h *paymentHistory) findLatestList(open []*orderbook.Order) (latest *orderbook.Order) {
	for _, order := range slices.Concat(h.final, open) {
		if order.IsList && (latest == nil || order.Number > latest.Number) {
			latest = order
		}
	}
	return latest
}

func (h *paymentHistory) newUnknownKeyError(key string) error {
	if outcome, found := h.usedKeys[h.formatUsedKey(key)]; found {
		return h.newSuccessorError(outcome, ErrPruned)
	}
	return ErrUnknownPayment
}

// listOrders returns the open and the final orders by number.
func (h *paymentHistory) listOrders() []*orderbook.Order {
	return sortPayments(h.final, h.book.Orders)
}

func sortPayments(final, open []*orderbook.Order) []*orderbook.Order {
	orders := slices.DeleteFunc(slices.Concat(final, open), (*orderbook.Order).IsTakeover)
	slices.SortFunc(orders, func(a, b *orderbook.Order) int { return cmp.Compare(a.Number, b.Number) })
	return orders
}

func (h *paymentHistory) countOpenRows() (count int) {
	for _, order := range h.book.Orders {
		for index := range order.Rows {
			if !order.Rows[index].Status.IsFinal() && !order.IsTakeover() {
				count++
			}
		}
	}
	return count
}

// findCodePayment returns the order of which transaction is a code, or nil.
func (h *paymentHistory) findCodePayment(transaction ledger.Transaction, contents *ledger.UnsignedTransaction) *orderbook.Order {
	id := transaction.ComputeID().String()
	for _, order := range h.listOrders() {
		hasOrderID := len(contents.Orders) == 1 && bytes.Equal(contents.Orders[0].ID[:], order.ID)
		if order.CodeID == id || hasOrderID || len(order.Rows) == 1 && order.Rows[0].TransactionID == id {
			return order
		}
	}
	return nil
}
