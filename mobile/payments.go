package mobile

import (
	"errors"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet"
)

// Pay durably queues order and returns its client.Payment as JSON. A carried order needs no Start: the result's code
// is for the seller to scan. A key in use returns its payment, unless the order has AllowRetry.
func (w *Wallet) Pay(order *Order) (string, error) {
	if order == nil {
		return "", newArgumentError(wallet.KindInvalidArgument, "order is nil")
	}
	return encodeResult(callSession(w, !order.order.IsCarried, func(s *wallet.Session) (client.Payment, error) { return s.Pay(order.order) }))
}

// PlanOrder returns what Pay would do with order, as the JSON of a client.Plan. It changes and sends nothing.
func (w *Wallet) PlanOrder(order *Order) (string, error) {
	if order == nil {
		return "", newArgumentError(wallet.KindInvalidArgument, "order is nil")
	}
	return encodeResult(callSession(w, false, func(s *wallet.Session) (wallet.Plan, error) { return s.PlanOrder(order.order) }))
}

// NewRetryOrder returns the order that tries the unpaid rows of a payment again. It starts one attempt, however often it
// is passed to Pay.
func (w *Wallet) NewRetryOrder(idempotencyKey string) (*Order, error) {
	order, err := callSession(w, false, func(s *wallet.Session) (wallet.Order, error) { return s.PrepareRetry(idempotencyKey, nil) })
	return exportResult(&Order{order}, err)
}

// Cancel asks the ledger to cancel a payment, and returns its client.Payment as JSON.
func (w *Wallet) Cancel(idempotencyKey string) (string, error) {
	return encodeResult(callSession(w, true, func(s *wallet.Session) (client.Payment, error) { return s.Client.Cancel(idempotencyKey) }))
}

// SendDirectly sends a carried or delayed payment from this phone now, and returns its client.Payment as JSON.
func (w *Wallet) SendDirectly(idempotencyKey string) (string, error) {
	return encodeResult(callSession(w, true, func(s *wallet.Session) (client.Payment, error) { return s.SendDirectly(idempotencyKey) }))
}

// NewKey returns an idempotency key for Order.MarkKeyNew. A busy wallet sends more payments in a slot with such keys.
func (w *Wallet) NewKey() (string, error) {
	return exportResult(callSession(w, false, func(s *wallet.Session) (string, error) { return s.Client.NewKey(), nil }))
}

// ConfirmNewKeys answers key_may_be_forgotten for good: the user will reuse no key of an earlier phone.
func (w *Wallet) ConfirmNewKeys() error {
	_, err := callSession(w, false, func(s *wallet.Session) (any, error) { return nil, s.Client.ConfirmNewKeys() })
	return exportError(err)
}

// TakeOver stops the earlier phone of a restored wallet now, and not at the first payment.
func (w *Wallet) TakeOver() error {
	_, err := callSession(w, true, func(s *wallet.Session) (any, error) { return nil, s.Client.TakeOver() })
	return exportError(err)
}

// SignTakeoverCode is TakeOver through another phone. Pass the receipt of the result to Scan.
func (w *Wallet) SignTakeoverCode() (string, error) {
	return exportResult(callSession(w, false, func(s *wallet.Session) (string, error) { return s.Client.SignTakeoverCode() }))
}

// GetPayment returns one client.Payment as JSON.
func (w *Wallet) GetPayment(idempotencyKey string) (string, error) {
	return encodeResult(callUnlessForked(w, func(s *wallet.Session) (client.Payment, error) { return s.Client.GetPayment(idempotencyKey) }))
}

// ListPayments returns a JSON array of client.Payment, oldest first.
func (w *Wallet) ListPayments() (string, error) {
	return encodeResult(callSession(w, false, func(s *wallet.Session) ([]client.Payment, error) { return s.Client.ListPayments(), nil }))
}

// ListIncoming returns a JSON array of client.IncomingPayment, newest first. The balance's incoming_time is its age.
func (w *Wallet) ListIncoming() (string, error) {
	return encodeResult(callSession(w, false, func(s *wallet.Session) ([]client.IncomingPayment, error) {
		return append([]client.IncomingPayment{}, s.Client.ListIncoming()...), nil
	}))
}

// GetBalance returns the last proven client.Balance as JSON.
func (w *Wallet) GetBalance() (string, error) {
	return encodeResult(callSession(w, false, func(s *wallet.Session) (client.Balance, error) { return s.Client.GetBalance(), nil }))
}

// GetHealth returns client.Health as JSON.
func (w *Wallet) GetHealth() (string, error) {
	return encodeResult(callSession(w, false, func(s *wallet.Session) (client.Health, error) { return s.Client.GetHealth(), nil }))
}

// RequestRefresh asks for the balance and the incoming payments. Call it only on the user's request.
func (w *Wallet) RequestRefresh() error {
	_, err := callSession(w, true, func(s *wallet.Session) (any, error) { return nil, s.Client.RequestIncoming() })
	return exportError(err)
}

// CountReceipts returns the number of receipt files of a payment, one per executed transaction.
func (w *Wallet) CountReceipts(idempotencyKey string) (int, error) {
	receipts, err := w.exportReceipts(idempotencyKey)
	return exportResult(len(receipts), err)
}

// ExportReceipt returns the receipt file at index, counted from 0.
func (w *Wallet) ExportReceipt(idempotencyKey string, index int) ([]byte, error) {
	receipts, err := w.exportReceipts(idempotencyKey)
	if err != nil {
		return nil, exportError(err)
	}
	if index < 0 || index >= len(receipts) {
		return nil, newArgumentError(wallet.KindNoReceipt, "receipt index is %d, but the payment has %d receipts", index, len(receipts))
	}
	return receipts[index], nil
}

func (w *Wallet) exportReceipts(idempotencyKey string) ([][]byte, error) {
	receipts, err := callSession(w, false, func(s *wallet.Session) ([][]byte, error) { return s.Client.ExportReceipts(idempotencyKey) })
	if errors.Is(err, client.ErrNoReceipt) {
		return nil, nil
	}
	return receipts, err
}
