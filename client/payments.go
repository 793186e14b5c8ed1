package client

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"reflect"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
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
	existing, err := w.findOrder(order)
	if err != nil {
		return Payment{}, err
	} else if existing != nil {
		return w.takeSnapshot(existing), nil
	}
	added := w.newOrder(order)
	w.book.AddOrder(added)
	w.outbox.NoteUnsigned()
	return w.commitOrder(added)
}

// findOrder returns the payment with the key of order, or nil if order can be added.
func (w *wallet) findOrder(order Order) (*orderbook.Order, error) {
	existing := w.history.byKey[order.Key]
	isSameOutput := func(row orderbook.Row, output Output) bool { return getOutput(row) == output }
	w.expireDeadlines()
	switch err := w.checkUsedKey(order); {
	case w.failure != nil:
		return nil, w.failure
	case existing == nil && err != nil:
		return nil, err
	case existing == nil && w.countOpenRows()+len(order.Outputs) > w.config.MaxQueuedRows:
		return nil, fmt.Errorf("%w: %d rows are queued, the order has %d, and the limit is %d",
			ErrQueueFull, w.countOpenRows(), len(order.Outputs), w.config.MaxQueuedRows)
	case existing == nil:
		return nil, nil
	case !bytes.Equal(existing.PayoutID, order.PayoutID),
		!slices.EqualFunc(existing.Rows, order.Outputs, isSameOutput):
		return nil, ErrKeyReused
	}
	return existing, nil
}

func (w *wallet) newOrder(order Order) *orderbook.Order {
	added := &orderbook.Order{
		Number: w.history.nextNumber, Key: order.Key, Status: orderbook.StatusQueued,
		Rows:      make([]orderbook.Row, len(order.Outputs)),
		CreatedAt: readWallClock(w.config), PayoutID: slices.Clone(order.PayoutID),
		IsUntagged: order.HasRandomKey, NeedsStart: order.HasRandomKey, IsKeyNew: order.IsKeyNew, IsRepeat: order.IsRepeat,
		MayBeRerun: order.MayBeRerun, List: (*orderbook.ListLink)(order.List.clone()),
	}
	if first := w.history.byKey[getListKey(added)]; first != nil && order.IsKeyNew && len(order.PayoutID) == 0 {
		added.FirstCompared = w.book.FindFirstCompared(first)
	}
	for index, output := range order.Outputs {
		added.Rows[index] = orderbook.Row{
			Recipient: output.Recipient.GetIndex(), Amount: output.Amount, Status: orderbook.StatusQueued,
		}
	}
	return added
}

// commitOrder stores an order that was just added to the book. If that fails, the wallet does not show it.
func (w *wallet) commitOrder(added *orderbook.Order) (Payment, error) {
	w.noteCreation(added)
	w.stageAccount()
	if err := w.commit(); err != nil {
		w.book.Orders = slices.DeleteFunc(w.book.Orders, func(other *orderbook.Order) bool { return other == added })
		return Payment{}, err
	}
	w.indexOrder(added, 0)
	w.armDeadline()
	return w.takeSnapshot(added), nil
}

func readWallClock(config *Config) time.Time { return clampTime(config.WallClock()) }

// clampTime limits instant to the years that JSON can encode.
func clampTime(instant time.Time) time.Time {
	const maxMilliseconds = 1 << 47 // the year 6429
	return time.UnixMilli(min(max(instant.UnixMilli(), 0), maxMilliseconds)).UTC()
}

func isValidAmount(amount uint64) bool { return amount > 0 && amount <= ledger.MaxAmount }

func (o *Order) validate() error {
	switch {
	case len(o.Key) == 0 || len(o.Key) > maxKeySize || !utf8.ValidString(o.Key):
		return fmt.Errorf("%w: Key must be 1 to %d bytes of UTF-8, and has %d bytes",
			ErrInvalidPayment, maxKeySize, len(o.Key))
	case len(o.Outputs) == 0:
		return fmt.Errorf("%w: Outputs is empty", ErrInvalidPayment)
	case o.List.validate() != nil:
		return o.List.validate()
	case len(o.PayoutID) != 0 && len(o.PayoutID) != len(ledger.PayoutID{}):
		return fmt.Errorf("%w: PayoutID has %d bytes, expected %d",
			ErrInvalidPayment, len(o.PayoutID), len(ledger.PayoutID{}))
	}
	for index, output := range o.Outputs {
		if output.Recipient.GetIndex() >= ledger.MaxAccounts {
			return fmt.Errorf("%w: row %d has no valid recipient", ErrInvalidPayment, index+1)
		}
		if !isValidAmount(output.Amount) {
			return fmt.Errorf("%w: row %d has amount %d, expected 1 to %d",
				ErrInvalidPayment, index+1, output.Amount, uint64(ledger.MaxAmount))
		}
	}
	return nil
}

