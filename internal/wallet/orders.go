package wallet

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/payout"
	"github.com/bilvana/mixledger/internal/wallet/orderbook"
)

const (
	saleKeyPrefix  = orderbook.SaleKeyPrefix
	maxPayoutNames = 20
)

var errNotConnected = NewError(KindNotConnected, "error.not_connected")

// ErrUnconfirmedRepeat is returned by PayReviewed.
var ErrUnconfirmedRepeat = NewError(KindRepeatedPayment, "error.tick_repeat")

// Order is a payment to make.
type Order struct {
	// Key is the idempotency key. A sale's payment ignores it and uses the sale's id, so a request is paid once.
	Key     string          `json:"key,omitempty"`
	Outputs []ledger.Output `json:"outputs"`
	SaleID  string          `json:"sale_id,omitempty"`
	// IsCarried signs a code for another phone to carry. This phone then sends nothing.
	IsCarried bool `json:"carried,omitempty"`
	// Payout names an approved payout. Without a name, PayoutID selects one.
	Payout   string `json:"payout,omitempty"`
	PayoutID []byte `json:"payout_id,omitempty"`
	// IsList marks the rows of a file, so that a repeat is recognised even if there is only one.
	IsList bool `json:"list,omitempty"`
	// HasRandomKey marks a key that the user did not choose. A single payment is then checked for a repeat too.
	HasRandomKey bool `json:"random_key,omitempty"`
	// IsRepeat pays although an earlier payment has paid the same accounts.
	IsRepeat bool `json:"repeat,omitempty"`
	// MayBeRerun marks a list whose command draws a new key each time that it is run. IsRepeat then confirms no
	// payment that is open or within repeatWindow.
	MayBeRerun bool `json:"rerun,omitempty"`
	// IsKeyNew marks a key that was drawn at random for this order, as HasRandomKey and MayBeRerun do.
	IsKeyNew bool `json:"new_key,omitempty"`
	// Corrects is the key of the list that a retry or a correction continues, and Revision identifies the state of
	// the list when the order was prepared. RowIDs and RemovedRowIDs are those of client.ListLink.
	Corrects      string `json:"corrects,omitempty"`
	Revision      int    `json:"revision,omitempty"`
	RowIDs        []int  `json:"row_ids,omitempty"`
	RemovedRowIDs []int  `json:"removed_row_ids,omitempty"`

	isReviewed bool // set by PayReviewed
}

func (o Order) isList() bool { return o.IsList || len(o.Outputs) != 1 }

func (o Order) hasPayout() bool { return len(o.PayoutID) > 0 || strings.TrimSpace(o.Payout) != "" }

// GetKey returns the key under which the order is paid.
func (o Order) GetKey() string {
	if o.SaleID != "" {
		return saleKeyPrefix + o.SaleID
	}
	return o.Key
}

func (o Order) convert() client.Order {
	order := client.Order{Key: o.GetKey(), Outputs: make([]client.Output, len(o.Outputs)), PayoutID: o.PayoutID}
	for index, output := range o.Outputs {
		order.Outputs[index] = client.Output{Recipient: client.AccountFromIndex(output.Recipient), Amount: output.Amount}
	}
	if strings.TrimSpace(o.Payout) != "" {
		order.PayoutID = client.DerivePayoutID(o.Payout)
	}
	// FindRepeat cannot read another copy's list, so IsRepeat does not confirm one. A payout pays no row twice.
	// A key of the user's does not exempt a list: its tags change if the file is edited or sorted.
	order.HasRandomKey = o.isList() && !o.hasPayout()
	order.IsRepeat = o.IsRepeat
	order.IsKeyNew = o.SaleID == "" && (o.IsKeyNew || o.HasRandomKey || o.MayBeRerun || o.Corrects != "")
	order.MayBeRerun = (o.HasRandomKey || o.isReviewed) && !o.isList() && !o.IsRepeat && o.SaleID == ""
	if o.isList() {
		order.List = &client.ListLink{Key: cmp.Or(o.Corrects, order.Key), RowIDs: o.RowIDs, RemovedRowIDs: o.RemovedRowIDs}
	}
	return order
}

// Matches reports whether payment has the rows and the payout of the order.
func (o Order) Matches(payment client.Payment) bool {
	return slices.Equal(listOutputs(payment.Rows), o.Outputs) && bytes.Equal(payment.PayoutID, o.convert().PayoutID)
}

// CheckListSize returns an error if a list of rowCount rows can never fit the wallet's queue.
func CheckListSize(rowCount int) error {
	if rowCount > client.DefaultMaxQueuedRows {
		return NewError(KindInvalidList, "error.list_too_long", rowCount, client.DefaultMaxQueuedRows)
	}
	return nil
}

// CheckRecipients returns an error if order pays this wallet's own account.
func (s *Session) CheckRecipients(order Order) error {
	if slices.ContainsFunc(order.Outputs, func(output ledger.Output) bool { return output.Recipient == s.Account }) {
		return NewError(KindOwnAccount, "error.own_account", ledger.FormatAccount(s.Account))
	}
	return nil
}

// IsUnpaid reports whether row is proven not to have reached its recipient, in this payment or under its payout.
func IsUnpaid(row client.Row) bool {
	isPaidOtherwise := IsAlreadyPaid(row) || row.Reason == client.ReasonPaidOtherAmount
	return row.Status == client.StatusCancelled || row.Status == client.StatusRejected && !isPaidOtherwise
}

// MayHavePaid reports whether any row of payment has reached its recipient, or still can.
func MayHavePaid(payment client.Payment) bool {
	return slices.ContainsFunc(payment.Rows, func(row client.Row) bool { return !IsUnpaid(row) })
}

