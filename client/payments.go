package client

import (
	"math"

	"github.com/bilvana/mixledger/client/orderbook"
)

// changePayment calls change on the payment with key and commits the result, unless change fails.
func (w *wallet) changePayment(key string, change func(target *orderbook.Order) error) (Payment, error) {
	w.mutex.Lock()
	defer w.unlock()
	target := w.history.byKey[key]
	switch {
	case w.checkActive() != nil:
		return Payment{}, w.checkActive()
	case target == nil:
		return Payment{}, w.history.newUnknownKeyError(key)
	}
	if err := change(target); err != nil {
		return w.reporter.takeSnapshot(target), err
	}
	if w.outage.mayBeUnsent(target) {
		w.batch.stageAccount() // for OnlineAt
	}
	if err := w.commit(); err != nil {
		return Payment{}, err
	}
	return w.reporter.takeSnapshot(target), nil
}

// Cancel asks the ledger to record the open rows of a payment as cancelled, so that no copy of the wallet and no
// carrier can pay them. They stay open until a proof shows whether the cancellation or the payment executed first.
// Held rows become StatusDismissed.
func (c *Client) Cancel(key string) (Payment, error) {
	return c.wallet.changePayment(key, c.wallet.orders.cancelOrder)
}

func (e *orderEntry) cancelOrder(target *orderbook.Order) error {
	switch {
	case target.CancelRequested && !target.HasRow(orderbook.StatusHeld):
	case target.IsFinal():
		return ErrAlreadyFinal
	default:
		e.book.Cancel(target)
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
		c.wallet.outage.noteDirectSend(target)
		return nil
	})
}

// GetPayment returns the payment with the idempotency key, or ErrUnknownPayment.
func (c *Client) GetPayment(key string) (Payment, error) {
	c.wallet.mutex.Lock()
	defer c.wallet.unlock()
	c.wallet.deadlines.expireDeadlines()
	if found := c.wallet.history.byKey[key]; found != nil {
		return c.wallet.reporter.takeSnapshot(found), nil
	}
	return Payment{}, c.wallet.history.newUnknownKeyError(key)
}

// ListLaterRecipients returns the accounts in Plan.Earlier for a Retry of key with the same rows. isPayout says that the
// retry is under a payout, if the payment has none.
func (c *Client) ListLaterRecipients(key string, isPayout bool) (recipients []Account) {
	order := Order{Key: key}
	if payment, err := c.GetPayment(key); err == nil && isPayout && len(payment.PayoutID) == 0 {
		order.PayoutID = DerivePayoutID(key) // Any payout gives the same comparison.
	}
	plan, _ := c.PlanOrder(order, true) // An order without a plan has no earlier payments.
	for _, earlier := range plan.Earlier {
		for _, row := range earlier.Rows {
			recipients = append(recipients, row.Recipient)
		}
	}
	return recipients
}

// ListPayments returns the open payments and the latest Config.HistoryLimit final ones, in the order of their Pay calls.
func (c *Client) ListPayments() []Payment { return c.wallet.listPayments(c.wallet.config.HistoryLimit) }

// ListRetainedPayments is ListPayments with the payments of Config.KeepRepeatablePayments.
func (c *Client) ListRetainedPayments() []Payment { return c.wallet.listPayments(math.MaxInt) }

func (w *wallet) listPayments(finalLimit int) []Payment {
	w.mutex.Lock()
	defer w.unlock()
	w.deadlines.expireDeadlines()
	orders := sortPayments(w.history.final[max(len(w.history.final)-finalLimit, 0):], w.book.Orders)
	payments := make([]Payment, len(orders))
	for index, order := range orders {
		payments[index] = w.reporter.takeSnapshot(order)
	}
	return payments
}
