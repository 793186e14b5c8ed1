package client

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/outbox"
)

const maxKeySize = 128

// Pay durably queues order and returns at once; the payment leaves in the next payload
// packets that have room. It works while disconnected. Repeating an order returns the
// existing payment. After a storage error the order may or may not be queued: reopen
// the wallet and repeat it with the same key.
func (c *Client) Pay(order Order) (Payment, error) {
	if err := order.validate(); err != nil {
		return Payment{}, err
	}
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	if w.failure != nil {
		return Payment{}, w.failure
	}
	if existing := w.byKey[order.Key]; existing != nil {
		isSameOutput := func(row Row, output Output) bool { return row.Output == output }
		if !bytes.Equal(existing.PayoutID, order.PayoutID) || !slices.EqualFunc(existing.Rows, order.Outputs, isSameOutput) {
			return Payment{}, ErrKeyReused
		}
		return existing.takeSnapshot(), nil
	}
	if len(w.usedKeys) > 0 && slices.Contains(w.usedKeys, w.formatUsedKey(order.Key)) {
		return Payment{}, ErrAlreadyFinal
	}
	if w.queuedRowCount+len(order.Outputs) > w.config.MaxQueuedRows {
		return Payment{}, fmt.Errorf("%w: %d rows are queued, the order has %d, and the limit is %d",
			ErrQueueFull, w.queuedRowCount, len(order.Outputs), w.config.MaxQueuedRows)
	}
	added := &payment{paymentRecord: paymentRecord{
		Payment: Payment{Key: order.Key, Status: StatusQueued, Rows: make([]Row, len(order.Outputs)), CreatedAt: readWallClock(w.config)},
		Number:  w.nextNumber, PayoutID: slices.Clone(order.PayoutID),
	}}
	for i, output := range order.Outputs {
		added.Rows[i] = Row{Output: output, Status: StatusQueued}
	}
	if added.Number == 0 {
		w.stage(accountKey, encodeRecord(&w.account))
	}
	w.markChanged(added)
	if err := w.commit(); err != nil {
		return Payment{}, err
	}
	w.addPayment(added, 0)
	w.armDeadline()
	return added.takeSnapshot(), nil
}

// readWallClock returns the wall clock, limited to the years that JSON can encode.
func readWallClock(config *Config) time.Time {
	const maxMilliseconds = 1 << 47 // the year 6429
	return time.UnixMilli(min(max(config.WallClock().UnixMilli(), 0), maxMilliseconds)).UTC()
}

func isValidAmount(amount uint64) bool { return amount > 0 && amount <= ledger.MaxAmount }

func (o *Order) validate() error {
	switch {
	case len(o.Key) == 0 || len(o.Key) > maxKeySize || !utf8.ValidString(o.Key):
		return fmt.Errorf("%w: Key must be 1 to %d bytes of UTF-8, and has %d bytes", ErrInvalidPayment, maxKeySize, len(o.Key))
	case len(o.Outputs) == 0:
		return fmt.Errorf("%w: Outputs is empty", ErrInvalidPayment)
	case len(o.PayoutID) != 0 && len(o.PayoutID) != len(ledger.PayoutID{}):
		return fmt.Errorf("%w: PayoutID has %d bytes, expected %d", ErrInvalidPayment, len(o.PayoutID), len(ledger.PayoutID{}))
	}
	for i, output := range o.Outputs {
		if !isValidAmount(output.Amount) {
			return fmt.Errorf("%w: row %d has amount %d, expected 1 to %d", ErrInvalidPayment, i+1, output.Amount, uint64(ledger.MaxAmount))
		}
	}
	return nil
}