// changePayment calls change on the payment with key and commits the result, unless change fails.
func (w *wallet) changePayment(key string, change func(target *orderbook.Order) error) (Payment, error) {
	w.mutex.Lock()
	defer w.unlock()
	target := w.history.byKey[key]
	switch {
	case w.failure != nil:
		return Payment{}, w.failure
	case target == nil:
		return Payment{}, w.newUnknownKeyError(key)
	}
	if err := change(target); err != nil {
		return w.takeSnapshot(target), err
	}
	if w.mayBeUnsent(target) {
		w.stageAccount() // for OnlineAt
	}
	if err := w.commit(); err != nil {
		return Payment{}, err
	}
	return w.takeSnapshot(target), nil
}

// Cancel asks the ledger to record the open rows of a payment as cancelled, so that no copy of the wallet and no
// carrier can pay them. They stay open until a proof shows whether the cancellation or the payment executed first.
func (c *Client) Cancel(key string) (Payment, error) {
	return c.wallet.changePayment(key, c.wallet.cancelOrder)
}

func (w *wallet) cancelOrder(target *orderbook.Order) error {
	switch {
	case target.CancelRequested:
	case target.IsFinal():
		return ErrAlreadyFinal
	default:
		w.book.Cancel(target)
	}
	return nil
}

// SendDirectly makes this phone send a payment in its next packets: one that waits for Payment.LeavesAt, or one of
// SignCode. The payment still executes once. The code stays valid, unless its sale must first be compared with the
// transactions of other copies. An outage that lasts for over two minutes after the call delays the payment.
func (c *Client) SendDirectly(key string) (Payment, error) {
	return c.wallet.changePayment(key, func(target *orderbook.Order) error {
		if target.IsFinal() {
			return ErrAlreadyFinal
		}
		c.wallet.book.SendDirectly(target)
		c.wallet.noteDirectSend(target)
		return nil
	})
}

// ResolveHeld ends StatusHeld, once the user has checked the balance or asked the recipients. With payAgain
// the held rows are queued, or signed if the order came from SignCode, and otherwise they become StatusDismissed.
// Rows that another copy is proven to have executed under the same key get that outcome, and are not paid again, also
// if the other rows differ. Any other row whose account it has paid since the key's first use is dismissed.
// In a list outside a payout, every remaining row whose account another copy has ever paid is held again.
// A list under a payout dismisses nothing. Every remaining row whose account another copy has ever paid from the account's
// own money is held again, unless the list has IsRepeat and its key cannot have been used without a payout.
// It returns ErrPartlyHeld while other rows await an outcome, because those may yet be held too.
func (c *Client) ResolveHeld(key string, payAgain bool) (Payment, error) {
	if payAgain {
		return c.resolveHeld(key, orderbook.DecisionPay)
	}
	return c.resolveHeld(key, orderbook.DecisionDismiss)
}

// PayAllHeld is ResolveHeld with payAgain, but also pays the accounts that other copies have paid, as a new week's list
// must. If another copy has paid part of this very list under another key, those rows are paid twice. A retry or
// correction still holds each row whose account another copy may have paid since its list began.
func (c *Client) PayAllHeld(key string) (Payment, error) {
	return c.resolveHeld(key, orderbook.DecisionPayAll)
}

func (c *Client) resolveHeld(key string, decision orderbook.Decision) (Payment, error) {
	book := c.wallet.book
	return c.wallet.changePayment(key, func(target *orderbook.Order) error {
		if !target.HasRow(orderbook.StatusHeld) {
			return ErrNotHeld
		}
		if !target.IsHeld() {
			return ErrPartlyHeld
		}
		c.wallet.stageAccount()
		book.ResolveHeld(target, decision)
		if target.NeedsCode() {
			book.SignCode(target)
		}
		return nil
	})
}

