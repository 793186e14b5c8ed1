package client

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/ledger"
)

const maxKeySize = 128

// Pay durably queues order and returns at once; the payment leaves in the next payload
// packets that have room. It works while disconnected. Repeating an order returns the
// existing payment. After a storage error the order may or may not be queued: reopen
// the wallet and repeat it with the same key.
func (c *Client) Pay(order Order) (Payment, error) { return c.wallet.addOrder(order, "", nil) }

// addOrder stores a new order. If the order is still unpaid, prepare may change it within the same commit.
// An order for prepare is refused unless canSignCode, because it cannot wait for a reply.
func (w *wallet) addOrder(order Order, saleID string, prepare func(added *payment)) (Payment, error) {
	if err := order.validate(); err != nil {
		return Payment{}, err
	}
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
	if w.isUsedKey(order.Key) {
		return Payment{}, ErrAlreadyFinal
	}
	if prepare != nil && !w.canSignCode() {
		return Payment{}, ErrNotSynchronized
	}
	if w.queuedRowCount+len(order.Outputs) > w.config.MaxQueuedRows {
		return Payment{}, fmt.Errorf("%w: %d rows are queued, the order has %d, and the limit is %d",
			ErrQueueFull, w.queuedRowCount, len(order.Outputs), w.config.MaxQueuedRows)
	}
	added := &payment{paymentRecord: paymentRecord{Number: w.nextNumber, IsRepeat: order.IsRepeat, Payment: Payment{
		Key: order.Key, Status: StatusQueued, Rows: make([]Row, len(order.Outputs)),
		CreatedAt: readWallClock(w.config), PayoutID: slices.Clone(order.PayoutID), SaleID: saleID,
	}}}
	for i, output := range order.Outputs {
		added.Rows[i] = Row{Output: output, Status: StatusQueued}
	}
	if added.Number == 0 {
		w.stageAccount()
	}
	w.addPayment(added, 0)
	w.markChanged(added)
	if w.screenPayment(added); prepare != nil && countOpenRows(added.Rows) > 0 {
		prepare(added)
	}
	if err := w.commit(); err != nil {
		w.removePayment(added)
		return Payment{}, err
	}
	if w.armDeadline(); added.hasRow(StatusQueued) {
		w.outbox.NoteUnsigned()
	}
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

// changePayment calls change on the payment with key and commits the result, unless change fails.
func (w *wallet) changePayment(key string, change func(target *payment) error) (Payment, error) {
	w.mutex.Lock()
	defer w.unlock()
	target := w.byKey[key]
	switch {
	case w.failure != nil:
		return Payment{}, w.failure
	case target == nil:
		return Payment{}, ErrUnknownPayment
	}
	if err := change(target); err != nil {
		return target.takeSnapshot(), err
	}
	if err := w.commit(); err != nil {
		return Payment{}, err
	}
	return target.takeSnapshot(), nil
}

// Cancel tries to stop a payment. For signed rows, also those of a code, the client sends a cancellation
// that competes for their sequence number, and they stay open until a proof shows which of the two executed.
// Unsigned rows are cancelled at once, unless they were queued before Open or the Store is a copy: a later copy of the wallet may
// have paid those, so they stay open until the client has seen the account.
func (c *Client) Cancel(key string) (Payment, error) {
	w := c.wallet
	return w.changePayment(key, func(target *payment) error {
		switch {
		case target.CancelRequested:
			return nil
		case target.Status.IsFinal():
			return ErrAlreadyFinal
		}
		w.markChanged(target)
		if target.CancelRequested = true; !w.mayBePaid(target) {
			w.changeRows(target, StatusQueued, StatusCancelled)
		}
		for _, transaction := range w.transactions {
			isTarget := func(span rowSpan) bool { return span.Payment == target.Number }
			if transaction.Cancel == nil && slices.ContainsFunc(transaction.Spans, isTarget) {
				transaction.Cancel = w.signCancel(transaction.Sequence)
				w.stageTransaction(transaction)
				w.sendTransaction(transaction)
			}
		}
		return nil
	})
}

// changeRows gives the status to to the rows of target that have the open status from.
func (w *wallet) changeRows(target *payment, from, to Status) {
	for i := range target.Rows {
		if row := &target.Rows[i]; row.Status == from {
			w.markChanged(target)
			w.setRowStatus(row, to)
		}
	}
}

func (p *payment) hasRow(status Status) bool {
	return slices.ContainsFunc(p.Rows, func(row Row) bool { return row.Status == status })
}

// setRowStatus requires a row that is not final.
func (w *wallet) setRowStatus(row *Row, status Status) {
	if row.Status = status; status.IsFinal() {
		w.queuedRowCount--
	}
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

// takeSnapshot returns the durable state of the payment. A change that the Store may lack is never shown.
func (p *payment) takeSnapshot() Payment {
	snapshot := p.Payment
	if p.committed != nil {
		snapshot = *p.committed
	}
	snapshot.Rows, snapshot.PayoutID = slices.Clone(snapshot.Rows), slices.Clone(snapshot.PayoutID)
	if p.isOverdue {
		snapshot.Status = snapshot.Status.markOverdue()
		for i := range snapshot.Rows {
			snapshot.Rows[i].Status = snapshot.Rows[i].Status.markOverdue()
		}
	}
	return snapshot
}

func (s Status) markOverdue() Status {
	if s == StatusQueued || s == StatusSent {
		return StatusUnconfirmed
	}
	return s
}

func (p *payment) summarizeRows() Status {
	if p.hasRow(StatusQueued) && (p.hasRow(StatusConfirmed) || p.hasRow(StatusRejected)) {
		return StatusSent
	}
	for _, status := range []Status{StatusSent, StatusQueued, StatusHeld, StatusConfirmed, StatusDismissed, StatusRejected} {
		if p.hasRow(status) {
			return status
		}
	}
	return StatusCancelled
}