// Cancel tries to stop a payment. Unsigned rows are cancelled at once. For signed rows the
// client sends a cancellation that competes for their sequence number, and they stay open
// until a proof shows which of the two executed.
func (c *Client) Cancel(key string) (Payment, error) {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	target := w.byKey[key]
	switch {
	case w.failure != nil:
		return Payment{}, w.failure
	case target == nil:
		return Payment{}, ErrUnknownPayment
	case target.CancelRequested:
		return target.takeSnapshot(), nil
	case target.Status.IsFinal():
		return target.takeSnapshot(), ErrAlreadyFinal
	}
	before := target.Payment
	target.Rows, target.CancelRequested = slices.Clone(target.Rows), true
	for i := range target.Rows {
		if target.Rows[i].Status == StatusQueued {
			w.finishRow(&target.Rows[i], StatusCancelled)
		}
	}
	for _, transaction := range w.transactions {
		isTarget := func(span rowSpan) bool { return span.Payment == target.Number }
		if transaction.Cancel == nil && slices.ContainsFunc(transaction.Spans, isTarget) {
			transaction.Cancel = w.sign(&ledger.Contents{Kind: ledger.KindCancel, Account: w.account.Number, Sequence: transaction.Sequence})
			w.stage(formatRecordKey(transactionPrefix, transaction.Sequence), encodeRecord(transaction))
			w.outbox.Put(outbox.Item{Sequence: transaction.Sequence, Data: transaction.Cancel})
		}
	}
	w.markChanged(target)
	if err := w.commit(); err != nil {
		// The stored payment may still be paid after a restart, so it must not appear cancelled.
		target.Payment = before
		return Payment{}, err
	}
	return target.takeSnapshot(), nil
}

func (w *wallet) finishRow(row *Row, status Status) {
	row.Status = status
	w.queuedRowCount--
}

// GetPayment returns the payment with the idempotency key, or ErrUnknownPayment.
func (c *Client) GetPayment(key string) (Payment, error) {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	if found := c.wallet.byKey[key]; found != nil {
		return found.takeSnapshot(), nil
	}
	return Payment{}, ErrUnknownPayment
}

// ListPayments returns the open payments and the history in the order of their Pay calls.
func (c *Client) ListPayments() []Payment {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	all := slices.Concat(c.wallet.history, c.wallet.open)
	slices.SortFunc(all, func(a, b *payment) int { return cmp.Compare(a.Number, b.Number) })
	payments := make([]Payment, len(all))
	for i, entry := range all {
		payments[i] = entry.takeSnapshot()
	}
	return payments
}

func (p *payment) takeSnapshot() Payment {
	snapshot := p.Payment
	snapshot.Rows = slices.Clone(p.Rows)
	if p.isOverdue && !p.Status.IsFinal() {
		snapshot.Status = StatusUnconfirmed
		for i := range snapshot.Rows {
			if !snapshot.Rows[i].Status.IsFinal() {
				snapshot.Rows[i].Status = StatusUnconfirmed
			}
		}
	}
	return snapshot
}

func summarizeRows(rows []Row) Status {
	hasStatus := func(status Status) bool {
		return slices.ContainsFunc(rows, func(row Row) bool { return row.Status == status })
	}
	switch {
	case hasStatus(StatusSent), hasStatus(StatusQueued) && (hasStatus(StatusConfirmed) || hasStatus(StatusRejected)):
		return StatusSent
	case hasStatus(StatusQueued):
		return StatusQueued
	case hasStatus(StatusConfirmed):
		return StatusConfirmed
	case hasStatus(StatusRejected):
		return StatusRejected
	default:
		return StatusCancelled
	}
}

// armDeadline starts the timer for the earliest deadline, unless it is running.
func (w *wallet) armDeadline() {
	if w.deadlineTimer != nil {
		return
	}
	var earliest time.Time
	for _, entry := range w.open {
		if !entry.isOverdue {
			earliest = gridtimer.Earliest(earliest, entry.startedAt)
		}
	}
	if !earliest.IsZero() {
		w.deadlineTimer = time.AfterFunc(time.Until(earliest.Add(w.readUnconfirmedTimeout())), w.reportOverdue)
	}
}

func (w *wallet) reportOverdue() {
	w.mutex.Lock()
	defer w.unlock()
	if w.deadlineTimer = nil; errors.Is(w.failure, ErrClosed) {
		return
	}
	timeout := w.readUnconfirmedTimeout()
	for _, entry := range w.open {
		if !entry.isOverdue && time.Since(entry.startedAt) >= timeout {
			entry.isOverdue = true
			w.notifyPayment(entry)
		}
	}
	w.armDeadline()
}