// GetPayment returns the payment with the idempotency key, or ErrUnknownPayment.
func (c *Client) GetPayment(key string) (Payment, error) {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	c.wallet.expireDeadlines()
	if found := c.wallet.history.byKey[key]; found != nil {
		return c.wallet.takeSnapshot(found), nil
	}
	return Payment{}, c.wallet.newUnknownKeyError(key)
}

func (w *wallet) newUnknownKeyError(key string) error {
	if _, found := w.history.usedKeys[w.formatUsedKey(key)]; found {
		return ErrPruned
	}
	return ErrUnknownPayment
}

// ListPayments returns the open payments and the latest Config.HistoryLimit final ones, in the order of their Pay calls.
func (c *Client) ListPayments() []Payment { return c.wallet.listPayments(c.wallet.config.HistoryLimit) }

// ListRetainedPayments is ListPayments with the payments of Config.KeepRepeatablePayments.
func (c *Client) ListRetainedPayments() []Payment { return c.wallet.listPayments(math.MaxInt) }

func (w *wallet) listPayments(finalLimit int) []Payment {
	w.mutex.Lock()
	defer w.unlock()
	w.expireDeadlines()
	orders := sortOrders(slices.Concat(w.history.final[max(len(w.history.final)-finalLimit, 0):], w.book.Orders))
	payments := make([]Payment, len(orders))
	for index, order := range orders {
		payments[index] = w.takeSnapshot(order)
	}
	return payments
}

// listOrders returns the open and the final orders by number.
func (w *wallet) listOrders() []*orderbook.Order {
	return sortOrders(slices.Concat(w.history.final, w.book.Orders))
}

func sortOrders(orders []*orderbook.Order) []*orderbook.Order {
	slices.SortFunc(orders, func(a, b *orderbook.Order) int { return cmp.Compare(a.Number, b.Number) })
	return orders
}

// publishOrder follows a successful commit. It reports no change that a Payment does not show, such as a new limit.
func (w *wallet) publishOrder(order *orderbook.Order) {
	isNew, before := w.history.byKey[order.Key] == nil, w.takeSnapshot(order)
	order.MarkStored()
	if isNew || !reflect.DeepEqual(before, w.takeSnapshot(order)) {
		w.notifyPayment(order)
	}
}

func (w *wallet) notifyPayment(changed *orderbook.Order) {
	if w.config.OnUpdate != nil {
		queueCallback(w, w.config.OnUpdate, w.takeSnapshot(changed))
	}
}

func getOutput(row orderbook.Row) Output { return Output{AccountFromIndex(row.Recipient), row.Amount} }

// takeSnapshot returns the durable state of a payment. A change that the Store may lack is never shown.
func (w *wallet) takeSnapshot(order *orderbook.Order) Payment {
	stored := order.GetStored()
	convertStatus := func(status orderbook.Status) Status {
		if order.IsOverdue {
			return Status(status).markOverdue()
		}
		return Status(status)
	}
	payment := Payment{
		Key: stored.Key, Status: convertStatus(stored.Status), Rows: make([]Row, len(stored.Rows)),
		CreatedAt: stored.CreatedAt, FinalAt: stored.FinalAt, LeavesAt: w.estimateDeparture(stored),
		CancelRequested: stored.CancelRequested, PayoutID: slices.Clone(stored.PayoutID), Code: stored.Code,
		SaleID: stored.SaleID, NeedsCode: stored.NeedsCode(), IsSentDirectly: stored.IsCarried && stored.IsSentDirectly,
		FinalPhoneTime: stored.FinalPhoneTime, HasPrunedSuccessor: stored.Number < w.history.maxPrunedNumber,
		List: (*ListLink)(stored.List).clone(),
	}
	if stored.CancelRequested {
		payment.Code = "" // Whoever scanned it could still make the payment execute.
	}
	for index, row := range stored.Rows {
		_, reason := convertOutcome(row.Outcome)
		payment.Rows[index] = Row{getOutput(row), convertStatus(row.Status), reason, row.TransactionID}
	}
	return payment
}

func (s Status) markOverdue() Status {
	if s == StatusQueued || s == StatusSent {
		return StatusUnconfirmed
	}
	return s
}

func (w *wallet) countOpenRows() (count int) {
	for _, order := range w.book.Orders {
		for index := range order.Rows {
			if !order.Rows[index].Status.IsFinal() {
				count++
			}
		}
	}
	return count
}
