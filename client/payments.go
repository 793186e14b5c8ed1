package client

import (
	"cmp"
	"math"
	"reflect"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

func readWallClock(config *Config) time.Time { return clampTime(config.WallClock()) }

// clampTime limits instant to the years that JSON can encode.
func clampTime(instant time.Time) time.Time {
	const maxMilliseconds = 1 << 47 // the year 6429
	return time.UnixMilli(min(max(instant.UnixMilli(), 0), maxMilliseconds)).UTC()
}

// changePayment calls change on the payment with key and commits the result, unless change fails.
func (w *wallet) changePayment(key string, change func(target *orderbook.Order) error) (Payment, error) {
	w.mutex.Lock()
	defer w.unlock()
	target := w.history.byKey[key]
	switch {
	case w.checkActive() != nil:
		return Payment{}, w.checkActive()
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
// Held rows become StatusDismissed.
func (c *Client) Cancel(key string) (Payment, error) {
	return c.wallet.changePayment(key, c.wallet.cancelOrder)
}

func (w *wallet) cancelOrder(target *orderbook.Order) error {
	switch {
	case target.CancelRequested && !target.HasRow(orderbook.StatusHeld):
	case target.IsFinal():
		return ErrAlreadyFinal
	default:
		w.book.Cancel(target)
	}
	return nil
}

// SendDirectly makes this phone send a payment in its next packets: one that waits for Payment.LeavesAt, or one of
// SignCode. The payment still executes once. The code stays valid. An outage that
// lasts for over two minutes after the call delays the payment.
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

// ListLaterRecipients returns the accounts that other payments in the history have paid since the first attempt under key, or
// may still pay. One of those may have been in place of an unpaid row, so ask the user before Retry pays its account.
// isPayout says that the retry is under a payout, whose approval decides about other payouts' rows.
func (c *Client) ListLaterRecipients(key string, isPayout bool) (recipients []Account) {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	target := w.history.byKey[key]
	if target == nil {
		return nil
	}
	for _, other := range w.listOrders() {
		if getListKey(other) == getListKey(target) || other.Number < target.GetFirstNumber() || isPayout && len(other.PayoutID) > 0 {
			continue
		}
		for _, row := range other.Rows {
			isLater := !row.IsInherited || other.GetFirstNumber() > target.GetFirstNumber()
			if isLater && (row.MayBePaid() || !row.Status.IsFinal()) {
				recipients = append(recipients, AccountFromIndex(row.Recipient))
			}
		}
	}
	return recipients
}

func (w *wallet) newUnknownKeyError(key string) error {
	if outcome, found := w.history.usedKeys[w.formatUsedKey(key)]; found {
		return w.newSuccessorError(outcome, ErrPruned)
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
	orders := sortPayments(w.history.final[max(len(w.history.final)-finalLimit, 0):], w.book.Orders)
	payments := make([]Payment, len(orders))
	for index, order := range orders {
		payments[index] = w.takeSnapshot(order)
	}
	return payments
}

// listOrders returns the open and the final orders by number.
func (w *wallet) listOrders() []*orderbook.Order {
	return sortPayments(w.history.final, w.book.Orders)
}

func sortPayments(final, open []*orderbook.Order) []*orderbook.Order {
	orders := slices.DeleteFunc(slices.Concat(final, open), (*orderbook.Order).IsTakeover)
	slices.SortFunc(orders, func(a, b *orderbook.Order) int { return cmp.Compare(a.Number, b.Number) })
	return orders
}

// publishOrder follows a successful commit. It reports no change that a Payment does not show.
func (w *wallet) publishOrder(order *orderbook.Order) {
	isNew, before := w.history.byKey[order.Key] != order, w.takeSnapshot(order)
	order.MarkStored()
	if isNew || !reflect.DeepEqual(before, w.takeSnapshot(order)) {
		w.notifyPayment(order)
	}
}

func (w *wallet) notifyPayment(changed *orderbook.Order) {
	if w.config.OnUpdate != nil && !changed.IsTakeover() {
		queueCallback(w, w.config.OnUpdate, w.takeSnapshot(changed))
	}
}

// takeSnapshot returns the durable state of a payment. A change that the Store may lack is never shown.
func (w *wallet) takeSnapshot(order *orderbook.Order) Payment {
	stored := order.GetStored()
	convertStatus := func(status orderbook.Status) Status {
		if order.IsOverdue || w.book.IsReplaced {
			return Status(status).markOverdue()
		}
		return Status(status)
	}
	payment := Payment{
		Key: stored.Key, Status: convertStatus(stored.Status), Rows: make([]Row, len(stored.Rows)),
		CreatedAt: stored.CreatedAt, FinalAt: stored.FinalAt, LeavesAt: w.estimateDeparture(stored),
		CancelRequested: stored.CancelRequested, PayoutID: slices.Clone(stored.PayoutID), Code: stored.Code,
		SaleID: stored.SaleID, NeedsCode: stored.NeedsCode(), IsSentDirectly: stored.IsCarried && stored.IsSentDirectly,
		FinalPhoneTime: stored.FinalPhoneTime, IsList: stored.IsList, IsCarried: stored.IsCarried,
		IsKeyOld: stored.IsKnownToOtherWallet(),
	}
	if stored.ListKey != stored.Key {
		payment.AmendedKey = stored.ListKey
	}
	if stored.CancelRequested || w.book.IsReplaced {
		payment.Code, payment.NeedsCode = "", false // Whoever scanned it could still make the payment execute.
	}
	if w.book.IsReplaced {
		payment.LeavesAt = time.Time{}
	}
	for index, row := range stored.Rows {
		_, reason := convertOutcome(row.Outcome)
		if row.IsInherited && row.Status == orderbook.StatusConfirmed {
			reason = ReasonAlreadyPaid
		} else if row.IsAbandoned {
			reason = ReasonWalletReplaced
		}
		payment.Rows[index] = Row{convertOutput(row.GetOutput()), convertStatus(row.Status), reason, row.TransactionID, row.IsDropped}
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
			if !order.Rows[index].Status.IsFinal() && !order.IsTakeover() {
				count++
			}
		}
	}
	return count
}