func convertOutput(output client.Output) ledger.Output {
	return ledger.Output{Recipient: output.Recipient.GetIndex(), Amount: output.Amount}
}

// getOutcomeTime falls back on the creation time for a payment that an earlier version finished.
func getOutcomeTime(payment client.Payment) time.Time {
	return cmp.Or(payment.FinalAt, payment.CreatedAt)
}

func listOutputs(rows []client.Row) []ledger.Output {
	outputs := make([]ledger.Output, len(rows))
	for index, row := range rows {
		outputs[index] = convertOutput(row.Output)
	}
	return outputs
}

// Pay durably queues order, or signs its code.
func (s *Session) Pay(order Order) (client.Payment, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	return s.payLocked(order)
}

// PayReviewed is Pay after a review that showed the result of FindRepeat. order.IsRepeat confirms only the Repeat
// whose Key is repeatedKey, and not a payment that was made since. It returns ErrUnconfirmedRepeat for any other.
func (s *Session) PayReviewed(order Order, repeatedKey string) (client.Payment, error) {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	repeat := s.FindRepeat(order)
	if repeat != nil && (!order.IsRepeat || repeat.Key != repeatedKey) {
		return client.Payment{}, ErrUnconfirmedRepeat
	}
	order.isReviewed = true
	return s.payLocked(order)
}

func (s *Session) payLocked(order Order) (client.Payment, error) {
	if err := s.CheckRecipients(order); err != nil {
		return client.Payment{}, err
	}
	if err := s.checkRepeat(order); err != nil {
		return client.Payment{}, err
	}
	// This comes second, since an outcome can prune the payments at any time.
	if err := s.checkAmendment(order); err != nil {
		return client.Payment{}, err
	}
	if retry, found := s.findSaleRetry(order); found {
		if err := s.checkFork(ActionPay); err != nil {
			return client.Payment{}, err
		}
		return retry, nil
	}
	if order.IsCarried {
		return s.Client.SignCode(order.convert(), order.SaleID)
	}
	if order.SaleID != "" {
		return s.paySaleDirectly(order)
	}
	if order.Payout != "" && !slices.Contains(s.getState().PayoutNames, order.Payout) {
		if err := s.updateState(func(state *localState) {
			state.PayoutNames = appendBounded(state.PayoutNames, order.Payout, maxPayoutNames)
		}); err != nil {
			return client.Payment{}, err
		}
	}
	return s.Client.Pay(order.convert())
}

// FindPayment returns the payment that Pay would return for a repeat of order, or the error of client.GetPayment.
func (s *Session) FindPayment(order Order) (client.Payment, error) {
	if retry, found := s.findSaleRetry(order); found {
		return retry, nil
	}
	return s.Client.GetPayment(order.GetKey())
}

// findSaleRetry returns the payment with which version 0.3.0 or earlier retried the sale of order, if it may have paid.
func (s *Session) findSaleRetry(order Order) (_ client.Payment, found bool) {
	if order.SaleID == "" {
		return client.Payment{}, false
	}
	for key := GetRetryKey(order.GetKey()); ; key = GetRetryKey(key) {
		if retry, err := s.Client.GetPayment(key); err != nil || MayHavePaid(retry) {
			return retry, err == nil && order.Matches(retry)
		}
	}
}

// lacksSignal is false for a client that has stopped, whose own error names the cause.
func (s *Session) lacksSignal() bool {
	health := s.Client.GetHealth()
	return !health.Ready && !health.HasStorageFailure && !health.IsForked
}

func (s *Session) paySaleDirectly(order Order) (client.Payment, error) {
	if _, err := s.Client.GetPayment(order.GetKey()); err != nil && s.lacksSignal() {
		return client.Payment{}, errNotConnected
	}
	payment, err := s.Client.SignCode(order.convert(), order.SaleID)
	if err != nil {
		return payment, err
	}
	return s.SendDirectly(payment.Key)
}

// GetPayoutName returns the name under which payment was made, or nothing.
func (s Snapshot) GetPayoutName(payment client.Payment) string {
	for _, name := range s.PayoutNames {
		if id := payout.DeriveID(name); bytes.Equal(id[:], payment.PayoutID) {
			return name
		}
	}
	return ""
}

// Cancel asks to cancel a payment. If its outcome has arrived first, Cancel returns it unchanged.
func (s *Session) Cancel(key string) (client.Payment, error) {
	return s.changeOpenPayment(key, s.Client.Cancel)
}

// SendDirectly sends a code or a delayed payment now. If its outcome has arrived first, it returns it unchanged.
// Without a connection it fails, since the payment would leave at a time that the user cannot know.
func (s *Session) SendDirectly(key string) (client.Payment, error) {
	payment, err := s.Client.GetPayment(key)
	if err == nil && !payment.Status.IsFinal() && s.lacksSignal() {
		return client.Payment{}, errNotConnected
	}
	return s.changeOpenPayment(key, s.Client.SendDirectly)
}

// RenewCode signs a new code for a payment whose code is void.
func (s *Session) RenewCode(key string) (client.Payment, error) {
	payment, err := s.Client.GetPayment(key)
	if err != nil || !payment.NeedsCode {
		return payment, err
	}
	order := client.Order{Key: key, Outputs: []client.Output{payment.Rows[0].Output}, PayoutID: payment.PayoutID}
	return s.Client.SignCode(order, payment.SaleID)
}

func (s *Session) changeOpenPayment(key string, change func(key string) (client.Payment, error)) (client.Payment, error) {
	payment, err := change(key)
	if errors.Is(err, client.ErrAlreadyFinal) {
		return s.Client.GetPayment(key)
	}
	return payment, err
}
